#pragma once

#include <algorithm>
#include <cstring>
#include <optional>

#include "proto/schema.pb.h"

namespace pipesort::record {

// Reads integers and packed numbers of up to 8 bytes, in records of at least 8.
class WordReader {
 public:
  using Value = __int128;

  static bool can_read(const pb::Schema& schema, const pb::SchemaField& field) {
    const bool is_integer = field.type() >= pb::SchemaField::uint_be && field.type() <= pb::SchemaField::int_le;
    return (is_integer || field.type() == pb::SchemaField::packed) && field.length() <= sizeof(std::uint64_t) &&
           schema.record_size() >= sizeof(std::uint64_t);
  }

  WordReader(const pb::Schema& schema, const pb::SchemaField& field)
      : type_(field.type()),
        offset_(std::min<std::size_t>(field.offset(), schema.record_size() - sizeof(std::uint64_t))),
        leading_bit_count_(8 * (field.offset() - offset_)),
        unused_bit_count_(64 - 8 * field.length()) {}

  // Ignores the field's scale. Returns nothing for an invalid value.
  std::optional<Value> read(const std::byte* record) const {
    std::uint64_t word = 0;
    std::memcpy(&word, record + offset_, sizeof word);
    word >>= leading_bit_count_;
    const bool is_little_endian = type_ == pb::SchemaField::uint_le || type_ == pb::SchemaField::int_le;
    word = is_little_endian ? word << unused_bit_count_ : __builtin_bswap64(word);
    if (type_ == pb::SchemaField::int_be || type_ == pb::SchemaField::int_le)
      return Value{static_cast<std::int64_t>(word) >> unused_bit_count_};
    word >>= unused_bit_count_;
    return type_ == pb::SchemaField::packed ? convert_packed(word) : Value{word};
  }

 private:
  static std::optional<Value> convert_packed(std::uint64_t word) {
    const std::uint64_t sign_code = word & 0xF;
    word >>= 4;
    if (sign_code <= 9 || (word >> 3 & (word >> 2 | word >> 1) & 0x1111111111111111) != 0) return std::nullopt;
    // Each step merges neighbouring groups of digits.
    word -= (word >> 4 & 0x0F0F0F0F0F0F0F0F) * (0x10 - 10);
    word -= (word >> 8 & 0x00FF00FF00FF00FF) * (0x100 - 100);
    word -= (word >> 16 & 0x0000FFFF0000FFFF) * (0x10000 - 10'000);
    word -= (word >> 32) * (0x100000000 - 100'000'000);
    const std::int64_t is_negative = (1 << 0xB | 1 << 0xD) >> sign_code & 1;
    return static_cast<std::int64_t>(word) * (1 - 2 * is_negative);
  }

  pb::SchemaField::Type type_;
  // Of a word that contains the field.
  std::size_t offset_;
  std::size_t leading_bit_count_;
  std::size_t unused_bit_count_;
};

}  // namespace pipesort::record
