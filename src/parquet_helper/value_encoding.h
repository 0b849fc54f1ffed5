#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <vector>

#include "record/parquet/helper_protocol.h"

// Parquet's encodings PLAIN and RLE, and the dictionary. Arrow's own encoders are several times slower for the short
// values of records. See journal/parquet-output.md.
namespace pipesort::parquet_helper {

// Values without their nulls, in the layout of a record::parquet_protocol::ColumnView.
struct ValueList {
  std::string_view values;
  std::string_view characters;
};

// Owns the bytes of a ValueList.
struct ValueBuffer {
  std::string values;
  std::string characters;

  ValueList get_list() const { return {values, characters}; }
  void append_value(const record::parquet_protocol::ColumnHeader& column, std::string_view value);
};

// Calls `visit` with the bytes of each value.
template <typename Visit>
void visit_values(const record::parquet_protocol::ColumnHeader& column, const ValueList& list, Visit visit) {
  const std::size_t stride = column.value_size;
  const char* const end = list.values.data() + list.values.size();
  if (column.storage != record::parquet_protocol::Storage::kVariableBytes) {
    for (const char* value = list.values.data(); value != end; value += stride) visit(std::string_view(value, stride));
    return;
  }
  const char* characters = list.characters.data();
  for (const char* value = list.values.data(); value != end; value += sizeof(std::uint32_t)) {
    std::uint32_t size = 0;
    std::memcpy(&size, value, sizeof size);
    visit(std::string_view(characters, size));
    characters += size;
  }
}

// Returns the first 8 bytes of `value`, padded with zeros, as a little-endian number. It reads 8 bytes in any case, so
// each buffer of values needs this much space behind it.
inline constexpr std::size_t kValueOverreadBytes = sizeof(std::uint64_t);
inline std::uint64_t load_prefix(std::string_view value) {
  std::uint64_t word = 0;
  std::memcpy(&word, value.data(), sizeof word);
  const std::size_t half_bit_count = 4 * std::min(value.size(), sizeof word);
  return word & ~(~std::uint64_t{0} << half_bit_count << half_bit_count);
}

// Booleans stay one byte each.
void append_plain(const record::parquet_protocol::ColumnHeader& column, const ValueList& list, std::string& output);

// Appends `bit_width` bits of each number, which is 1 to 16, from the lowest bit of a byte on. Zeros pad the numbers to
// a multiple of 8.
void append_packed_bits(std::span<const std::uint16_t> numbers, int bit_width, std::string& output);

// Appends `numbers` as the runs of Parquet's hybrid of run-length encoding and bit-packing.
void append_hybrid_runs(std::span<const std::uint16_t> numbers, int bit_width, std::string& output);

// The distinct values of one column chunk. Not thread-safe.
class ValueDictionary {
 public:
  // It is full once its values have `max_bytes`, or their number would need over about 8 times that for the table.
  ValueDictionary(const record::parquet_protocol::ColumnHeader& column, std::size_t max_bytes);

  // Appends the index of each value of `list` to `indexes`, up to the first one that does not fit. Returns that and the
  // later ones. Those that have not occurred since start_page() are added to `new_values`.
  ValueList encode_values(const ValueList& list, std::vector<std::uint16_t>& indexes, ValueBuffer& new_values);
  void start_page() { ++page_number_; }

  std::size_t get_value_count() const { return offsets_.size(); }
  // In the order of their indexes.
  ValueList get_values() const { return entries_.get_list(); }

 private:
  struct Slot {
    // The value itself if it has at most 8 bytes, and otherwise its hash.
    std::uint64_t word = 0;
    std::uint32_t size = 0;
    std::uint16_t index = 0;
    // Of its last occurrence. Zero in an empty slot.
    std::uint16_t page_number = 0;
  };

  std::size_t get_first_slot(std::uint64_t word) const { return (word * 0x9E3779B97F4A7C15) >> unused_bit_count_; }
  Slot& find_slot(std::uint64_t word, std::string_view value);
  // Returns null if the dictionary is full.
  Slot* add_value(std::uint64_t word, std::string_view value);
  void double_slots();

  const record::parquet_protocol::ColumnHeader column_;
  const std::size_t max_bytes_;
  const std::size_t max_value_count_;
  ValueBuffer entries_;
  // Of each value's bytes in entries_.
  std::vector<std::uint32_t> offsets_;
  // At most half of them are used.
  std::vector<Slot> slots_;
  int unused_bit_count_;
  // A page has at least 1 KiB or 20,000 rows, so a row group has far fewer than 65,536.
  std::uint16_t page_number_ = 1;
};

}  // namespace pipesort::parquet_helper
