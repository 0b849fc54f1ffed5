#include "record/schema/schema.h"

#include <algorithm>
#include <charconv>
#include <functional>
#include <set>
#include <unordered_set>

#include "record/key_values.h"
#include "record/schema/text_encoding.h"
#include "record/sort_key.h"
#include "util/error.h"
#include "util/utf8.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kMaxListedNameCount = 20;

std::optional<std::uint32_t> parse_position_number(std::string_view text) {
  std::uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

void validate_field_name(const std::string& name) {
  if (name.size() > kMaxFieldNameSize) {
    throw InvalidInputError("a field name has size={}, expected at most {}", name.size(), kMaxFieldNameSize);
  }
  const bool has_letter = std::ranges::any_of(
      name, [](unsigned char character) { return character >= 0x80 || character == '_' || std::isalpha(character); });
  if (has_letter && name.find_first_of(":,\"\t\n") == std::string::npos && !name.starts_with(' ') &&
      !name.ends_with(' ') && TextEncoding::get("").is_valid(name) && escape_control_characters(name) == name) {
    return;
  }
  throw InvalidInputError(
      "field name {:?} is invalid: it needs a letter, and must have no colon, comma, double quote, control character "
      "or outer blank",
      replace_invalid_utf8(name));
}

void validate_scale(const pb::SchemaField& field) {
  const KeyType type = get_key_field(field).type;
  if (field.scale() != 0 && (!is_numeric(field) || is_float(type))) {
    throw InvalidInputError("field {} has scale={}, but its type {} has no implied decimal point", field.name(),
                            field.scale(), get_field_type_name(field.type()));
  }
  const int min_scale = type == pb::KeyField::decimal ? 0 : -kMaxScale;
  if (field.scale() < min_scale || field.scale() > kMaxScale) {
    throw InvalidInputError("field {} has scale={}, expected a value in [{}, {}]", field.name(), field.scale(),
                            min_scale, kMaxScale);
  }
}

std::string describe_presence(const pb::SchemaField::Presence& presence) {
  if (presence.is_own()) return fmt::format(" with present_offset={}", presence.offset());
  return fmt::format(" of the {} side with matched_offset={}", presence.is_right() ? "right" : "left",
                     presence.offset());
}

std::string describe_field(const pb::SchemaField& field) {
  return fmt::format("{} at {}:{}:{}{}{}{}{}{}", field.name(), field.offset(), field.length(),
                     get_field_type_name(field.type()), field.hex() ? " of hex digits" : "",
                     field.scale() == 0 ? "" : fmt::format(" with scale={}", field.scale()),
                     field.overlay() ? " as an overlay" : "",
                     field.has_encoding() ? fmt::format(" with encoding {:?}", field.encoding()) : "",
                     field.has_presence() ? describe_presence(field.presence()) : "");
}

// Returns an empty string if there is none.
std::string describe_schema_difference(const pb::Schema& left, const pb::Schema& right) {
  if (&TextEncoding::get(left.encoding()) != &TextEncoding::get(right.encoding())) {
    return fmt::format("encoding {:?} against {:?}", left.encoding(), right.encoding());
  }
  for (int index = 0; index < std::max(left.fields_size(), right.fields_size()); ++index) {
    const auto describe = [index](const pb::Schema& schema) {
      return index < schema.fields_size() ? "field " + describe_field(schema.fields(index)) : "no further field";
    };
    if (normalize_field_name(describe(left)) != normalize_field_name(describe(right)))
      return fmt::format("{} against {}", describe(left), describe(right));
  }
  return "";
}

const pb::SchemaField* find_field(const pb::Schema& schema, std::string_view name) {
  const std::string normalized_name = normalize_field_name(name);
  const auto field = std::ranges::find_if(schema.fields(), [&](const pb::SchemaField& candidate) {
    return candidate.name().size() == name.size() && normalize_field_name(candidate.name()) == normalized_name;
  });
  return field == schema.fields().end() ? nullptr : &*field;
}

const pb::SchemaField& get_field(const pb::Schema& schema, std::string_view name) {
  if (const pb::SchemaField* field = find_field(schema, name)) return *field;
  name = name.substr(0, kMaxFieldNameSize);
  if (schema.fields().empty()) {
    throw InvalidInputError(
        "unknown field {:?}: the records have no schema; pass --schema, or use OFFSET:LENGTH[:TYPE]", name);
  }
  std::vector<std::string_view> names;
  for (const pb::SchemaField& field : schema.fields()) names.push_back(field.name());
  // A name from a copybook may have got a qualifier or a subscript.
  std::stable_partition(names.begin(), names.end(), [part = normalize_field_name(name)](std::string_view candidate) {
    return normalize_field_name(candidate).find(part) != std::string::npos;
  });
  throw InvalidInputError("unknown field {:?}; the schema has {}{}", name,
                          fmt::join(std::span(names).first(std::min(names.size(), kMaxListedNameCount)), ", "),
                          names.size() > kMaxListedNameCount ? ", ..." : "");
}

// Readers of CSV and Parquet write the presence byte of a nullable field, which must not change another field.
void require_separate_presence_bytes(const pb::Schema& schema) {
  std::set<std::uint32_t> offsets;
  for (const pb::SchemaField& field : schema.fields()) {
    if (field.presence().is_own() && !field.overlay() && !offsets.insert(field.presence().offset()).second)
      throw InvalidInputError("field {} has the present_offset={} of another", field.name(), field.presence().offset());
  }
  for (const pb::SchemaField& field : schema.fields()) {
    const auto offset = offsets.lower_bound(field.offset());
    if (field.overlay() || offset == offsets.end() || *offset >= field.offset() + field.length()) continue;
    if (field.length() > 1 || is_numeric(field))
      throw InvalidInputError("present_offset={} lies in field {}; expected a byte of its own", *offset, field.name());
  }
}

bool has_same_position(const pb::SchemaField& field, const pb::KeyField& key_field) {
  return field.offset() == key_field.offset() && field.length() == key_field.length() &&
         get_key_field(field).type == key_field.type();
}

}  // namespace

std::string get_field_type_name(pb::SchemaField::Type type) {
  std::string name = pb::SchemaField::Type_Name(type);
  std::ranges::replace(name, '_', '-');
  return name;
}

pb::SchemaField::Type parse_field_type(std::string_view name) {
  std::vector<std::string> names;
  const google::protobuf::EnumDescriptor& types = *pb::SchemaField::Type_descriptor();
  for (int index = 0; index < types.value_count(); ++index) {
    const auto type = static_cast<pb::SchemaField::Type>(types.value(index)->number());
    if (names.emplace_back(get_field_type_name(type)) == name) return type;
  }
  throw InvalidInputError("expected one of the types {}", fmt::join(names, ", "));
}

KeyField get_key_field(const pb::SchemaField& field) {
  KeyField key_field{.offset = field.offset(), .length = field.length(), .type = static_cast<KeyType>(field.type())};
  if (field.type() == pb::SchemaField::text) key_field.type = pb::KeyField::bytes;
  if (field.type() == pb::SchemaField::zoned_leading) key_field.type = pb::KeyField::zoned;
  return key_field;
}

std::string normalize_field_name(std::string_view name) {
  std::string result(name);
  for (char& character : result)
    character = character == '-' ? '_' : static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
  return result;
}

bool is_field_name(std::string_view text) {
  return text.find_first_of(":,") == std::string_view::npos &&
         text.find_first_not_of("0123456789-+. ") != std::string_view::npos;
}

void validate_schema_field(const pb::SchemaField& field, std::size_t record_size) {
  validate_field_name(field.name());
  validate_field(fmt::format("field {}", field.name()), get_key_field(field), record_size);
  validate_scale(field);
  if (field.has_encoding()) TextEncoding::get(field.encoding());
  if (field.hex() && field.type() != pb::SchemaField::text) {
    throw InvalidInputError("field {} has hex=true, which needs the type text instead of {}", field.name(),
                            get_field_type_name(field.type()));
  }
  if (field.presence().offset() >= record_size) {
    throw InvalidInputError("field {} has {}_offset={}, but record_size={}", field.name(),
                            field.presence().is_own() ? "present" : "matched", field.presence().offset(), record_size);
  }
}

void validate_schema(const pb::Schema& schema) {
  validate_record_size(schema.record_size());
  if (schema.fields().empty() || schema.fields_size() > kMaxSchemaFieldCount) {
    throw InvalidInputError("the schema has field_count={}, expected 1 to {}", schema.fields_size(),
                            kMaxSchemaFieldCount);
  }
  if (const std::size_t size = schema.ByteSizeLong(); size > kMaxSchemaBytes) {
    throw InvalidInputError("the schema takes {} bytes, expected at most {}", size, kMaxSchemaBytes);
  }
  require_separate_presence_bytes(schema);
  const TextEncoding& schema_encoding = TextEncoding::get(schema.encoding());
  std::unordered_set<std::string> names;
  std::uint64_t column_bytes = 0;
  for (const pb::SchemaField& field : schema.fields()) {
    validate_schema_field(field, schema.record_size());
    if (!names.insert(normalize_field_name(field.name())).second) {
      throw InvalidInputError("the schema has two fields named {}; case does not matter, and - equals _", field.name());
    }
    const TextEncoding& encoding = field.has_encoding() ? TextEncoding::get(field.encoding()) : schema_encoding;
    if (encoding.is_ebcdic() && (field.type() == pb::SchemaField::ebcdic || field.type() == pb::SchemaField::decimal)) {
      throw InvalidInputError("field {} has the type {}, which is for ASCII; with encoding {}, use text or zoned",
                              field.name(), get_field_type_name(field.type()), encoding.get_name());
    }
    column_bytes += field.overlay() ? 0 : field.length();
  }
  if (column_bytes == 0 || column_bytes > kMaxRecordSize) {
    throw InvalidInputError("the fields that are not overlays have total length={}, expected 1 to {}", column_bytes,
                            kMaxRecordSize);
  }
}

void validate_schema(const pb::Schema& schema, std::uint32_t record_size) {
  if (schema.record_size() != record_size) {
    throw InvalidInputError("the schema has record_size={}, but the records have record_size={}", schema.record_size(),
                            record_size);
  }
  validate_schema(schema);
}

pb::Schema get_schema(const pb::DatasetHeader& header) {
  pb::Schema schema = header.schema();
  schema.set_record_size(header.record_size());
  return schema;
}

void SchemaChoice::add_input(const pb::DatasetHeader& header) {
  if (!header.has_schema()) return;
  if (!schema_) {
    schema_ = header.schema();
    source_name_ = header.name();
  } else if (const std::string difference = describe_schema_difference(*schema_, header.schema());
             !difference.empty()) {
    throw InvalidInputError("inputs {} and {} have conflicting schemas: {}; choose one with --schema", source_name_,
                            header.name(), difference);
  }
}

pb::SchemaField parse_field_position(std::string_view text) {
  const std::size_t type_offset = std::ranges::count(text, ':') == 2 ? text.rfind(':') : text.size();
  const std::string_view range = text.substr(0, type_offset);
  const std::size_t separator = range.find(':');
  const auto offset = parse_position_number(range.substr(0, separator));
  const auto length = parse_position_number(range.substr(separator + 1));
  if (separator == std::string_view::npos || !offset || !length || *length == 0) {
    throw InvalidInputError("expected a name, or OFFSET:LENGTH[:TYPE] with a LENGTH of at least 1, such as 0:10");
  }
  pb::SchemaField field;
  field.set_offset(*offset);
  field.set_length(*length);
  if (type_offset < text.size()) field.set_type(parse_field_type(text.substr(type_offset + 1)));
  return field;
}

pb::SchemaField resolve_field(const pb::Schema& schema, std::string_view text) {
  if (is_field_name(text)) return get_field(schema, text);
  try {
    pb::SchemaField field = parse_field_position(text);
    field.set_name(std::string(text));
    std::ranges::replace(*field.mutable_name(), ':', '_');
    validate_field("the field", get_key_field(field), schema.record_size());
    return field;
  } catch (const InvalidInputError& error) {
    throw InvalidInputError("field {:?}: {}", text.substr(0, kMaxFieldNameSize), error.what());
  }
}

const pb::SchemaField* find_byte_field(const pb::Schema& schema, std::uint32_t offset) {
  const auto field = std::ranges::find_if(schema.fields(), [&](const pb::SchemaField& candidate) {
    return candidate.offset() == offset && candidate.length() == 1;
  });
  return field == schema.fields().end() ? nullptr : &*field;
}

std::vector<pb::SchemaField> resolve_kept_fields(const pb::Schema& schema,
                                                 const google::protobuf::RepeatedPtrField<std::string>& names) {
  std::vector<pb::SchemaField> fields;
  std::set<std::uint32_t> offsets;
  for (const std::string& name : names) {
    pb::SchemaField& field = fields.emplace_back(resolve_field(schema, name));
    field.set_overlay(false);
    if (field.has_presence() && !has_blank_value(field)) offsets.insert(field.presence().offset());
  }
  for (const std::uint32_t offset : offsets) {
    const auto contains_byte = [&](const pb::SchemaField& field) { return offset - field.offset() < field.length(); };
    if (std::ranges::any_of(fields, contains_byte)) continue;
    const pb::SchemaField* const named_field = find_byte_field(schema, offset);
    fields.push_back(named_field != nullptr ? *named_field : resolve_field(schema, fmt::format("{}:1:bytes", offset)));
    fields.back().set_overlay(true);
  }
  return fields;
}

KeyFieldMessages resolve_key_names(const pb::Schema& schema, KeyFieldMessages key) {
  if (std::cmp_greater(key.size(), kMaxKeyFieldCount)) {
    throw InvalidInputError("key field_count={} is not in [1, {}]", key.size(), kMaxKeyFieldCount);
  }
  for (pb::KeyField& key_field : key) {
    if (!key_field.has_name()) continue;
    const pb::SchemaField& field = get_field(schema, key_field.name());
    const bool has_position = key_field.offset() != 0 || key_field.length() != 0 || key_field.type() != 0;
    if (has_position && !has_same_position(field, key_field)) {
      throw InvalidInputError("key {} differs from field {}; give only the name",
                              format_key_field(convert_key_field(key_field)), describe_field(field));
    }
    if (field.type() == pb::SchemaField::zoned_leading) {
      throw InvalidInputError("field {} cannot be a key, because its sign is overpunched on the first digit",
                              field.name());
    }
    key_field.set_name(field.name());
    key_field.set_offset(field.offset());
    key_field.set_length(field.length());
    key_field.set_type(get_key_field(field).type);
  }
  return key;
}

const pb::SchemaField* find_named_field(const pb::Schema& schema, const pb::KeyField& key_field) {
  const pb::SchemaField* field = key_field.has_name() ? find_field(schema, key_field.name()) : nullptr;
  return field != nullptr && has_same_position(*field, key_field) ? field : nullptr;
}

std::vector<pb::SchemaField> list_ambiguous_key_fields(const pb::Schema& schema, const KeyFieldMessages& key) {
  std::vector<pb::SchemaField> fields;
  for (const pb::SchemaField& field : schema.fields()) {
    if (!field.has_presence() || !is_numeric(field) || has_blank_value(field)) continue;
    const auto has_presence_byte = [&](const pb::KeyField& key_field) {
      return field.presence().offset() - key_field.offset() < key_field.length();
    };
    const auto position = std::ranges::find_if(key, std::bind_front(has_same_position, std::cref(field)));
    if (position != key.end() && std::none_of(key.begin(), position, has_presence_byte)) fields.push_back(field);
  }
  return fields;
}

std::vector<SortField> list_sort_fields(const pb::Schema& schema, std::span<const KeyField> key) {
  std::vector<SortField> sort_fields;
  for (const KeyField& key_field : key) {
    const KeyField ascending{.offset = key_field.offset, .length = key_field.length, .type = key_field.type};
    const auto field = std::ranges::find_if(schema.fields(), [&](const pb::SchemaField& candidate) {
      return !candidate.overlay() && candidate.type() != pb::SchemaField::zoned_leading &&
             get_key_field(candidate) == ascending;
    });
    if (field == schema.fields().end()) break;
    sort_fields.push_back({field->name(), key_field.descending});
  }
  return sort_fields;
}

}  // namespace pipesort::record
