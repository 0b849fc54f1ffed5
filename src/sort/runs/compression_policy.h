#pragma once

#include <cstddef>
#include <cstdint>

#include "sort/runs/run_settings.h"

namespace pipesort::sort {

// Decides for each block whether to compress it, from the ratio and speed of recent blocks. Not thread-safe.
class CompressionPolicy {
 public:
  // The lowest ratio at which blocks are compressed.
  static constexpr double kMinRatio = 1.1;
  // The limit on a thread's time to compress, divided by the time that the disks need for its share of the bytes. A
  // spilled record is compressed twice, and the rest of the pipeline needs the CPU too.
  static constexpr double kMaxRelativeCost = 0.4;

  explicit CompressionPolicy(CompressionMode mode) : mode_(mode) {}

  // Returns whether to pass the next block to the codec. While compression does not pay, a few blocks are still passed
  // as probes, so that a change in the data is noticed.
  bool should_compress_block();

  // Returns the ratio expected for the next block, or 1 if compression does not pay.
  double get_expected_ratio() const;

  // `uncompressed_size` is what the records would take in a block that is not compressed.
  // `seconds` is wall time, so that competition for the CPU counts against compression.
  // `disk_bytes_per_second` is the calling thread's share of the disks' rate.
  void record_block(std::size_t uncompressed_size, std::size_t compressed_size, double seconds,
                    double disk_bytes_per_second);

 private:
  const CompressionMode mode_;
  double ratio_ = 1;
  // Moving average of the time to compress a block, divided by the time that the disks need to transfer it.
  double relative_cost_ = 0;
  // Blocks since compression last paid. It starts high, so that data that never compresses gets few probes.
  std::uint64_t unprofitable_block_count_ = UINT32_MAX;
  std::uint64_t next_probe_index_ = 0;
};

}  // namespace pipesort::sort
