// The parts of the hard disk model of disk_server.cpp that have no threads.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <list>
#include <unordered_map>

struct fuse_req;

namespace pipesort::drive_model {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

enum class Operation : std::uint8_t { kRead, kWrite, kZero, kFlush };

struct Request {
  // Null for a write that the cache has acknowledged.
  fuse_req* handle = nullptr;
  Operation operation = Operation::kRead;
  off_t offset = 0;
  std::size_t size = 0;
  Clock::time_point arrival_time = Clock::now();
};

struct Parameters {
  // Distance in bytes from which a seek takes the whole seek time.
  static constexpr double kFullSeekDistance = 1 << 30;
  // SATA's 550 MB/s beside 200 MB/s on the outer tracks.
  static constexpr double kCacheRateFactor = 2.75;

  double outer_bytes_per_second = 0;
  double inner_bytes_per_second = 0;
  double seek_seconds = 0;
  std::size_t cache_bytes = 0;
  double capacity_bytes = 0;

  // The rate is proportional to the radius, and the offset to the area outside it.
  double compute_rate(off_t offset) const {
    return std::sqrt(std::lerp(std::pow(outer_bytes_per_second, 2), std::pow(inner_bytes_per_second, 2),
                               static_cast<double>(offset) / capacity_bytes));
  }

  // Half of seek_seconds is rotational latency; the other half grows with the square root of the distance. A short
  // forward gap costs only the time in which it passes under the head.
  double compute_seek_seconds(off_t head_offset, off_t offset) const {
    const auto distance = static_cast<double>(offset - head_offset);
    const double seconds = seek_seconds * (1 + std::sqrt(std::min(1.0, std::abs(distance) / kFullSeekDistance))) / 2;
    return distance >= 0 ? std::min(seconds, distance / compute_rate(offset)) : seconds;
  }
};

struct Statistics {
  std::uint64_t read_bytes = 0;
  std::uint64_t written_bytes = 0;
  std::uint64_t request_count = 0;
  std::uint64_t seek_count = 0;
  std::uint64_t flush_count = 0;
  std::uint64_t cache_hit_bytes = 0;
  double seek_seconds = 0;
  double busy_seconds = 0;
};

// Knows which blocks are among the last `capacity_bytes` that were written or read from the platters. Not thread-safe.
class CacheIndex {
 public:
  explicit CacheIndex(std::size_t capacity_bytes) : capacity_block_count_(capacity_bytes / kBlockSize) {}

  void insert(const Request& request) {
    for (std::size_t block = get_first_block(request); block < get_end_block(request); ++block) {
      insertion_indexes_[block] = insertion_count_++;
    }
  }

  bool contains(const Request& request) const {
    for (std::size_t block = get_first_block(request); block < get_end_block(request); ++block) {
      const auto entry = insertion_indexes_.find(block);
      if (entry == insertion_indexes_.end() || insertion_count_ - entry->second > capacity_block_count_) return false;
    }
    return true;
  }

  void clear() { insertion_indexes_.clear(); }

 private:
  static constexpr std::size_t kBlockSize = 4096;

  static std::size_t get_first_block(const Request& request) { return request.offset / kBlockSize; }
  static std::size_t get_end_block(const Request& request) {
    return (request.offset + request.size + kBlockSize - 1) / kBlockSize;
  }

  const std::size_t capacity_block_count_;
  std::unordered_map<std::size_t, std::size_t> insertion_indexes_;
  std::size_t insertion_count_ = 0;
};

// Orders requests like Linux's mq-deadline with its default parameters. A loop device dispatches every request at once,
// so the kernel's own scheduler has no queue to reorder. Not thread-safe.
class DeadlineQueue {
 public:
  bool is_empty() const { return flushes_.empty() && queues_[kReads].empty() && queues_[kWrites].empty(); }

  void push(const Request& request) {
    if (request.operation == Operation::kFlush) return flushes_.push_back(request);
    queues_[request.operation == Operation::kRead ? kReads : kWrites].push_back(request);
  }

  bool has_flush() const { return !flushes_.empty(); }

  // The queue must not be empty. A flush goes before everything but the writes that are in the cache.
  Request pop() {
    if (has_flush()) {
      Queue& writes = queues_[kWrites];
      if (writes.empty() || writes.front().handle != nullptr) return remove_request(flushes_, flushes_.begin());
      return remove_request(writes, std::ranges::min_element(writes, {}, &Request::offset));
    }
    auto selected = find_next_by_offset();
    if (batch_size_ >= kMaxBatchSize || selected == queues_[direction_].end()) selected = start_batch();
    ++batch_size_;
    next_offsets_[direction_] = selected->offset;
    return remove_request(queues_[direction_], selected);
  }

 private:
  using Queue = std::list<Request>;

  static constexpr std::size_t kReads = 0;
  static constexpr std::size_t kWrites = 1;
  static constexpr int kMaxBatchSize = 16;
  static constexpr int kMaxReadBatchCount = 2;
  static constexpr std::array<Seconds, 2> kExpiryTimes{Seconds(0.5), Seconds(5)};

  static Request remove_request(Queue& queue, Queue::iterator position) {
    const Request request = *position;
    queue.erase(position);
    return request;
  }

  Queue::iterator find_next_by_offset() {
    Queue& queue = queues_[direction_];
    auto next = queue.end();
    for (auto entry = queue.begin(); entry != queue.end(); ++entry) {
      if (entry->offset >= next_offsets_[direction_] && (next == queue.end() || entry->offset < next->offset)) {
        next = entry;
      }
    }
    return next;
  }

  Queue::iterator start_batch() {
    const bool are_writes_starved = !queues_[kWrites].empty() && read_batch_count_++ >= kMaxReadBatchCount;
    direction_ = queues_[kReads].empty() || are_writes_starved ? kWrites : kReads;
    if (direction_ == kWrites) read_batch_count_ = 0;
    batch_size_ = 0;
    Queue& queue = queues_[direction_];
    const auto next = find_next_by_offset();
    const bool has_expired = Clock::now() - queue.front().arrival_time > kExpiryTimes[direction_];
    return has_expired || next == queue.end() ? queue.begin() : next;
  }

  Queue flushes_;
  std::array<Queue, 2> queues_;
  std::array<off_t, 2> next_offsets_{};
  std::size_t direction_ = kReads;
  int batch_size_ = 0;
  int read_batch_count_ = 0;
};

}  // namespace pipesort::drive_model
