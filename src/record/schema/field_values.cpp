#include "record/schema/field_values.h"

#include <algorithm>

#include "record/schema/schema.h"

namespace pipesort::record {
namespace {

Decimal read_leading_sign(std::string_view value, int scale, DigitBuffer& buffer) {
  Decimal first = read_decimal(pb::KeyField::zoned, value.substr(0, 1), /*scale=*/0, buffer);
  if (!first.is_valid) return first;
  const char zone = static_cast<unsigned char>(value.front()) < 0xA0 ? '0' : '\xF0';
  if (std::ranges::any_of(value.substr(1), [=](char byte) { return (byte & '\xF0') != zone; })) return {};
  std::array<char, kMaxDecimalFieldLength> digits{};
  std::ranges::copy(value, digits.begin());
  digits.front() = static_cast<char>(zone | (first.integer.empty() ? 0 : first.integer.front() & 0xF));
  Decimal number = read_decimal(pb::KeyField::zoned, {digits.data(), value.size()}, scale, buffer);
  number.is_negative = first.is_negative;
  return number;
}

Decimal read_scaled_number(pb::SchemaField::Type type, std::string_view value, int scale, DigitBuffer& buffer) {
  if (type == pb::SchemaField::zoned_leading) return read_leading_sign(value, scale, buffer);
  return read_decimal(static_cast<KeyType>(type), value, scale, buffer);
}

}  // namespace

Decimal read_number(const pb::SchemaField& field, std::string_view value, DigitBuffer& buffer) {
  return read_scaled_number(field.type(), value, field.scale(), buffer);
}

Decimal read_unscaled_number(const pb::SchemaField& field, std::string_view value, DigitBuffer& buffer) {
  return read_scaled_number(field.type(), value, /*scale=*/0, buffer);
}

const TextEncoding& get_field_encoding(const pb::Schema& schema, const pb::SchemaField& field) {
  return TextEncoding::get(field.type() == pb::SchemaField::ebcdic ? "us-ascii"
                           : field.has_encoding()                  ? field.encoding()
                                                                   : schema.encoding());
}

std::string describe_invalid_field(const pb::Schema& schema, const pb::SchemaField& field, std::string_view value) {
  if (field.type() == pb::SchemaField::text) {
    const TextEncoding& encoding = get_field_encoding(schema, field);
    return fmt::format(
        "has text in field {} that is not valid {}; give the schema its --encoding, such as ebcdic or cp1252",
        field.name(), encoding.is_utf8() ? "UTF-8" : encoding.get_name());
  }
  if (is_blank_value(value)) {
    return fmt::format("has only {} in field {}, and no number",
                       value.front() == 0 ? "low-values (zero bytes)" : "blanks", field.name());
  }
  return fmt::format("has an invalid value in field {}; expected {}", field.name(),
                     field.type() == pb::SchemaField::zoned_leading
                         ? "zoned decimal: ASCII or EBCDIC digits, with a sign that is overpunched on the first one"
                         : describe_valid_values(static_cast<KeyType>(field.type())));
}

}  // namespace pipesort::record
