#pragma once

#include <limits>
#include <memory>
#include <stop_token>

#include "storage/files/storage_context.h"
#include "util/numeric.h"

namespace pipesort::storage {

class CompressionThreads;
class ExtentReader;
class FramedPartitionReader;
class FrameIndexCache;
class ParitySources;

// Returns a partition that consists of `file`, for reading one file.
pb::Partition make_single_file_partition(const pb::DataFile& file);

// Reads a record range of a partition in order, through an ExtentReader, and decodes compressed files. Not thread-safe.
class PartitionReader {
 public:
  struct Options {
    std::uint64_t dataset_id = 0;
    std::size_t record_size = 0;
    // The range to read, clamped to the partition.
    std::uint64_t first_record = 0;
    std::uint64_t record_count = std::numeric_limits<std::uint64_t>::max();
    // Taken from the arena until the reader and its buffers are destroyed. Raised to a few records if it is smaller.
    std::size_t memory_bytes = 32 * kMiB;
    // Null unless the dataset has parity groups.
    std::shared_ptr<ParitySources> parity;
    // If false, only files without a local replica are rebuilt, and `parity` may lack groups of the others.
    bool can_fail_over_to_parity = true;
    // May be null. It must outlive the reader.
    FrameIndexCache* frame_indexes = nullptr;
    // If null, the caller of read_next() decodes all frames. It must outlive the reader.
    CompressionThreads* decoding_threads = nullptr;
  };

  // Replicas on workers that are neither local nor in `addresses` are skipped, so an empty map means local reads only.
  // Waits until the arena has space. Throws CancelledError.
  PartitionReader(const StorageContext& context, const Options& options, const pb::Partition& partition,
                  const WorkerAddresses& addresses, const std::stop_token& stop);
  ~PartitionReader();

  // Returns the next size() bytes of whole records, which start at data(), or an empty buffer at the end. The buffer
  // may be passed to FileWriter::append(). Holding buffers reduces read-ahead, and holding more than one may block
  // forever. If no replica is readable, throws the last one's error: BadReplicaError if it is local, otherwise
  // UnavailableError. Also throws InvalidRecordError, CorruptionError for a malformed frame, and CancelledError. Do not
  // call it again after an exception.
  Buffer read_next(const std::stop_token& stop);
  // Only puts the frame indexes for the first records into the cache of the options. Throws like read_next().
  void load_frame_indexes(const std::stop_token& stop);

 private:
  // One of the two is set.
  std::unique_ptr<ExtentReader> plain_reader_;
  std::unique_ptr<FramedPartitionReader> framed_reader_;
};

}  // namespace pipesort::storage
