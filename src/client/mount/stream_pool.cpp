#include "client/mount/stream_pool.h"

#include <algorithm>
#include <cstring>

#include "storage/manifest_layout.h"

namespace pipesort::client {
namespace {

constexpr std::size_t kFirstWindowBytes = 256 * kKiB;
// Bounds the bytes that are read in vain when a consumer seeks, relative to those that it has consumed.
constexpr std::size_t kWindowGrowthFactor = 8;
// The kernel does not request pages that it has cached.
constexpr std::size_t kMaxGapBytes = kMiB;
// A new window gets half of what is left of this, and at least kMinReaderBytes.
constexpr std::size_t kReadAheadBudgetBytes = 512 * kMiB;
constexpr std::size_t kMinReaderBytes = 2 * kMiB;
constexpr std::size_t kMaxStreamCount = 256;
// A partition's other streams are mostly abandoned ones, each left by a seek.
constexpr std::size_t kMaxStreamCountPerPartition = 32;
constexpr double kIdleTimeoutSeconds = 30;

}  // namespace

// Reads a partition in consecutive *windows*, each with its own PartitionReader. The last one reaches to the end.
class StreamPool::Stream {
 public:
  Stream(PartitionKey key, std::uint64_t first_record, std::size_t record_size, std::atomic<std::size_t>& used_bytes)
      : key_(std::move(key)),
        record_size_(record_size),
        used_bytes_(used_bytes),
        buffer_offset_(first_record * record_size) {}
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream() { used_bytes_ -= memory_bytes_; }

  const PartitionKey& get_key() const { return key_; }
  double get_idle_seconds() const { return idle_time_.get_seconds(); }

  bool can_continue_at(std::uint64_t offset) const {
    const std::size_t max_gap_bytes = window_bytes_ > kFirstWindowBytes ? kMaxGapBytes : 0;
    return offset >= buffer_offset_ && offset <= get_end_offset() + max_gap_bytes;
  }

  // The range must lie within the partition.
  void read(const PinnedDataset& dataset, std::uint64_t offset, MutableBytes output, const std::stop_token& stop) {
    while (!output.empty()) {
      while (offset >= get_end_offset()) read_next_buffer(dataset, stop);
      const std::size_t size = std::min<std::uint64_t>(output.size(), get_end_offset() - offset);
      std::memcpy(output.data(), buffer_.data() + (offset - buffer_offset_), size);
      output = output.subspan(size);
      offset += size;
    }
    idle_time_.restart();
  }

 private:
  std::uint64_t get_end_offset() const { return buffer_offset_ + buffer_.size(); }

  void read_next_buffer(const PinnedDataset& dataset, const std::stop_token& stop) {
    buffer_offset_ = get_end_offset();
    buffer_ = {};
    if (reader_) buffer_ = reader_->read_next(stop);
    if (!buffer_) {
      open_next_window(dataset, stop);
      buffer_ = reader_->read_next(stop);
    }
    // Only a stream that has begun with the first record has a tally.
    if (tally_.record_count * record_size_ != buffer_offset_) return;
    tally_.add_without_ordinals(buffer_.get_bytes(), record_size_);
    if (tally_.record_count == record_count_) verify_partition_checksum(dataset.get_manifest(), key_.second, tally_);
  }

  void open_next_window(const PinnedDataset& dataset, const std::stop_token& stop) {
    reader_.reset();
    used_bytes_ -= std::exchange(memory_bytes_, 0);
    const pb::Partition& partition = dataset.get_manifest().partitions(key_.second);
    record_count_ = storage::count_records(partition);
    const std::size_t read_ahead_bytes = get_read_ahead_bytes(partition, record_size_);
    window_bytes_ = std::clamp(window_bytes_ * kWindowGrowthFactor, kFirstWindowBytes, read_ahead_bytes);
    const std::size_t free_bytes = kReadAheadBudgetBytes - std::min(kReadAheadBudgetBytes, used_bytes_.load());
    memory_bytes_ = std::max(kMinReaderBytes, std::min(window_bytes_, free_bytes / 2));
    used_bytes_ += memory_bytes_;
    const std::uint64_t window_record_count =
        window_bytes_ == read_ahead_bytes ? record_count_ : window_bytes_ / record_size_ + 2;
    reader_ =
        dataset.create_reader(key_.second, buffer_offset_ / record_size_, window_record_count, memory_bytes_, stop);
  }

  const PartitionKey key_;
  const std::size_t record_size_;
  std::atomic<std::size_t>& used_bytes_;
  // Of the partition.
  std::uint64_t record_count_ = 0;
  std::size_t window_bytes_ = 0;
  std::size_t memory_bytes_ = 0;
  std::unique_ptr<storage::PartitionReader> reader_;
  // The latest records, and their byte offset in the partition.
  Buffer buffer_;
  std::uint64_t buffer_offset_;
  record::Tally tally_;
  Stopwatch idle_time_;
};

StreamPool::StreamPool() = default;
StreamPool::~StreamPool() = default;

std::size_t StreamPool::read(PinnedDataset& dataset, int partition_index, std::uint64_t offset, MutableBytes output,
                             const std::stop_token& stop) {
  const PartitionKey key(dataset.get_manifest().header().dataset_id(), partition_index);
  try {
    return read_once(dataset, key, offset, output, stop);
  } catch (const UnavailableError&) {
    // A worker may have returned, or a repair may have moved the file.
    dataset.refresh(stop);
    return read_once(dataset, key, offset, output, stop);
  }
}

std::size_t StreamPool::read_once(const PinnedDataset& dataset, const PartitionKey& key, std::uint64_t offset,
                                  MutableBytes output, const std::stop_token& stop) {
  const pb::Manifest& manifest = dataset.get_manifest();
  const std::size_t record_size = manifest.header().record_size();
  const std::uint64_t partition_size = storage::count_records(manifest.partitions(key.second)) * record_size;
  if (offset >= partition_size) return 0;
  output = output.first(std::min<std::uint64_t>(output.size(), partition_size - offset));
  std::unique_ptr<Stream> stream = take_stream(key, offset);
  if (!stream) stream = std::make_unique<Stream>(key, offset / record_size, record_size, used_bytes_);
  try {
    stream->read(dataset, offset, output, stop);
  } catch (const CorruptionError&) {
    // The kernel repeats a failed read, and a new stream would have no tally.
    const MutexLock lock(mutex_);
    corrupt_partitions_.insert(key);
    throw;
  }
  const MutexLock lock(mutex_);
  streams_.push_front(std::move(stream));
  std::size_t count = 0;
  streams_.remove_if(
      [&](const auto& other) { return other->get_key() == key && ++count > kMaxStreamCountPerPartition; });
  if (streams_.size() > kMaxStreamCount) streams_.pop_back();
  return output.size();
}

std::unique_ptr<StreamPool::Stream> StreamPool::take_stream(const PartitionKey& key, std::uint64_t offset) {
  const MutexLock lock(mutex_);
  if (corrupt_partitions_.contains(key)) {
    throw CorruptionError("partition={} has failed an earlier checksum comparison", key.second);
  }
  const auto entry = std::ranges::find_if(
      streams_, [&](const auto& stream) { return stream->get_key() == key && stream->can_continue_at(offset); });
  if (entry == streams_.end()) return nullptr;
  std::unique_ptr<Stream> stream = std::move(*entry);
  streams_.erase(entry);
  return stream;
}

void StreamPool::close_streams(std::uint64_t dataset_id, int partition_index) {
  const MutexLock lock(mutex_);
  streams_.remove_if(
      [&](const auto& stream) { return stream->get_key() == PartitionKey(dataset_id, partition_index); });
}

void StreamPool::close_idle_streams() {
  const MutexLock lock(mutex_);
  streams_.remove_if([](const auto& stream) { return stream->get_idle_seconds() > kIdleTimeoutSeconds; });
}

}  // namespace pipesort::client
