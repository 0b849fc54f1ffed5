#pragma once

#include <cstdint>

#include "util/buffer.h"

namespace pipesort::record {

// Estimates how well a stream of records would compress, from a few dozen frames. Not thread-safe.
class CompressionProbe {
 public:
  // `expected_bytes` is about the size of the stream.
  CompressionProbe(std::size_t record_size, std::uint64_t expected_bytes);

  void add_records(Bytes records);
  // Returns the stored size of the probed frames divided by their plain size, or zero if there was none.
  double get_compressed_fraction() const;

 private:
  const std::size_t record_size_;
  const std::uint64_t interval_bytes_;
  std::uint64_t stream_bytes_ = 0;
  std::uint64_t next_probe_offset_ = 0;
  std::uint64_t plain_bytes_ = 0;
  std::uint64_t stored_bytes_ = 0;
};

}  // namespace pipesort::record
