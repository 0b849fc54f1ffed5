#pragma once

#include <functional>
#include <vector>

#include "util/buffer.h"
#include "util/concurrency/mutex.h"

namespace pipesort::exchange {

// Holds full pages back, so that their receiver gets several at once. An announcement, a grant and a
// frame cost about the same for one page as for many. Sending the longest queue whenever the budget is exceeded
// staggers the queues, so a batch is about twice the budget's share per queue. Thread-safe.
class PageBatcher {
 public:
  using SendPages = std::function<void(std::uint32_t queue_index, std::vector<Buffer> pages)>;
  // The largest batch, as a multiple of the budget's share per queue.
  static constexpr std::size_t kMaxBatchFactor = 3;

  // `send_pages` must not block.
  PageBatcher(std::size_t queue_count, std::size_t max_held_page_count, SendPages send_pages);

  void add(std::uint32_t queue_index, Buffer page);

  // Sends all held pages.
  void flush();

 private:
  void send_queue(std::uint32_t queue_index) REQUIRES(mutex_);

  const std::size_t max_held_page_count_;
  // Limits the batch of a queue that gets more than its share of the records.
  const std::size_t max_batch_page_count_;
  const SendPages send_pages_;
  Mutex mutex_;
  std::vector<std::vector<Buffer>> queues_ GUARDED_BY(mutex_);
  std::size_t held_page_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace pipesort::exchange
