#include "exchange/page_batcher.h"

#include <algorithm>
#include <utility>

namespace pipesort::exchange {

PageBatcher::PageBatcher(std::size_t queue_count, std::size_t max_held_page_count, SendPages send_pages)
    : max_held_page_count_(max_held_page_count),
      max_batch_page_count_(1 + kMaxBatchFactor * max_held_page_count / queue_count),
      send_pages_(std::move(send_pages)),
      queues_(queue_count) {}

void PageBatcher::add(std::uint32_t queue_index, Buffer page) {
  const MutexLock lock(mutex_);
  queues_[queue_index].push_back(std::move(page));
  ++held_page_count_;
  if (queues_[queue_index].size() >= max_batch_page_count_) {
    send_queue(queue_index);
  } else if (held_page_count_ > max_held_page_count_) {
    // Ties go to the queue of this page, so that senders do not all prefer low indexes.
    std::uint32_t longest_index = queue_index;
    for (std::uint32_t index = 0; index < queues_.size(); ++index) {
      if (queues_[index].size() > queues_[longest_index].size()) longest_index = index;
    }
    send_queue(longest_index);
  }
}

void PageBatcher::flush() {
  const MutexLock lock(mutex_);
  for (std::uint32_t index = 0; index < queues_.size(); ++index) {
    if (!queues_[index].empty()) send_queue(index);
  }
}

void PageBatcher::send_queue(std::uint32_t queue_index) {
  held_page_count_ -= queues_[queue_index].size();
  send_pages_(queue_index, std::exchange(queues_[queue_index], {}));
}

}  // namespace pipesort::exchange
