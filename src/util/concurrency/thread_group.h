#pragma once

#include <exception>
#include <functional>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "util/concurrency/mutex.h"

namespace pipesort {

// Threads that fail together: the first exception requests a stop of the others, and join() rethrows it.
// Only the owning thread may call spawn() and join().
class ThreadGroup {
 public:
  // A stop request on `parent` stops the group.
  explicit ThreadGroup(const std::stop_token& parent = {});
  // Stops and joins the threads, and discards their exceptions.
  ~ThreadGroup();

  // `name` appears in top and perf, truncated to 15 characters.
  void spawn(const std::string& name, std::function<void(const std::stop_token&)> function);

  // Waits for all threads, and rethrows the first exception.
  void join();

  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  std::stop_source stop_source_;
  std::stop_callback<std::function<void()>> parent_callback_;
  Mutex mutex_;
  std::exception_ptr first_exception_ GUARDED_BY(mutex_);
  std::vector<std::jthread> threads_;
};

}  // namespace pipesort
