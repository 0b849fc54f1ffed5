#pragma once

#include <deque>
#include <optional>

#include "util/wait.h"

namespace pipesort {

// A FIFO queue between pipeline stages. The buffer pools that its items come from bound its length. Thread-safe.
template <typename Item>
class BlockingQueue {
 public:
  void push(Item item) {
    const std::lock_guard lock(mutex_);
    items_.push_back(std::move(item));
    changed_.notify_one();
  }

  // Declares that no more items will be pushed.
  void close() {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    changed_.notify_all();
  }

  // Returns the next item, or nothing once the queue is closed and empty. Throws CancelledError.
  std::optional<Item> pop(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    wait_until(changed_, lock, stop, [&] { return closed_ || !items_.empty(); });
    if (items_.empty()) return std::nullopt;
    std::optional<Item> item = std::move(items_.front());
    items_.pop_front();
    return item;
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Item> items_;
  bool closed_ = false;
};

}  // namespace pipesort
