#include "client/mount/stream_pool.h"

#include <algorithm>
#include <cstring>

#include "storage/files/buffers.h"
#include "storage/files/manifest_layout.h"
#include "util/concurrency/wait.h"
#include "util/copy_bytes.h"

namespace pipesort::client {
namespace {

constexpr std::size_t kFirstWindowBytes = 256 * kKiB;
// Bounds the bytes that are read in vain when a consumer seeks, relative to those that it has consumed.
constexpr std::size_t kWindowGrowthFactor = 8;
// A consumer that has read a window of this size from the partition's start is expected to read all of it.
constexpr std::size_t kScanWindowBytes = 2 * kMiB;
// The kernel does not request pages that it has cached.
constexpr std::size_t kMaxGapBytes = 256 * kKiB;
// A new window gets half of what is left of this, and at least kMinReaderBytes.
constexpr std::size_t kReadAheadBudgetBytes = 2 * kMaxReaderMemoryBytes;
constexpr std::size_t kMinReaderBytes = 2 * kMiB;
constexpr std::size_t kMaxPooledStreamCount = 256;
// A partition's other streams are mostly abandoned ones, each left by a seek.
constexpr std::size_t kMaxStreamCountPerPartition = 32;
constexpr double kIdleTimeoutSeconds = 30;
// A stream counts as active for this long after a read beyond its first window.
constexpr double kActiveSeconds = 1;

}  // namespace

// Reads a partition in consecutive *windows*, each with its own PartitionReader. The last one reaches to the end.
// Thread-safe.
class StreamPool::Stream {
 public:
  Stream(StreamPool& pool, int partition_index, std::uint64_t record_offset)
      : pool_(pool), partition_index_(partition_index), buffer_offset_(record_offset) {}
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream() { pool_.used_bytes_ -= memory_bytes_; }

  // Waits for the reads with a lower `read_index`. The range must follow theirs, and lie within the partition.
  Buffer read(std::uint64_t read_index, PinnedDataset& dataset, std::uint64_t offset, std::size_t size,
              const std::stop_token& stop) {
    MutexLock lock(mutex_);
    wait_until(read_started_, lock, stop, [&]() REQUIRES(mutex_) { return read_count_ == read_index; });
    ++read_count_;
    read_started_.notify_all();
    if (size == 0) return {};
    if (const MutableBytes bytes = seek_bytes(dataset, offset, size, stop); bytes.size() == size)
      return storage::slice_buffer(buffer_, bytes);
    // A read that held several buffers could wait forever for the next.
    Buffer copy = storage::allocate_heap_buffer(size);
    for (std::size_t copied_size = 0; copied_size < size;) {
      const Bytes bytes = seek_bytes(dataset, offset + copied_size, size - copied_size, stop);
      copy_bytes(bytes, copy.data() + copied_size);
      copied_size += bytes.size();
    }
    return copy;
  }

 private:
  // Advances buffer_ to `offset`, and returns up to `max_size` of its bytes from there.
  MutableBytes seek_bytes(PinnedDataset& dataset, std::uint64_t offset, std::size_t max_size,
                          const std::stop_token& stop) REQUIRES(mutex_) {
    while (!buffer_ || offset >= buffer_offset_ + buffer_->size()) read_next_buffer(dataset, stop);
    const MutableBytes bytes = buffer_->get_bytes().subspan(offset - buffer_offset_);
    return bytes.first(std::min(max_size, bytes.size()));
  }

  void read_next_buffer(PinnedDataset& dataset, const std::stop_token& stop) REQUIRES(mutex_) {
    if (buffer_) buffer_offset_ += std::exchange(buffer_, nullptr)->size();
    Buffer buffer;
    try {
      buffer = fetch_buffer(dataset, stop);
    } catch (const UnavailableError&) {
      // A worker may have returned, or a repair may have moved the file.
      dataset.refresh(stop);
      buffer = fetch_buffer(dataset, stop);
    }
    verify_checksum(dataset.get_manifest(), buffer.get_bytes());
    buffer_ = std::make_shared<const Buffer>(std::move(buffer));
  }

  // After an exception, the next call opens a new window.
  Buffer fetch_buffer(const PinnedDataset& dataset, const std::stop_token& stop) REQUIRES(mutex_) {
    std::unique_ptr<storage::PartitionReader> reader = std::move(reader_);
    Buffer buffer = reader ? reader->read_next(stop) : Buffer();
    if (!buffer) {
      reader.reset();
      reader = open_next_window(dataset, stop);
      buffer = reader->read_next(stop);
    }
    reader_ = std::move(reader);
    return buffer;
  }

  std::unique_ptr<storage::PartitionReader> open_next_window(const PinnedDataset& dataset, const std::stop_token& stop)
      REQUIRES(mutex_) {
    pool_.used_bytes_ -= std::exchange(memory_bytes_, 0);
    const bool is_scan = tally_.record_count > 0 && window_bytes_ >= kScanWindowBytes;
    window_bytes_ = is_scan ? kMaxReaderMemoryBytes
                            : std::clamp(window_bytes_ * kWindowGrowthFactor, kFirstWindowBytes, kMaxReaderMemoryBytes);
    const std::size_t free_bytes = subtract_saturating(kReadAheadBudgetBytes, pool_.used_bytes_);
    // The streams of one partition share its disks, so together they need only the read-ahead of one.
    const std::size_t stream_count =
        pool_.count_active_streams({dataset.get_manifest().header().dataset_id(), partition_index_});
    const std::size_t shared_bytes = kMaxReaderMemoryBytes / std::max<std::size_t>(stream_count, 1);
    memory_bytes_ = std::max(kMinReaderBytes, std::min({window_bytes_, shared_bytes, free_bytes / 2}));
    pool_.used_bytes_ += memory_bytes_;
    const std::size_t record_size = dataset.get_manifest().header().record_size();
    const std::uint64_t record_count =
        window_bytes_ == kMaxReaderMemoryBytes ? UINT64_MAX : window_bytes_ / record_size + 2;
    return dataset.create_reader(partition_index_, buffer_offset_ / record_size, record_count, memory_bytes_, stop);
  }

  // Only a stream that has begun with the first record has a tally.
  void verify_checksum(const pb::Manifest& manifest, Bytes records) REQUIRES(mutex_) {
    if (tally_.record_count * manifest.header().record_size() != buffer_offset_) return;
    record::Tally tally = tally_;
    tally.add_without_ordinals(records, manifest.header().record_size());
    try {
      if (tally.record_count == storage::count_records(manifest.partitions(partition_index_))) {
        verify_partition_checksum(manifest, partition_index_, tally);
      }
    } catch (const CorruptionError&) {
      // The kernel repeats a failed read, and a new stream would have no tally.
      const MutexLock lock(pool_.mutex_);
      pool_.corrupt_partitions_.emplace(manifest.header().dataset_id(), partition_index_);
      throw;
    }
    tally_ = tally;
  }

  StreamPool& pool_;
  const int partition_index_;
  Mutex mutex_;
  std::condition_variable_any read_started_;
  std::uint64_t read_count_ GUARDED_BY(mutex_) = 0;
  std::size_t window_bytes_ GUARDED_BY(mutex_) = 0;
  std::size_t memory_bytes_ GUARDED_BY(mutex_) = 0;
  std::unique_ptr<storage::PartitionReader> reader_ GUARDED_BY(mutex_);
  // The latest records, and their byte offset in the partition.
  std::shared_ptr<const Buffer> buffer_ GUARDED_BY(mutex_);
  std::uint64_t buffer_offset_ GUARDED_BY(mutex_);
  record::Tally tally_ GUARDED_BY(mutex_);
};

StreamPool::PendingRead StreamPool::start_read(const std::shared_ptr<PinnedDataset>& dataset, int partition_index,
                                               std::uint64_t offset, std::size_t size) {
  const pb::Manifest& manifest = dataset->get_manifest();
  const std::size_t record_size = manifest.header().record_size();
  const std::uint64_t partition_size = storage::count_records(manifest.partitions(partition_index)) * record_size;
  size = std::min<std::uint64_t>(size, subtract_saturating(partition_size, offset));
  const PartitionKey key(manifest.header().dataset_id(), partition_index);
  const MutexLock lock(mutex_);
  if (corrupt_partitions_.contains(key)) {
    throw CorruptionError("partition {} of dataset {} has failed an earlier checksum comparison", partition_index,
                          manifest.header().name());
  }
  const auto match = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.key == key && offset >= entry.end_offset && offset <= entry.end_offset + kMaxGapBytes;
  });
  if (match != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, match);
  } else {
    entries_.push_front(
        {key, std::make_shared<Stream>(*this, partition_index, round_down(offset, record_size)), offset});
    std::size_t count = 0;
    entries_.remove_if([&](const Entry& entry) { return entry.key == key && ++count > kMaxStreamCountPerPartition; });
    if (entries_.size() > kMaxPooledStreamCount) entries_.pop_back();
  }
  Entry& entry = entries_.front();
  entry.end_offset = offset + size;
  entry.idle_time.restart();
  return [=, stream = entry.stream, read_index = entry.read_count++](const std::stop_token& stop) {
    return stream->read(read_index, *dataset, offset, size, stop);
  };
}

std::size_t StreamPool::count_active_streams(const PartitionKey& key) {
  const MutexLock lock(mutex_);
  return std::ranges::count_if(entries_, [&](const Entry& entry) {
    return entry.key == key && entry.end_offset - entry.start_offset > kFirstWindowBytes &&
           entry.idle_time.get_seconds() < kActiveSeconds;
  });
}

void StreamPool::close_streams(std::uint64_t dataset_id, int partition_index) {
  const MutexLock lock(mutex_);
  entries_.remove_if([&](const Entry& entry) { return entry.key == PartitionKey(dataset_id, partition_index); });
}

void StreamPool::close_idle_streams() {
  const MutexLock lock(mutex_);
  entries_.remove_if([](const Entry& entry) { return entry.idle_time.get_seconds() > kIdleTimeoutSeconds; });
}

}  // namespace pipesort::client
