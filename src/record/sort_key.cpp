#include "record/sort_key.h"

#include "record/record_copy.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

std::vector<KeyField> convert_fields(const KeyFieldMessages& messages) {
  std::vector<KeyField> fields;
  for (const pb::KeyField& field : messages) fields.push_back({field.offset(), field.length(), field.descending()});
  return fields;
}

}  // namespace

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
  for (const KeyField& field : fields_) {
    if (field.length == 0) throw InvalidInputError("key at offset={} has length=0", field.offset);
    if (std::uint64_t{field.offset} + field.length > record_size) {
      throw InvalidInputError("key with offset={} and length={} extends beyond record_size={}", field.offset,
                              field.length, record_size);
    }
    key_size_ += field.length;
  }
  if (key_size_ > kMaxRecordSize) {
    throw InvalidInputError("total key length={} exceeds the limit of {} bytes", key_size_, kMaxRecordSize);
  }
  has_short_key_ = fields_.size() == 1 && get_sort_key_size() <= sizeof(Uint128) &&
                   fields_.front().offset + sizeof(Uint128) <= record_size;
  if (has_short_key_) short_key_mask_ = ~(~Uint128{0} >> (8 * key_size_));
}

SortKeyFormat::SortKeyFormat(std::size_t record_size, const KeyFieldMessages& fields)
    : SortKeyFormat(record_size, convert_fields(fields)) {}

void SortKeyFormat::encode(const std::byte* record, std::uint64_t ordinal, std::size_t start,
                           MutableBytes output) const {
  const auto append = [&](const std::byte* source, std::size_t length, bool inverted) {
    const std::size_t skipped = std::min(start, length);
    start -= skipped;
    const MutableBytes part = output.first(std::min(length - skipped, output.size()));
    std::copy_n(source + skipped, part.size(), part.begin());
    if (inverted) std::ranges::transform(part, part.begin(), [](std::byte value) { return ~value; });
    output = output.subspan(part.size());
  };
  for (const KeyField& field : fields_) append(record + field.offset, field.length, field.descending);
  const std::uint64_t big_endian_ordinal = __builtin_bswap64(ordinal << (64 - 8 * kOrdinalSize));
  append(reinterpret_cast<const std::byte*>(&big_endian_ordinal), kOrdinalSize, false);
  std::ranges::fill(output, std::byte{0});
}

std::string SortKeyFormat::encode(const std::byte* record, std::uint64_t ordinal) const {
  std::string sort_key(get_sort_key_size(), '\0');
  encode(record, ordinal, 0, std::as_writable_bytes(std::span(sort_key)));
  return sort_key;
}

Uint128 SortKeyFormat::assemble_window(const std::byte* record, std::uint64_t ordinal, std::size_t start) const {
  Uint128 window = 0;
  std::size_t window_size = 0;
  for (const KeyField& field : fields_) {
    if (start >= field.length) {
      start -= field.length;
      continue;
    }
    const std::size_t length = field.length - start;
    Uint128 part = load_left_aligned(record, field.offset + start);
    if (field.descending) part = ~part;
    if (length < sizeof(Uint128)) part &= ~(~Uint128{0} >> (8 * length));
    window |= part >> (8 * window_size);
    window_size += length;
    if (window_size >= sizeof(Uint128)) return window;
    start = 0;
  }
  if (start >= kOrdinalSize) return window;
  return window | Uint128{ordinal} << (8 * (sizeof(Uint128) - kOrdinalSize + start)) >> (8 * window_size);
}

// Returns the 16 bytes at `offset` as a big-endian integer. Bytes past the end of the record are zero.
Uint128 SortKeyFormat::load_left_aligned(const std::byte* record, std::size_t offset) const {
  if (record_size_ >= sizeof(Uint128)) {
    const std::size_t load_offset = std::min(offset, record_size_ - sizeof(Uint128));
    return load_big_endian(record + load_offset) << (8 * (offset - load_offset));
  }
  Uint128 value = 0;
  for (std::size_t index = offset; index < record_size_; ++index)
    value = value << 8 | std::to_integer<int>(record[index]);
  return value << (8 * (sizeof(Uint128) - (record_size_ - offset)));
}

std::size_t SortKeyFormat::find_common_key_size(const std::byte* left, const std::byte* right,
                                                std::size_t max_size) const {
  std::size_t common_size = 0;
  for (const KeyField& field : fields_) {
    const Bytes left_part(left + field.offset, std::min<std::size_t>(field.length, max_size - common_size));
    if (std::memcmp(left_part.data(), right + field.offset, left_part.size()) != 0) {
      return common_size +
             (std::mismatch(left_part.begin(), left_part.end(), right + field.offset).first - left_part.begin());
    }
    common_size += left_part.size();
  }
  return common_size;
}

int SortKeyFormat::compare_tagged(const std::byte* left, const std::byte* right) const {
  for (const KeyField& field : fields_) {
    const int order = std::memcmp(left + field.offset, right + field.offset, field.length);
    if (order != 0) return (order < 0) != field.descending ? -1 : 1;
  }
  const std::uint64_t left_ordinal = load_ordinal(left + record_size_);
  const std::uint64_t right_ordinal = load_ordinal(right + record_size_);
  return static_cast<int>(left_ordinal > right_ordinal) - static_cast<int>(left_ordinal < right_ordinal);
}

}  // namespace pipesort::record
