#include "record/schema/schema_file.h"

#include <algorithm>
#include <unordered_set>

#include "record/key_values.h"
#include "record/schema/copybook.h"
#include "record/schema/copybook_source.h"
#include "record/schema/schema.h"
#include "record/sort_key.h"
#include "util/config.h"
#include "util/error.h"
#include "util/utf16.h"

namespace pipesort::record {
namespace {

constexpr std::uint32_t kMaxTerminatorSize = 2;

// TOML has a table header or an assignment at the start of some line, which no line of a copybook has.
bool is_toml(std::string_view text) {
  for (std::size_t offset = 0; offset < text.size(); offset = std::min(text.find('\n', offset), text.size()) + 1) {
    offset = std::min(text.find_first_not_of(" \t\r\n", offset), text.size());
    const std::string_view line = text.substr(offset);
    if (line.starts_with("[[") || line.starts_with("record_size") || line.starts_with("fields")) return true;
  }
  return false;
}

// Calls `parse`, and adds the file, the line and the value of `key` to its error.
template <typename Parse>
auto parse_value(const ConfigTable& table, std::string_view key, Parse parse) {
  try {
    return parse();
  } catch (const InvalidInputError& error) {
    table.reject_value(key, error.what());
  }
}

pb::SchemaField parse_toml_field(const ConfigTable& table, std::size_t record_size) {
  pb::SchemaField field;
  field.set_name(table.get_string("name"));
  field.set_offset(table.get_integer("offset", 0, kMaxRecordSize - 1));
  field.set_length(table.get_integer("length", 1, kMaxRecordSize));
  const std::string type = table.get_string("type", "text");
  field.set_type(parse_value(table, "type", [&] { return parse_field_type(type); }));
  field.set_scale(static_cast<int>(table.get_integer("scale", -kMaxScale, kMaxScale, 0)));
  field.set_overlay(table.get_bool("overlay", false));
  field.set_hex(table.get_bool("hex", false));
  if (table.contains("encoding")) {
    const std::string encoding = table.get_string("encoding");
    field.set_encoding(parse_value(table, "encoding", [&] { return TextEncoding::get(encoding).get_name(); }));
  }
  if (table.contains("side")) {
    const std::string side = table.get_string("side");
    if (side != "left" && side != "right") table.reject_value("side", "expected left or right");
    field.mutable_presence()->set_is_right(side == "right");
    field.mutable_presence()->set_offset(table.get_integer("matched_offset", 0, kMaxRecordSize - 1));
  } else if (table.contains("present_offset")) {
    field.mutable_presence()->set_is_own(true);
    field.mutable_presence()->set_offset(table.get_integer("present_offset", 0, kMaxRecordSize - 1));
  }
  table.reject_unknown_keys();
  parse_value(table, "name", [&] { validate_schema_field(field, record_size); });
  return field;
}

pb::Schema parse_toml_schema(std::string_view text, const SchemaFileOptions& options) {
  const ConfigTable root = ConfigTable::parse(options.path, text);
  pb::Schema schema;
  schema.set_record_size(root.get_integer("record_size", 1, kMaxRecordSize,
                                          options.record_size > 0 ? std::optional(options.record_size) : std::nullopt));
  if (options.record_size > 0 && options.record_size != schema.record_size()) {
    root.reject_value("record_size", fmt::format("the records have record_size={}", options.record_size));
  }
  const std::string encoding = root.get_string("encoding", "");
  schema.set_encoding(parse_value(root, "encoding", [&] { return TextEncoding::get(encoding).get_name(); }));
  std::unordered_set<std::string> names;
  for (const ConfigTable& table : root.get_tables("fields")) {
    *schema.add_fields() = parse_toml_field(table, schema.record_size());
    if (!names.insert(normalize_field_name(schema.fields().rbegin()->name())).second)
      table.reject_value("name", "an earlier field has this name; case does not matter, and - equals _");
  }
  root.reject_unknown_keys();
  return schema;
}

pb::Schema parse_copybook_schema(std::string_view text, const SchemaFileOptions& options) {
  pb::Schema schema = parse_copybook(options.path, text, TextEncoding::get(options.encoding.value_or("")));
  if (options.record_size == 0) return schema;
  if (options.record_size < schema.record_size() || options.record_size > schema.record_size() + kMaxTerminatorSize) {
    throw InvalidInputError(
        "{}: the copybook describes {} bytes, but the records have record_size={}; only a line terminator may follow",
        options.path, schema.record_size(), options.record_size);
  }
  schema.set_record_size(options.record_size);
  return schema;
}

}  // namespace

pb::Schema parse_schema_file(std::string_view contents, const SchemaFileOptions& options) {
  if (contents.size() > kMaxSchemaFileBytes) {
    throw InvalidInputError("{}: the file exceeds max_size={} bytes", options.path, kMaxSchemaFileBytes);
  }
  std::string text = decode_ebcdic_source(convert_marked_utf16(options.path, contents));
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  if (text.find('\n') == std::string::npos) std::ranges::replace(text, '\r', '\n');
  pb::Schema schema = options.path.ends_with(".toml") || is_toml(text) ? parse_toml_schema(text, options)
                                                                       : parse_copybook_schema(text, options);
  if (options.encoding) schema.set_encoding(TextEncoding::get(*options.encoding).get_name());
  try {
    validate_schema(schema);
  } catch (const InvalidInputError& error) {
    throw InvalidInputError("{}: {}", options.path, error.what());
  }
  return schema;
}

std::string format_schema(const pb::Schema& schema) {
  std::string text = fmt::format("record_size = {}\n", schema.record_size());
  if (!schema.encoding().empty()) text += fmt::format("encoding = {}\n", quote_toml(schema.encoding()));
  for (const pb::SchemaField& field : schema.fields()) {
    text += fmt::format("\n[[fields]]\nname = {}\noffset = {}\nlength = {}\ntype = \"{}\"\n", quote_toml(field.name()),
                        field.offset(), field.length(), get_field_type_name(field.type()));
    if (field.scale() != 0) text += fmt::format("scale = {}\n", field.scale());
    if (field.overlay()) text += "overlay = true\n";
    if (field.hex()) text += "hex = true\n";
    if (field.has_encoding())
      text += fmt::format("encoding = {}\n", quote_toml(field.encoding().empty() ? "utf-8" : field.encoding()));
    if (field.presence().is_own()) {
      text += fmt::format("present_offset = {}\n", field.presence().offset());
    } else if (field.has_presence()) {
      text += fmt::format("side = \"{}\"\nmatched_offset = {}\n", field.presence().is_right() ? "right" : "left",
                          field.presence().offset());
    }
  }
  return text;
}

}  // namespace pipesort::record
