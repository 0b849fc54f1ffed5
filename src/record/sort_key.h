#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "record/key_encoding.h"
#include "util/buffer.h"
#include "util/numeric.h"

namespace pipesort::record {

// Also stands for a record_size of zero in a request.
inline constexpr std::uint32_t kDefaultRecordSize = 100;
inline constexpr std::size_t kMaxRecordSize = kMiB;
inline constexpr std::size_t kMaxKeyFieldCount = 64;

// On the wire and in runs, each record is followed by its little-endian ordinal. The pair is a "tagged record".
inline constexpr std::size_t kOrdinalSize = 6;
inline constexpr std::uint64_t kMaxRecordCount = std::uint64_t{1} << (8 * kOrdinalSize);

inline std::uint64_t load_ordinal(const std::byte* source) {
  std::uint32_t low = 0;
  std::uint16_t high = 0;
  std::memcpy(&low, source, sizeof low);
  std::memcpy(&high, source + sizeof low, sizeof high);
  return low | std::uint64_t{high} << 32;
}

inline void store_ordinal(std::byte* destination, std::uint64_t ordinal) {
  std::memcpy(destination, &ordinal, kOrdinalSize);
}

// Returns the ordinal with which the whole `sort_key` ends.
std::uint64_t get_ordinal(std::string_view sort_key);

// Copies raw `records` to `destination` as tagged records with consecutive ordinals. Returns the end of the copy.
std::byte* tag_records(Bytes records, std::size_t record_size, std::uint64_t first_ordinal, std::byte* destination);

// Throws InvalidInputError unless `record_size` is in [1, kMaxRecordSize].
void validate_record_size(std::uint64_t record_size);

// The record size and key of a sort. A record's sort key is its encoded key fields in order, descending ones inverted,
// followed by its big-endian ordinal. Sort keys are unique, and compare as unsigned bytes. Immutable.
class SortKeyFormat {
 public:
  // Throws InvalidInputError as validate_key_field() does, and if a limit is exceeded.
  SortKeyFormat(std::size_t record_size, std::vector<KeyField> fields);
  SortKeyFormat(std::size_t record_size, const KeyFieldMessages& fields);

  std::size_t get_record_size() const { return record_size_; }
  std::size_t get_tagged_size() const { return record_size_ + kOrdinalSize; }
  // Of the encoded fields, which may differ from the sum of the field lengths.
  std::size_t get_key_size() const { return key_size_; }
  std::size_t get_sort_key_size() const { return key_size_ + kOrdinalSize; }
  const std::vector<KeyField>& get_fields() const { return fields_; }

  // Writes bytes [start, start + output.size()) of the sort key. Bytes past its end are zero.
  void encode(const std::byte* record, std::uint64_t ordinal, std::size_t start, MutableBytes output) const;

  // Returns the whole sort key.
  std::string encode(const std::byte* record, std::uint64_t ordinal) const;

  // Returns the whole sort key of a record whose concatenated key fields are `key`, as in pb::Partition.first_key.
  std::string encode_concatenated(std::string_view key, std::uint64_t ordinal) const;

  // Returns bytes [start, start + 16) of the sort key as a big-endian integer. Bytes past its end are zero.
  Uint128 load_window(const std::byte* record, std::uint64_t ordinal, std::size_t start = 0) const {
    const KeyField& field = fields_.front();
    const Uint128 inversion = field.descending ? ~Uint128{0} : 0;
    if (start + sizeof(Uint128) <= plain_prefix_size_)
      return load_big_endian(record + field.offset + start) ^ inversion;
    if (start == 0 && has_short_key_) {
      const Uint128 key = (load_big_endian(record + field.offset) ^ inversion) & short_key_mask_;
      return key | Uint128{ordinal} << (8 * (sizeof(Uint128) - get_sort_key_size()));
    }
    return assemble_window(record, ordinal, start);
  }

  // Returns whether load_window() takes a single load of the key at `start`.
  bool has_direct_window(std::size_t start) const {
    return start + sizeof(Uint128) <= plain_prefix_size_ || (start == 0 && has_short_key_);
  }

  Uint128 load_tagged_window(const std::byte* tagged_record, std::size_t start = 0) const {
    return load_window(tagged_record, load_ordinal(tagged_record + record_size_), start);
  }

  // Compares the sort keys of two tagged records, like memcmp.
  int compare_tagged(const std::byte* left, const std::byte* right) const;

  // Compares the keys of two records, without their ordinals.
  int compare_keys(const std::byte* left, const std::byte* right) const;

  // Returns the length of the common prefix of the keys of two records, up to `max_size` bytes.
  std::size_t find_common_key_size(const std::byte* left, const std::byte* right, std::size_t max_size) const;

  static Uint128 load_big_endian(const std::byte* source) { return record::load_big_endian(source); }

 private:
  Uint128 assemble_window(const std::byte* record, std::uint64_t ordinal, std::size_t start) const;
  Uint128 load_field_window(const KeyField& field, const std::byte* record, std::size_t start) const {
    return encode_field_window(field, {record, record_size_}, start);
  }

  std::size_t record_size_;
  std::vector<KeyField> fields_;
  std::size_t key_size_ = 0;
  // That of the first field.
  std::size_t plain_prefix_size_ = 0;
  // The sort key is one plain field and the ordinal in at most 16 bytes, and 16 bytes can be loaded at the field's
  // offset.
  bool has_short_key_ = false;
  Uint128 short_key_mask_ = 0;
};

}  // namespace pipesort::record
