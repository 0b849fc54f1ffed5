#include "net/s3/object_reader.h"

#include <algorithm>
#include <cstring>

namespace pipesort::net {

ObjectReader::ObjectReader(S3Client& client, ObjectVersion object, std::uint64_t offset, std::uint64_t size,
                           std::shared_ptr<BufferPool> pool, std::size_t max_request_count)
    : client_(client),
      object_(std::move(object)),
      end_offset_(offset + size),
      pool_(std::move(pool)),
      max_request_count_(max_request_count),
      next_offset_(offset) {}

std::size_t ObjectReader::read(MutableBytes destination, const std::stop_token& stop) {
  const std::stop_callback forward_stop(stop, [this] { stop_source_.request_stop(); });
  std::size_t filled_size = 0;
  while (filled_size < destination.size()) {
    if (unread_.empty()) {
      current_ = {};
      start_requests(stop);
      if (requests_.empty()) break;
      std::future<Buffer> request = std::move(requests_.front());
      requests_.pop_front();
      current_ = request.get();
      unread_ = current_.get_bytes();
    }
    const std::size_t size = std::min(unread_.size(), destination.size() - filled_size);
    std::memcpy(destination.data() + filled_size, unread_.data(), size);
    unread_ = unread_.subspan(size);
    filled_size += size;
  }
  return filled_size;
}

void ObjectReader::start_requests(const std::stop_token& stop) {
  while (next_offset_ < end_offset_ && requests_.size() < max_request_count_) {
    // A reader that waits holds no buffer, so readers cannot block each other.
    Buffer buffer = requests_.empty() ? pool_->acquire(stop) : pool_->try_acquire();
    if (!buffer) return;
    buffer.resize(std::min<std::uint64_t>(buffer.capacity(), end_offset_ - next_offset_));
    const std::uint64_t offset = std::exchange(next_offset_, next_offset_ + buffer.size());
    const bool is_only_request = requests_.empty() && next_offset_ == end_offset_;
    requests_.push_back(std::async(is_only_request ? std::launch::deferred : std::launch::async,
                                   [this, offset, range = std::move(buffer)]() mutable {
                                     client_.read_range(object_, offset, range.get_bytes(), stop_source_.get_token());
                                     return std::move(range);
                                   }));
  }
}

}  // namespace pipesort::net
