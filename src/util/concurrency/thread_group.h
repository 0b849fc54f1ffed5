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
// Only the owning thread may call spawn(), join() and run_and_join().
class ThreadGroup {
 public:
  using Function = std::function<void(const std::stop_token&)>;

  // A stop request on `parent` stops the group.
  explicit ThreadGroup(const std::stop_token& parent = {});
  // Stops and joins the threads, and discards their exceptions.
  ~ThreadGroup();

  // `name` appears in top and perf, truncated to 15 characters.
  void spawn(const std::string& name, Function function);

  // Waits for all threads, and rethrows the first exception.
  void join();

  // Like spawn() and join(), but `function` runs on the calling thread, which would otherwise only wait.
  void run_and_join(const Function& function);

  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  void run_member(const Function& function);

  std::stop_source stop_source_;
  std::stop_callback<std::function<void()>> parent_callback_;
  Mutex mutex_;
  std::exception_ptr first_exception_ GUARDED_BY(mutex_);
  std::vector<std::jthread> threads_;
};

}  // namespace pipesort
