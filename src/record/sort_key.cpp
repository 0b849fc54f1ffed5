#include "record/sort_key.h"

#include "record/record_copy.h"
#include "util/error.h"

namespace pipesort::record {

std::uint64_t get_ordinal(std::string_view sort_key) {
  std::uint64_t ordinal = 0;
  for (const char byte : sort_key.substr(subtract_saturating(sort_key.size(), kOrdinalSize)))
    ordinal = ordinal << 8 | static_cast<unsigned char>(byte);
  return ordinal;
}

std::byte* tag_records(Bytes records, std::size_t record_size, std::uint64_t first_ordinal, std::byte* destination) {
  const std::size_t record_count = records.size() / record_size;
  const std::size_t tagged_size = record_size + kOrdinalSize;
  run_with_record_copier(record_size, [=](auto copy_record) {
    for (std::size_t index = 0; index < record_count; ++index) {
      copy_record(destination + index * tagged_size, &records[index * record_size]);
      store_ordinal(destination + index * tagged_size + record_size, first_ordinal + index);
    }
  });
  return destination + record_count * tagged_size;
}

void validate_record_size(std::uint64_t record_size) {
  if (record_size == 0 || record_size > kMaxRecordSize) {
    throw InvalidInputError("record_size={} is not in [1, {}]", record_size, kMaxRecordSize);
  }
}

SortKeyFormat::SortKeyFormat(std::size_t record_size, std::vector<KeyField> fields)
    : record_size_(record_size), fields_(std::move(fields)) {
  validate_record_size(record_size);
  if (fields_.empty() || fields_.size() > kMaxKeyFieldCount) {
    throw InvalidInputError("key field_count={} is not in [1, {}]", fields_.size(), kMaxKeyFieldCount);
  }
  std::size_t total_length = 0;
  for (const KeyField& field : fields_) {
    validate_key_field(field, record_size);
    key_size_ += field.get_encoded_length();
    total_length += field.length;
  }
  if (total_length > kMaxRecordSize) {
    throw InvalidInputError("total key length={} exceeds the limit of {} bytes", total_length, kMaxRecordSize);
  }
  plain_prefix_size_ = fields_.front().get_plain_length();
  has_short_key_ = fields_.size() == 1 && fields_.front().is_plain() && get_sort_key_size() <= sizeof(Uint128) &&
                   fields_.front().offset + sizeof(Uint128) <= record_size;
  if (has_short_key_) short_key_mask_ = ~(~Uint128{0} >> (8 * key_size_));
}

SortKeyFormat::SortKeyFormat(std::size_t record_size, const KeyFieldMessages& fields)
    : SortKeyFormat(record_size, convert_key_fields(fields)) {}

void SortKeyFormat::encode(const std::byte* record, std::uint64_t ordinal, std::size_t start,
                           MutableBytes output) const {
  for (; !output.empty(); start += sizeof(Uint128)) {
    const Uint128 window = reverse_bytes(load_window(record, ordinal, start));
    const std::size_t size = std::min(output.size(), sizeof window);
    std::memcpy(output.data(), &window, size);
    output = output.subspan(size);
  }
}

std::string SortKeyFormat::encode(const std::byte* record, std::uint64_t ordinal) const {
  std::string sort_key(get_sort_key_size(), '\0');
  encode(record, ordinal, 0, std::as_writable_bytes(std::span(sort_key)));
  return sort_key;
}

std::string SortKeyFormat::encode_concatenated(std::string_view key, std::uint64_t ordinal) const {
  return SortKeyFormat(key.size(), concatenate_key_fields(fields_))
      .encode(reinterpret_cast<const std::byte*>(key.data()), ordinal);
}

Uint128 SortKeyFormat::assemble_window(const std::byte* record, std::uint64_t ordinal, std::size_t start) const {
  Uint128 window = 0;
  std::size_t window_size = 0;
  for (const KeyField& field : fields_) {
    const std::size_t length = field.get_encoded_length();
    if (start >= length) {
      start -= length;
      continue;
    }
    window |= load_field_window(field, record, start) >> (8 * window_size);
    window_size += length - start;
    if (window_size >= sizeof(Uint128)) return window;
    start = 0;
  }
  if (start >= kOrdinalSize) return window;
  return window | Uint128{ordinal} << (8 * (sizeof(Uint128) - kOrdinalSize + start)) >> (8 * window_size);
}

std::size_t SortKeyFormat::find_common_key_size(const std::byte* left, const std::byte* right,
                                                std::size_t max_size) const {
  std::size_t common_size = 0;
  for (const KeyField& field : fields_) {
    const std::size_t length = std::min(field.get_encoded_length(), max_size - common_size);
    if (std::memcmp(left + field.offset, right + field.offset, field.is_plain() ? length : field.length) != 0) {
      for (std::size_t start = 0; start < length; start += sizeof(Uint128)) {
        const Uint128 differing_bits = load_field_window(field, left, start) ^ load_field_window(field, right, start);
        if (differing_bits != 0) return common_size + std::min(length, start + count_leading_zeros(differing_bits) / 8);
      }
    }
    common_size += length;
  }
  return common_size;
}

int SortKeyFormat::compare_keys(const std::byte* left, const std::byte* right) const {
  for (const KeyField& field : fields_) {
    const int order = std::memcmp(left + field.offset, right + field.offset, field.length);
    if (order == 0) continue;
    if (field.is_plain()) return (order < 0) != field.descending ? -1 : 1;
    for (std::size_t start = 0; start < field.get_encoded_length(); start += sizeof(Uint128)) {
      const Uint128 left_window = load_field_window(field, left, start);
      const Uint128 right_window = load_field_window(field, right, start);
      if (left_window != right_window) return left_window < right_window ? -1 : 1;
    }
  }
  return 0;
}

int SortKeyFormat::compare_tagged(const std::byte* left, const std::byte* right) const {
  if (const int order = compare_keys(left, right)) return order;
  const std::uint64_t left_ordinal = load_ordinal(left + record_size_);
  const std::uint64_t right_ordinal = load_ordinal(right + record_size_);
  return static_cast<int>(left_ordinal > right_ordinal) - static_cast<int>(left_ordinal < right_ordinal);
}

}  // namespace pipesort::record
