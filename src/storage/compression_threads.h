#pragma once

#include <functional>

#include "util/concurrency/thread_pool.h"

namespace pipesort::storage {

// Helps other threads to encode or decode frames. Thread-safe.
class CompressionThreads {
 public:
  // `thread_count` includes the calling thread.
  explicit CompressionThreads(std::size_t thread_count);

  // Calls `function` for each index below `count`, and waits. Rethrows an exception of one of the calls.
  void run_all(std::size_t count, const std::function<void(std::size_t index)>& function);

 private:
  const std::size_t helper_count_;
  ThreadPool helpers_;
};

}  // namespace pipesort::storage
