#pragma once

#include <memory>
#include <span>
#include <stop_token>

#include "storage/partition/partition_reader.h"

namespace pipesort::storage {

// Stored bytes of one file of a partition.
struct StoredExtent {
  // Index in Partition.files.
  std::uint32_t file_index = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

// Reads stored bytes of files in order, with checksums verified and with read-ahead across disks and workers. It
// prefers a local replica, fails over to the others, and rebuilds from parity what none of them delivers. Its
// constructors ignore the record range of `options`, and otherwise behave like that of PartitionReader. Not
// thread-safe.
class ExtentReader {
 public:
  struct Plan {
    std::vector<StoredExtent> extents;
    // All extents and all buffers are multiples of it.
    std::size_t element_size = 1;
    // For the size of the buffers: what add_extents() will add at most.
    std::uint64_t further_bytes = 0;
  };

  ExtentReader(const StorageContext& context, const PartitionReader::Options& options, const pb::Partition& partition,
               const Plan& plan, const WorkerAddresses& addresses, const std::stop_token& stop);
  // Reads `range` of one file, clamped to its size.
  ExtentReader(const StorageContext& context, const PartitionReader::Options& options, const pb::DataFile& file,
               StoredRange range, const WorkerAddresses& addresses, const std::stop_token& stop);
  ~ExtentReader();

  // Appends to the extents, and starts to read them. The plan must have had an extent. Throws UnavailableError if one
  // has no source.
  void add_extents(std::span<const StoredExtent> extents);

  // Like PartitionReader::read_next(). No buffer has bytes of two extents.
  Buffer read_next(const std::stop_token& stop);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace pipesort::storage
