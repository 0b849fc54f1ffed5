#pragma once

#include <string>
#include <vector>

#include "proto/schema.pb.h"
#include "record/key_field.h"
#include "record/schema/text_encoding.h"

namespace pipesort::record {

// What a user has written for one key field.
struct KeyValue {
  // A number in text, without the field's scale. Otherwise raw bytes, which for a text field may be a prefix.
  bool is_number = false;
  std::string content;
};

// Parses the values of lookups and of files of keys; see docs/keys.md. Its errors are InvalidInputError, and have no
// values. Immutable.
class KeyValueParser {
 public:
  // The names in `key` must be resolved.
  KeyValueParser(const pb::Schema& schema, const KeyFieldMessages& key);

  const std::vector<KeyField>& get_fields() const { return fields_; }

  // Parses text, a number, or with `is_hex` the hex digits of the raw field.
  KeyValue parse(std::size_t field_index, const std::string& text, bool is_hex, bool may_be_prefix) const;
  KeyValue parse_raw(std::size_t field_index, std::string bytes) const;

 private:
  std::vector<KeyField> fields_;
  std::vector<const TextEncoding*> encodings_;
  // For each key field: that of the schema's field that it names, or zero.
  std::vector<int> scales_;
};

}  // namespace pipesort::record
