#include "sort/runs/block_codec.h"

#include <lz4.h>

#include <cstring>

#include "record/frames/transpose.h"
#include "util/error.h"

namespace pipesort::sort {
namespace {

// A block of longer records has too few rows for LZ4 to find matches within a column.
constexpr std::size_t kMaxTransposedSize = 512;

}  // namespace

BlockCodec::BlockCodec(std::size_t tagged_size)
    : tagged_size_(tagged_size), is_transposed_(tagged_size <= kMaxTransposedSize) {}

Bytes BlockCodec::compress(Bytes records) {
  if (is_transposed_) {
    const std::size_t record_count = records.size() / tagged_size_;
    uncompressed_.resize(records.size());
    record::transpose_bytes(records.data(), tagged_size_, uncompressed_.data(), record_count, record_count,
                            tagged_size_);
    records = uncompressed_;
  }
  const int size = static_cast<int>(records.size());
  const int capacity = LZ4_compressBound(size);
  compressed_.resize(capacity);
  // With that capacity, compression cannot fail.
  return Bytes(compressed_)
      .first(LZ4_compress_default(reinterpret_cast<const char*>(records.data()),
                                  reinterpret_cast<char*>(compressed_.data()), size, capacity));
}

void BlockCodec::decompress(Bytes compressed, std::size_t record_count) {
  uncompressed_.resize(record_count * tagged_size_);
  const int expected_size = static_cast<int>(uncompressed_.size());
  const int size = LZ4_decompress_safe(reinterpret_cast<const char*>(compressed.data()),
                                       reinterpret_cast<char*>(uncompressed_.data()),
                                       static_cast<int>(compressed.size()), expected_size);
  if (size != expected_size) {
    throw CorruptionError("run block decompresses to size={}, expected {}", size, expected_size);
  }
}

void BlockCodec::copy_records(std::size_t first_index, MutableBytes destination) const {
  if (!is_transposed_) {
    std::memcpy(destination.data(), &uncompressed_[first_index * tagged_size_], destination.size());
    return;
  }
  record::transpose_bytes(&uncompressed_[first_index], uncompressed_.size() / tagged_size_, destination.data(),
                          tagged_size_, tagged_size_, destination.size() / tagged_size_);
}

}  // namespace pipesort::sort
