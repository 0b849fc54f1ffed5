#pragma once

#include <functional>
#include <span>

#include "record/key_field.h"
#include "util/buffer.h"

// The file of a pb::KeyIndex. docs/storage-format.md describes it, and journal/key-index.md has the reasons.
namespace pipesort::storage {

// The file holds all keys, which form leaves of equal size, and then the root, which is the first key of each leaf.
struct KeyIndexLayout {
  // Throws CorruptionError if the key or the stride is empty.
  KeyIndexLayout(std::span<const record::KeyField> fields, const pb::KeyIndex& index);

  std::uint64_t get_file_size() const { return (key_count + leaf_count) * key_size; }

  std::size_t key_size = 0;
  std::uint64_t key_count = 0;
  std::uint64_t keys_per_leaf = 0;
  std::uint64_t leaf_count = 0;
};

// Returns a stride with which an index takes at most a thousandth of its records' space.
std::uint64_t choose_index_stride(std::span<const record::KeyField> fields, std::size_t record_size);

// Turns sorted records into the bytes of an index file. They depend only on the records and the stride. Not
// thread-safe.
class KeyIndexEncoder {
 public:
  // `write` gets heap buffers of about `buffer_bytes`.
  KeyIndexEncoder(std::vector<record::KeyField> fields, std::size_t record_size, const pb::KeyIndex& index,
                  std::size_t buffer_bytes, std::function<void(Buffer)> write);

  void add_records(Bytes records);
  // Writes the rest, padded to whole records.
  void finish();

 private:
  void flush();

  const std::vector<record::KeyField> fields_;
  const std::size_t record_size_;
  const std::uint64_t stride_bytes_;
  const std::uint64_t keys_per_leaf_;
  const std::size_t buffer_bytes_;
  const std::function<void(Buffer)> write_;
  // Of the next key's record, in the next records.
  std::uint64_t next_offset_ = 0;
  std::uint64_t key_count_ = 0;
  std::uint64_t written_bytes_ = 0;
  std::string unwritten_;
  std::string root_;
};

}  // namespace pipesort::storage
