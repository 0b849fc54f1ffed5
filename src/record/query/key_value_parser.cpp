#include "record/query/key_value_parser.h"

#include "record/key_values.h"
#include "record/schema/schema.h"
#include "util/hex.h"

namespace pipesort::record {

KeyValueParser::KeyValueParser(const pb::Schema& schema, const KeyFieldMessages& key)
    : fields_(convert_key_fields(key)) {
  for (const pb::KeyField& key_field : key) {
    const pb::SchemaField* field = find_named_field(schema, key_field);
    scales_.push_back(field == nullptr || field->type() == pb::SchemaField::decimal ? 0 : field->scale());
    encodings_.push_back(
        &TextEncoding::get(field != nullptr && field->has_encoding() ? field->encoding() : schema.encoding()));
  }
}

KeyValue KeyValueParser::parse(std::size_t field_index, const std::string& text, bool is_hex,
                               bool may_be_prefix) const {
  const KeyField& field = fields_[field_index];
  if (is_hex) {
    const std::optional<std::string> bytes = decode_hex(text);
    if (bytes && (bytes->size() >= field.length || may_be_prefix)) return parse_raw(field_index, *bytes);
    throw InvalidInputError("the value for key {} is not {} hex digits", format_key_field(field), 2 * field.length);
  }
  if (field.is_text()) {
    const TextEncoding& encoding = *encodings_[field_index];
    std::string bytes = encoding.encode(text);
    while (bytes.size() > field.length && bytes.back() == encoding.get_blank()) bytes.pop_back();
    if (!may_be_prefix) bytes.append(subtract_saturating(field.length, bytes.size()), encoding.get_blank());
    return parse_raw(field_index, std::move(bytes));
  }
  if (field.blanks_first && text.find_first_not_of(' ') == std::string::npos)
    return parse_raw(field_index, std::string(field.length, ' '));
  if (!is_valid_number(field, text))
    throw InvalidInputError("the value for key {} is not a number such as -12.50", format_key_field(field));
  const int scale = scales_[field_index];
  return {.is_number = true, .content = scale == 0 ? text : format_decimal(parse_decimal(text), scale)};
}

KeyValue KeyValueParser::parse_raw(std::size_t field_index, std::string bytes) const {
  const KeyField& field = fields_[field_index];
  if (bytes.size() > field.length || (bytes.size() < field.length && !field.is_text()))
    throw InvalidInputError("a value of size={} does not fit key {}", bytes.size(), format_key_field(field));
  if (!is_valid_field_value(field, bytes))
    throw InvalidInputError("the value for key {} is not valid for its type", format_key_field(field));
  return {.content = std::move(bytes)};
}

}  // namespace pipesort::record
