#include "storage/compression_threads.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <memory>
#include <system_error>
#include <utility>

#include "util/concurrency/mutex.h"
#include "util/numeric.h"

namespace pipesort::storage {
namespace {

constexpr Seconds kHelperIdleTimeout{1};

// The calls of one run_all(). A helper that starts after all of them have been taken does nothing, so the caller need
// not wait for the scheduler to run it.
class CallBatch {
 public:
  // `function` must live until wait_for_calls() returns.
  CallBatch(std::size_t count, const std::function<void(std::size_t index)>& function)
      : count_(count), function_(&function) {}

  void take_calls() {
    for (std::size_t index = next_index_++; index < count_; index = next_index_++) {
      std::exception_ptr error;
      try {
        (*function_)(index);
      } catch (...) {
        error = std::current_exception();
      }
      const MutexLock lock(mutex_);
      if (error) error_ = std::move(error);
      if (++finished_count_ == count_) finished_.notify_all();
    }
  }

  void wait_for_calls() {
    MutexLock lock(mutex_);
    finished_.wait(lock, [this]() REQUIRES(mutex_) { return finished_count_ == count_; });
    if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
  }

 private:
  const std::size_t count_;
  const std::function<void(std::size_t index)>* const function_;
  std::atomic<std::size_t> next_index_ = 0;
  Mutex mutex_;
  std::condition_variable_any finished_;
  std::size_t finished_count_ GUARDED_BY(mutex_) = 0;
  std::exception_ptr error_ GUARDED_BY(mutex_);
};

}  // namespace

CompressionThreads::CompressionThreads(std::size_t thread_count)
    : helper_count_(subtract_saturating(thread_count, 1)), helpers_(helper_count_, kHelperIdleTimeout) {}

void CompressionThreads::run_all(std::size_t count, const std::function<void(std::size_t index)>& function) {
  const auto batch = std::make_shared<CallBatch>(count, function);
  try {
    for (std::size_t thread_count = 1; thread_count < std::min(count, helper_count_ + 1); ++thread_count)
      helpers_.post([batch](const std::stop_token&) { batch->take_calls(); });
  } catch (const std::system_error&) {
    // The process is at its limit of threads, so this one does all the work.
  }
  batch->take_calls();
  batch->wait_for_calls();
}

}  // namespace pipesort::storage
