#include "storage/partition/key_index.h"

#include <algorithm>

#include "storage/files/buffers.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::storage {
namespace {

// These two are part of the stored format.
constexpr std::size_t kLeafBytes = 4 * kKiB;
constexpr std::size_t kMinKeysPerLeaf = 16;

constexpr std::size_t kRecordBytesPerIndexByte = 1024;
// Disks are read in whole checksum blocks, so a shorter stride saves little.
constexpr std::size_t kMinStrideBytes = 8 * kKiB;

std::size_t get_key_size(std::span<const record::KeyField> fields) {
  std::size_t size = 0;
  for (const record::KeyField& field : fields) size += field.length;
  return size;
}

}  // namespace

KeyIndexLayout::KeyIndexLayout(std::span<const record::KeyField> fields, const pb::KeyIndex& index)
    : key_size(get_key_size(fields)) {
  if (key_size == 0 || index.stride_record_count() == 0) {
    throw CorruptionError("a key index has key_size={} and stride_record_count={}", key_size,
                          index.stride_record_count());
  }
  key_count = divide_rounding_up(index.record_count(), index.stride_record_count());
  keys_per_leaf = std::max(kLeafBytes / key_size, kMinKeysPerLeaf);
  leaf_count = divide_rounding_up(key_count, keys_per_leaf);
}

std::uint64_t choose_index_stride(std::span<const record::KeyField> fields, std::size_t record_size) {
  return divide_rounding_up(std::max(kMinStrideBytes, get_key_size(fields) * kRecordBytesPerIndexByte), record_size);
}

KeyIndexEncoder::KeyIndexEncoder(std::vector<record::KeyField> fields, std::size_t record_size,
                                 const pb::KeyIndex& index, std::size_t buffer_bytes, std::function<void(Buffer)> write)
    : fields_(std::move(fields)),
      record_size_(record_size),
      stride_bytes_(index.stride_record_count() * record_size),
      keys_per_leaf_(KeyIndexLayout(fields_, index).keys_per_leaf),
      buffer_bytes_(buffer_bytes),
      write_(std::move(write)) {}

void KeyIndexEncoder::add_records(Bytes records) {
  for (; next_offset_ < records.size(); next_offset_ += stride_bytes_) {
    const std::string key = record::extract_key(fields_, &records[next_offset_]);
    unwritten_ += key;
    if (key_count_++ % keys_per_leaf_ == 0) root_ += key;
  }
  next_offset_ -= records.size();
  if (unwritten_.size() >= buffer_bytes_) flush();
}

void KeyIndexEncoder::finish() {
  unwritten_ += root_;
  unwritten_.resize(round_up(written_bytes_ + unwritten_.size(), record_size_) - written_bytes_);
  flush();
}

void KeyIndexEncoder::flush() {
  Buffer buffer = allocate_heap_buffer(unwritten_.size());
  std::ranges::copy(std::as_bytes(std::span(unwritten_)), buffer.data());
  written_bytes_ += unwritten_.size();
  unwritten_.clear();
  write_(std::move(buffer));
}

}  // namespace pipesort::storage
