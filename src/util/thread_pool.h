#pragma once

#include <deque>
#include <functional>
#include <future>
#include <stop_token>
#include <vector>

#include "util/mutex.h"

namespace pipesort {

// Runs blocking functions in the order of submission. Threads start on demand and exit when the queue is empty, so an
// idle pool has none. Thread-safe.
class ThreadPool {
 public:
  // Must not throw.
  using Function = std::function<void(const std::stop_token& stop)>;

  explicit ThreadPool(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ~ThreadPool() { shut_down(); }

  // Does not block. After shut_down(), `function` is discarded.
  void post(Function function);

  // Requests a stop, and waits until the functions that were posted have run. Not for the pool's own threads.
  void shut_down();

  // Joins the threads that have exited. Does not wait for a running function.
  void join_exited_threads();

 private:
  void run_queue();

  const std::size_t max_thread_count_;
  std::stop_source stop_source_;
  Mutex mutex_;
  std::deque<Function> queue_ GUARDED_BY(mutex_);
  std::size_t thread_count_ GUARDED_BY(mutex_) = 0;
  std::vector<std::future<void>> threads_ GUARDED_BY(mutex_);
};

}  // namespace pipesort
