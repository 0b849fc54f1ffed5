#pragma once

#include <algorithm>

#include "proto/schema.pb.h"
#include "record/key_values.h"
#include "record/schema/text_encoding.h"

// The values of a schema's fields.
namespace pipesort::record {

inline std::string_view view_field(const pb::SchemaField& field, const std::byte* record) {
  return {reinterpret_cast<const char*>(record) + field.offset(), field.length()};
}

// Returns the values of the byte at presence.offset() with which a field has a value, in ASCII and in EBCDIC.
inline std::string_view get_present_codes(const pb::SchemaField::Presence& presence) {
  return presence.is_right() ? "BR\xC2\xD9" : "BL\xC2\xD3";
}

// Returns false if `field` belongs to the side of a join that `record` lacks.
inline bool is_present(const pb::SchemaField& field, const std::byte* record) {
  if (!field.has_presence()) return true;
  const std::string_view codes = get_present_codes(field.presence());
  return std::find(codes.begin(), codes.end(), static_cast<char>(record[field.presence().offset()])) != codes.end();
}

// Returns the value of a numeric field that is not floating-point. It points into `value` or `buffer`.
Decimal read_number(const pb::SchemaField& field, std::string_view value, DigitBuffer& buffer);
// The same without the field's scale.
Decimal read_unscaled_number(const pb::SchemaField& field, std::string_view value, DigitBuffer& buffer);

// Returns the encoding of a field that is not numeric. That of the type `ebcdic` is ASCII.
const TextEncoding& get_field_encoding(const pb::Schema& schema, const pb::SchemaField& field);

// Continues a sentence that names a record, in which `field` has the invalid `value`. The result does not contain it.
std::string describe_invalid_field(const pb::Schema& schema, const pb::SchemaField& field, std::string_view value);

}  // namespace pipesort::record
