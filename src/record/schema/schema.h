#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "proto/schema.pb.h"
#include "record/key_field.h"
#include "util/numeric.h"

// The names and types of a record's fields; see docs/schemas.md. A schema without fields stands for none. Functions
// that check something throw InvalidInputError.
namespace pipesort::record {

inline constexpr int kMaxSchemaFieldCount = 10'000;
inline constexpr std::size_t kMaxFieldNameSize = 255;
// Of the serialized message, which is part of catalog entries.
inline constexpr std::size_t kMaxSchemaBytes = 512 * kKiB;

// Type names are those of the command line, such as int-le.
std::string get_field_type_name(pb::SchemaField::Type type);
pb::SchemaField::Type parse_field_type(std::string_view name);

// Returns the key field that reads the bytes of `field`.
KeyField get_key_field(const pb::SchemaField& field);

inline bool is_numeric(const pb::SchemaField& field) {
  return field.type() != pb::SchemaField::bytes && field.type() != pb::SchemaField::ebcdic &&
         field.type() != pb::SchemaField::text;
}

// Returns whether blanks in `field` stand for no value, as opposed to being one.
inline bool has_blank_value(const pb::SchemaField& field) { return field.type() >= pb::SchemaField::packed; }

// Two names denote the same field if their results are equal: case does not matter, and - equals _.
std::string normalize_field_name(std::string_view name);

// Returns whether `text` has the form of a name, and not that of OFFSET:LENGTH[:TYPE].
bool is_field_name(std::string_view text);

void validate_schema_field(const pb::SchemaField& field, std::size_t record_size);
void validate_schema(const pb::Schema& schema);

// Also checks that it describes records of `record_size`.
void validate_schema(const pb::Schema& schema, std::uint32_t record_size);

// Returns the schema of a dataset, which has its record size even if it has no fields.
pb::Schema get_schema(const pb::DatasetHeader& header);

// Finds the schema of several datasets that are read together. Those without one do not count.
class SchemaChoice {
 public:
  // Throws if the schema differs from that of an earlier input, and names the first difference.
  void add_input(const pb::DatasetHeader& header);
  const std::optional<pb::Schema>& get_schema() const { return schema_; }

 private:
  std::optional<pb::Schema> schema_;
  std::string source_name_;
};

// Parses OFFSET:LENGTH[:TYPE], without checking it against a record. The result has no name.
pb::SchemaField parse_field_position(std::string_view text);

// Resolves a name or OFFSET:LENGTH[:TYPE]. The name of the latter is that text, with _ for each colon.
pb::SchemaField resolve_field(const pb::Schema& schema, std::string_view text);

// Returns a field that is the one byte at `offset`, or null.
const pb::SchemaField* find_byte_field(const pb::Schema& schema, std::uint32_t offset);

// Resolves the fields of --fields, none of which is an overlay then. If only a byte that they lack shows whether one of
// them is present, that byte follows as an overlay.
std::vector<pb::SchemaField> resolve_kept_fields(const pb::Schema& schema,
                                                 const google::protobuf::RepeatedPtrField<std::string>& names);

// Gives each field of `key` that has a name the offset, length, type and spelling of that field of `schema`.
KeyFieldMessages resolve_key_names(const pb::Schema& schema, KeyFieldMessages key);

// Returns the field of `schema` that the resolved `key_field` names, or null if it has none with these bytes and type.
const pb::SchemaField* find_named_field(const pb::Schema& schema, const pb::KeyField& key_field);

// Returns the binary numbers in the resolved `key` that can be absent, and whose presence byte does not precede them.
// Their absent values would equal zero in the key, or in the prefix of it that a lookup or a join compares.
std::vector<pb::SchemaField> list_ambiguous_key_fields(const pb::Schema& schema, const KeyFieldMessages& key);

struct SortField {
  std::string name;
  bool descending = false;
};

// Returns the fields of `schema` that have the bytes and the types of the first fields of `key`, as far as it has such.
std::vector<SortField> list_sort_fields(const pb::Schema& schema, std::span<const KeyField> key);

}  // namespace pipesort::record
