#include "record/key_field.h"

#include <algorithm>

#include "util/error.h"

namespace pipesort::record {
namespace {

std::string get_type_name(KeyType type) {
  std::string name = pb::KeyField::Type_Name(type);
  std::ranges::replace(name, '_', '-');
  return name;
}

}  // namespace

KeyField convert_key_field(const pb::KeyField& message) {
  return {message.offset(), message.length(), message.descending(), message.type(), message.blanks_first()};
}

std::vector<KeyField> convert_key_fields(const KeyFieldMessages& messages) {
  std::vector<KeyField> fields(messages.size());
  std::ranges::transform(messages, fields.begin(), convert_key_field);
  return fields;
}

std::vector<KeyField> concatenate_key_fields(std::span<const KeyField> fields) {
  std::vector<KeyField> concatenated(fields.begin(), fields.end());
  std::uint32_t offset = 0;
  for (KeyField& field : concatenated) field.offset = std::exchange(offset, offset + field.length);
  return concatenated;
}

std::string extract_key(std::span<const KeyField> fields, const std::byte* record) {
  std::string key;
  for (const KeyField& field : fields) key += field.view_bytes(record);
  return key;
}

std::vector<std::string> list_key_type_names() {
  std::vector<std::string> names(pb::KeyField::Type_ARRAYSIZE);
  for (std::size_t type = 0; type < names.size(); ++type) names[type] = get_type_name(static_cast<KeyType>(type));
  return names;
}

std::string format_key_field(const KeyField& field) {
  return fmt::format("{}:{}{}{}{}", field.offset, field.length,
                     field.type == pb::KeyField::bytes ? "" : ":" + get_type_name(field.type),
                     field.descending ? ":desc" : "", field.blanks_first ? ":blanks-first" : "");
}

void validate_key_field(const KeyField& field, std::size_t record_size) {
  if (field.blanks_first && !field.has_decimal_digits()) {
    throw InvalidInputError("key {} has blanks-first, which needs the type packed, zoned or decimal",
                            format_key_field(field));
  }
  validate_field("key", field, record_size);
}

void validate_field(std::string_view subject, const KeyField& field, std::size_t record_size) {
  if (field.length == 0) throw InvalidInputError("{} at offset={} has length=0", subject, field.offset);
  if (std::uint64_t{field.offset} + field.length > record_size) {
    throw InvalidInputError("{} with offset={} and length={} extends beyond record_size={}", subject, field.offset,
                            field.length, record_size);
  }
  const auto require_length = [&](bool is_valid, const std::string& expected) {
    if (is_valid) return;
    throw InvalidInputError("{} {} has length={}, but its type needs {} bytes", subject, format_key_field(field),
                            field.length, expected);
  };
  switch (field.type) {
    case pb::KeyField::bytes:
    case pb::KeyField::ebcdic:
      return;
    case pb::KeyField::uint_be:
    case pb::KeyField::uint_le:
    case pb::KeyField::int_be:
    case pb::KeyField::int_le:
      return require_length(field.length <= kMaxIntegerFieldLength, fmt::format("1 to {}", kMaxIntegerFieldLength));
    case pb::KeyField::float_be:
    case pb::KeyField::float_le:
      return require_length(field.length == sizeof(float) || field.length == sizeof(double), "4 or 8");
    case pb::KeyField::packed:
    case pb::KeyField::zoned:
    case pb::KeyField::decimal:
      return require_length(field.length <= kMaxDecimalFieldLength, fmt::format("1 to {}", kMaxDecimalFieldLength));
    default:
      throw InvalidInputError("{} at offset={} has the unknown type={}", subject, field.offset,
                              static_cast<int>(field.type));
  }
}

}  // namespace pipesort::record
