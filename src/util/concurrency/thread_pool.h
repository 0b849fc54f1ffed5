#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <stop_token>
#include <vector>

#include "util/clock.h"
#include "util/concurrency/mutex.h"

namespace pipesort {

// Runs blocking functions in the order of submission. Threads start on demand, and exit when the queue has been empty
// for `idle_timeout`. Thread-safe.
class ThreadPool {
 public:
  // Must not throw.
  using Function = std::function<void(const std::stop_token& stop)>;

  explicit ThreadPool(std::size_t max_thread_count, Seconds idle_timeout = {})
      : max_thread_count_(max_thread_count), idle_timeout_(idle_timeout) {}
  ~ThreadPool() { shut_down(); }

  // Does not block. After shut_down(), `function` is discarded. If the pool has no thread and cannot start one, it
  // throws std::system_error, and `function` never runs.
  void post(Function function);

  // Requests a stop, and waits until the functions that were posted have run. Not for the pool's own threads.
  void shut_down();

  // Joins the threads that have exited. Does not wait for a running function.
  void join_exited_threads();

 private:
  void add_thread() REQUIRES(mutex_);
  void run_queue();

  const std::size_t max_thread_count_;
  const Seconds idle_timeout_;
  std::stop_source stop_source_;
  Mutex mutex_;
  std::condition_variable_any function_posted_;
  std::deque<Function> queue_ GUARDED_BY(mutex_);
  std::size_t thread_count_ GUARDED_BY(mutex_) = 0;
  std::size_t idle_thread_count_ GUARDED_BY(mutex_) = 0;
  std::vector<std::future<void>> threads_ GUARDED_BY(mutex_);
};

}  // namespace pipesort
