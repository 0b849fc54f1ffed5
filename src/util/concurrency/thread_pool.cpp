#include "util/concurrency/thread_pool.h"

#include <system_error>

namespace pipesort {
namespace {

bool has_exited(const std::future<void>& thread) {
  return thread.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace

void ThreadPool::post(Function function) {
  const MutexLock lock(mutex_);
  if (stop_source_.stop_requested()) return;
  if (queue_.size() >= idle_thread_count_ && thread_count_ < max_thread_count_) add_thread();
  queue_.push_back(std::move(function));
  function_posted_.notify_one();
}

void ThreadPool::add_thread() {
  std::erase_if(threads_, has_exited);
  // A future that push_back() could not store would wait here for its thread, which needs the mutex.
  threads_.reserve(threads_.size() + 1);
  try {
    threads_.push_back(std::async(std::launch::async, [this] { run_queue(); }));
    ++thread_count_;
  } catch (const std::system_error&) {
    if (thread_count_ == 0) throw;
  }
}

void ThreadPool::shut_down() {
  stop_source_.request_stop();
  // Destroyed, and so joined, after the lock is released.
  std::vector<std::future<void>> threads;
  const MutexLock lock(mutex_);
  threads.swap(threads_);
}

void ThreadPool::join_exited_threads() {
  const MutexLock lock(mutex_);
  std::erase_if(threads_, has_exited);
}

void ThreadPool::run_queue() {
  while (true) {
    Function function;
    {
      MutexLock lock(mutex_);
      ++idle_thread_count_;
      function_posted_.wait_for(lock, stop_source_.get_token(), idle_timeout_,
                                [&]() REQUIRES(mutex_) { return !queue_.empty(); });
      --idle_thread_count_;
      if (queue_.empty()) {
        --thread_count_;
        return;
      }
      function = std::move(queue_.front());
      queue_.pop_front();
    }
    function(stop_source_.get_token());
  }
}

}  // namespace pipesort
