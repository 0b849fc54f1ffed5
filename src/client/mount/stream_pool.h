#pragma once

#include <list>
#include <memory>
#include <set>
#include <stop_token>

#include "client/mount/pinned_dataset.h"

namespace pipesort::client {

// The capacity that the arena of a StreamPool's datasets needs. Only a quarter is touched unless hundreds of files are
// read at once.
inline constexpr std::size_t kStreamArenaBytes = 2 * kGiB;

// Serves reads at any offset of any partition. Consecutive reads form a *stream*, whose read-ahead grows with the bytes
// that it has delivered, until it keeps all disks of the partition busy. Thread-safe.
class StreamPool {
 public:
  StreamPool();
  ~StreamPool();

  // Fills `output` from byte `offset` of the partition, and returns the size, which is less only at its end. Throws
  // like PartitionReader, and CorruptionError once a stream has found that the partition differs from the manifest.
  std::size_t read(PinnedDataset& dataset, int partition_index, std::uint64_t offset, MutableBytes output,
                   const std::stop_token& stop);

  // These cancel read-ahead, and free its memory.
  void close_streams(std::uint64_t dataset_id, int partition_index);
  void close_idle_streams();

 private:
  class Stream;
  // Dataset ID and partition index.
  using PartitionKey = std::pair<std::uint64_t, int>;

  std::size_t read_once(const PinnedDataset& dataset, const PartitionKey& key, std::uint64_t offset,
                        MutableBytes output, const std::stop_token& stop);
  std::unique_ptr<Stream> take_stream(const PartitionKey& key, std::uint64_t offset);

  // The memory of all streams, in use or not.
  std::atomic<std::size_t> used_bytes_ = 0;
  Mutex mutex_;
  // Those that no thread uses, the most recently used first.
  std::list<std::unique_ptr<Stream>> streams_ GUARDED_BY(mutex_);
  std::set<PartitionKey> corrupt_partitions_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::client
