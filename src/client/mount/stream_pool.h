#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <set>
#include <stop_token>

#include "client/pinned_dataset.h"

namespace pipesort::client {

// The capacity that the arena of a StreamPool's datasets needs. Less than half is touched unless hundreds of files are
// read at once.
inline constexpr std::size_t kStreamArenaBytes = 2 * kGiB;

// Serves reads at any offset of any partition. Consecutive reads form a *stream*, whose read-ahead grows with the bytes
// that it has delivered, until it keeps all disks of the partition busy. Thread-safe.
class StreamPool {
 public:
  // Returns the requested bytes, which are fewer only at the partition's end. Later reads may wait until the result is
  // released. Throws like PartitionReader, and CorruptionError once a stream has found that the partition differs from
  // the manifest.
  using PendingRead = std::function<Buffer(const std::stop_token& stop)>;

  // Does not block. Each result must be called once, and waits for the earlier ones of its stream. So the kernel may
  // have several reads of one consumer in flight, on any threads.
  PendingRead start_read(const std::shared_ptr<PinnedDataset>& dataset, int partition_index, std::uint64_t offset,
                         std::size_t size);

  // These cancel read-ahead, and free its memory.
  void close_streams(std::uint64_t dataset_id, int partition_index);
  void close_idle_streams();

 private:
  class Stream;
  // Dataset ID and partition index.
  using PartitionKey = std::pair<std::uint64_t, int>;

  struct Entry {
    PartitionKey key;
    std::shared_ptr<Stream> stream;
    // Of the reads that have been started.
    std::uint64_t start_offset = 0;
    std::uint64_t read_count = 0;
    std::uint64_t end_offset = 0;
    Stopwatch idle_time;
  };

  // Returns the streams of a partition that are being read sequentially.
  std::size_t count_active_streams(const PartitionKey& key);

  // The read-ahead memory of all streams.
  std::atomic<std::size_t> used_bytes_ = 0;
  Mutex mutex_;
  // The most recently used first.
  std::list<Entry> entries_ GUARDED_BY(mutex_);
  std::set<PartitionKey> corrupt_partitions_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::client
