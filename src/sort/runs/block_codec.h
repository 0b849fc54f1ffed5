#pragma once

#include <cstddef>

#include "record/frames/frame_codec.h"
#include "util/buffer.h"

namespace pipesort::sort {

// Compresses the tagged records of a block as one frame. Not thread-safe.
class BlockCodec {
 public:
  explicit BlockCodec(std::size_t tagged_size) : tagged_size_(tagged_size) {}

  // Returns the compressed form of `records`, which is valid until the next call, or else `records` itself.
  Bytes compress(Bytes records);

  // Prepares copy_records() for the `record_count` records in `compressed`, which only has to stay valid if it is as
  // large as they are. Throws CorruptionError.
  void decompress(Bytes compressed, std::size_t record_count);

  // Fills `destination` with decompressed records, starting with the one at `first_index`.
  void copy_records(std::size_t first_index, MutableBytes destination) const;

 private:
  const std::size_t tagged_size_;
  record::FrameCodec codec_;
  record::FrameEncoding encoding_ = record::FrameEncoding::kPackedColumns;
  std::size_t block_count_ = 0;
  Bytes decompressed_;
};

}  // namespace pipesort::sort
