#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "proto/dataset.pb.h"

namespace pipesort::record {

using KeyType = pb::KeyField::Type;
using KeyFieldMessages = google::protobuf::RepeatedPtrField<pb::KeyField>;

inline constexpr std::size_t kMaxIntegerFieldLength = 16;
// Of the types packed, zoned and decimal.
inline constexpr std::size_t kMaxDecimalFieldLength = 63;

struct KeyField {
  std::uint32_t offset = 0;
  std::uint32_t length = 0;
  bool descending = false;
  KeyType type = pb::KeyField::bytes;
  // A field of only blanks or zero bytes is valid, and precedes all numbers, also if it is descending.
  bool blanks_first = false;

  bool operator==(const KeyField&) const = default;

  // Returns whether the field's bytes, inverted if it is descending, are its part of the sort key.
  bool is_plain() const { return type == pb::KeyField::bytes || type == pb::KeyField::uint_be; }
  bool is_text() const { return type == pb::KeyField::bytes || type == pb::KeyField::ebcdic; }
  bool has_decimal_digits() const {
    return type == pb::KeyField::packed || type == pb::KeyField::zoned || type == pb::KeyField::decimal;
  }

  std::size_t get_plain_length() const { return is_plain() ? length : 0; }
  bool is_little_endian_integer() const { return type == pb::KeyField::uint_le || type == pb::KeyField::int_le; }
  bool is_signed_integer() const { return type == pb::KeyField::int_be || type == pb::KeyField::int_le; }
  // Returns the number of bytes that load_word() may read.
  std::size_t get_word_length() const {
    const bool is_word = length == sizeof(std::uint64_t) && (is_little_endian_integer() || is_signed_integer());
    return is_plain() || is_word ? length : 0;
  }

  // Returns the number of bytes that the field takes in the sort key.
  std::size_t get_encoded_length() const {
    if (type == pb::KeyField::zoned) return length / 2 + 1;
    return type == pb::KeyField::decimal ? (length + 1) / 2 + 1 : length;
  }

  // Returns bytes [start, start + 8) of the field as they compare in the sort key. They must lie below
  // get_word_length().
  std::uint64_t load_word(const std::byte* record, std::size_t start) const {
    const std::uint64_t word = load_plain_word(record, start);
    const std::uint64_t sign_bit = static_cast<std::uint64_t>(is_signed_integer()) << 63;
    return (is_little_endian_integer() ? __builtin_bswap64(word) : word) ^ sign_bit;
  }

  // The same for a plain field.
  std::uint64_t load_plain_word(const std::byte* record, std::size_t start) const {
    std::uint64_t word = 0;
    std::memcpy(&word, record + offset + start, sizeof word);
    return __builtin_bswap64(word) ^ -static_cast<std::uint64_t>(descending);
  }

  std::string_view view_bytes(const std::byte* record) const {
    return {reinterpret_cast<const char*>(record) + offset, length};
  }
};

KeyField convert_key_field(const pb::KeyField& message);
std::vector<KeyField> convert_key_fields(const KeyFieldMessages& messages);

// Returns the fields at the offsets that they have in a concatenated key, such as pb::Partition.first_key.
std::vector<KeyField> concatenate_key_fields(std::span<const KeyField> fields);

// Returns the bytes of the key fields of `record`, concatenated.
std::string extract_key(std::span<const KeyField> fields, const std::byte* record);

// Type names are those of the command line, such as int-le.
std::vector<std::string> list_key_type_names();

// Returns OFFSET:LENGTH[:TYPE][:desc][:blanks-first].
std::string format_key_field(const KeyField& field);

// Throws InvalidInputError if `field` lies outside the record, or its type is unknown or does not allow its length.
void validate_key_field(const KeyField& field, std::size_t record_size);
// The same for any field. Error messages begin with `subject`.
void validate_field(std::string_view subject, const KeyField& field, std::size_t record_size);

}  // namespace pipesort::record
