#pragma once

#include <vector>

#include "util/buffer.h"

namespace pipesort::sort {

// Compresses tagged records with LZ4. Short records are byte-transposed first, which makes the values of a field, and
// the shared prefixes of sorted keys, adjacent. Not thread-safe.
class BlockCodec {
 public:
  explicit BlockCodec(std::size_t tagged_size);

  // Returns the compressed form of `records`, which is valid until the next call and may be larger than they are.
  Bytes compress(Bytes records);

  // Prepares copy_records() for the `record_count` records in `compressed`. Throws CorruptionError.
  void decompress(Bytes compressed, std::size_t record_count);

  // Fills `destination` with decompressed records, starting with the one at `first_index`.
  void copy_records(std::size_t first_index, MutableBytes destination) const;

 private:
  const std::size_t tagged_size_;
  const bool is_transposed_;
  std::vector<std::byte> uncompressed_;
  std::vector<std::byte> compressed_;
};

}  // namespace pipesort::sort
