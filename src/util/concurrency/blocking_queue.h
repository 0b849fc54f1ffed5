#pragma once

#include <deque>
#include <optional>

#include "util/concurrency/mutex.h"
#include "util/concurrency/wait.h"

namespace pipesort {

// A FIFO queue between pipeline stages. The buffer pools that its items come from bound its length. Thread-safe.
template <typename Item>
class BlockingQueue {
 public:
  void push(Item item) {
    const MutexLock lock(mutex_);
    items_.push_back(std::move(item));
    changed_.notify_one();
  }

  // Declares that no more items will be pushed.
  void close() {
    const MutexLock lock(mutex_);
    closed_ = true;
    changed_.notify_all();
  }

  // Returns the next item, or nothing once the queue is closed and empty. Throws CancelledError.
  std::optional<Item> pop(const std::stop_token& stop) {
    MutexLock lock(mutex_);
    wait_until(changed_, lock, stop, [&]() REQUIRES(mutex_) { return closed_ || !items_.empty(); });
    if (items_.empty()) return std::nullopt;
    std::optional<Item> item = std::move(items_.front());
    items_.pop_front();
    return item;
  }

 private:
  Mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Item> items_ GUARDED_BY(mutex_);
  bool closed_ GUARDED_BY(mutex_) = false;
};

}  // namespace pipesort
