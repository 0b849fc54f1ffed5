#include "net/s3/object_reader.h"

#include <algorithm>
#include <cstring>

namespace pipesort::net {

std::size_t ObjectReader::read(MutableBytes destination, const std::stop_token& stop) {
  const std::stop_callback forward_stop(stop, [this] { stop_source_.request_stop(); });
  std::size_t filled_size = 0;
  while (filled_size < destination.size()) {
    if (unread_.empty()) {
      current_ = {};
      start_requests();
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

void ObjectReader::start_requests() {
  for (; range_index_ < ranges_.size(); ++range_index_) {
    for (ObjectRange& range = ranges_[range_index_]; range.begin < range.end;) {
      Buffer buffer = pool_->try_acquire();
      if (!buffer) return;
      buffer.resize(std::min<std::uint64_t>(buffer.capacity(), range.end - range.begin));
      const std::uint64_t offset = std::exchange(range.begin, range.begin + buffer.size());
      requests_.push_back(
          std::async(std::launch::async, [this, &object = range.object, offset, bytes = std::move(buffer)]() mutable {
            client_.read_range(object, offset, bytes.get_bytes(), stop_source_.get_token());
            return std::move(bytes);
          }));
    }
  }
}

}  // namespace pipesort::net
