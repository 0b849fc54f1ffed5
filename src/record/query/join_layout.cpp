#include "record/query/join_layout.h"

#include <algorithm>
#include <unordered_set>

#include "record/schema/field_values.h"
#include "record/schema/schema.h"
#include "record/sort_key.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

constexpr std::string_view kMatchedName = "matched";
constexpr std::array<std::string_view, 2> kSideNames = {"left", "right"};

std::string describe_sort_key(const pb::DatasetHeader& header) {
  std::vector<std::string> fields;
  for (const KeyField& field : convert_key_fields(header.key())) fields.push_back(format_key_field(field));
  return fmt::format("{} is sorted by {}", header.name(), fmt::join(fields, ","));
}

bool has_key_position(const pb::SchemaField& field, const KeyField& key_field) {
  return field.offset() == key_field.offset && field.length() == key_field.length &&
         get_key_field(field).type == key_field.type;
}

// Returns the field that names key field `index`, or else one with its bytes and type, or null.
const pb::SchemaField* find_key_schema_field(const pb::DatasetHeader& header, int index) {
  if (const pb::SchemaField* field = find_named_field(header.schema(), header.key(index))) return field;
  const auto& fields = header.schema().fields();
  const auto field =
      std::ranges::find_if(fields, [key_field = convert_key_field(header.key(index))](const auto& entry) {
        return has_key_position(entry, key_field);
      });
  return field == fields.end() ? nullptr : &*field;
}

// Returns why equal bytes in key field `index` of the two datasets need not be equal values, or an empty string.
std::string describe_key_difference(const pb::DatasetHeader& left, const pb::DatasetHeader& right, int index) {
  const pb::KeyField& left_key = left.key(index);
  const pb::KeyField& right_key = right.key(index);
  if (left_key.type() != right_key.type()) return "type";
  if (left_key.length() != right_key.length()) return "length";
  if (left_key.descending() != right_key.descending()) return "direction";
  const pb::SchemaField* left_field = find_key_schema_field(left, index);
  const pb::SchemaField* right_field = find_key_schema_field(right, index);
  if (left_field == nullptr || right_field == nullptr) return "";
  if (left_key.type() != pb::KeyField::decimal && left_field->scale() != right_field->scale()) return "scale";
  const bool is_text = left_field->type() == pb::SchemaField::text && right_field->type() == pb::SchemaField::text;
  return is_text && &get_field_encoding(left.schema(), *left_field) != &get_field_encoding(right.schema(), *right_field)
             ? "encoding"
             : "";
}

bool lies_inside(const pb::SchemaField& field, const KeyField& key_field) {
  return key_field.offset <= field.offset() && field.offset() + field.length() <= key_field.offset + key_field.length;
}

bool lies_inside_key(const pb::SchemaField& field, std::span<const KeyField> key) {
  return std::ranges::any_of(key, [&](const KeyField& key_field) { return lies_inside(field, key_field); });
}

// An unmatched right record copies its key into the left side, where that would mark `field` as present.
void require_presence_outside_key(const pb::DatasetHeader& header, const pb::SchemaField& field,
                                  std::span<const KeyField> key) {
  pb::SchemaField matched;
  matched.set_offset(field.presence().offset());
  matched.set_length(1);
  if (!lies_inside_key(matched, key)) return;
  throw InvalidInputError("the key of dataset {} includes matched_offset={} of its field {}; make it the right input",
                          header.name(), matched.offset(), field.name());
}

// Gives `key_field` a field if it has none. That is a column unless other columns show its bytes in every record.
void add_key_column(const KeyField& key_field, const std::string& name, bool is_side_missing,
                    std::vector<pb::SchemaField>& fields) {
  std::size_t shown_length = 0;
  for (const pb::SchemaField& field : fields) {
    if (field.overlay()) continue;
    const bool contains_key =
        field.offset() <= key_field.offset && key_field.offset + key_field.length <= field.offset() + field.length();
    if (lies_inside(field, key_field) || (contains_key && !is_side_missing)) shown_length += field.length();
  }
  const bool is_shown = shown_length >= key_field.length;
  const auto existing =
      std::ranges::find_if(fields, [&](const pb::SchemaField& field) { return has_key_position(field, key_field); });
  if (existing != fields.end()) return existing->set_overlay(existing->overlay() && is_shown);
  pb::SchemaField& field = fields.emplace_back();
  field.set_name(name);
  field.set_offset(key_field.offset);
  field.set_length(key_field.length);
  field.set_type(static_cast<pb::SchemaField::Type>(key_field.type));
  field.set_overlay(is_shown);
}

std::vector<std::byte> make_filler(const pb::Schema& schema) {
  std::vector filler(schema.record_size(), static_cast<std::byte>(TextEncoding::get(schema.encoding()).get_blank()));
  for (const pb::SchemaField& field : schema.fields()) {
    if (field.overlay()) continue;
    const bool is_binary = is_numeric(field) && !has_blank_value(field);
    const char value = is_binary ? '\0' : get_field_encoding(schema, field).get_blank();
    std::fill_n(&filler[field.offset()], field.length(), static_cast<std::byte>(value));
  }
  return filler;
}

// A name that is taken gets its side as a prefix. All others are kept.
void make_names_unique(std::array<std::vector<pb::SchemaField>, 2>& fields) {
  std::unordered_set<std::string> names = {std::string(kMatchedName)};
  std::vector<std::pair<int, pb::SchemaField*>> renamed_fields;
  for (const int side : kJoinSides) {
    for (pb::SchemaField& field : fields[side]) {
      if (!names.insert(normalize_field_name(field.name())).second) renamed_fields.emplace_back(side, &field);
    }
  }
  for (const auto& [side, field] : renamed_fields) {
    const std::string name = fmt::format("{}_{}", kSideNames[side], field->name());
    field->set_name(name);
    for (int number = 2; !names.insert(normalize_field_name(field->name())).second; ++number)
      field->set_name(fmt::format("{}_{}", name, number));
  }
}

}  // namespace

JoinLayout::JoinLayout(const pb::DatasetHeader& left, const pb::DatasetHeader& right, const pb::JoinOptions& options)
    : type_(options.type()) {
  if (!pb::JoinOptions::Type_IsValid(type_))
    throw InvalidInputError("join type={} is unknown", static_cast<int>(type_));
  const std::size_t joined_size = std::size_t{left.record_size()} + right.record_size() + 1;
  if (joined_size > kMaxRecordSize) {
    throw InvalidInputError("the joined records would have record_size={}, but the limit is {}", joined_size,
                            kMaxRecordSize);
  }
  schema_.set_record_size(joined_size);
  const Headers headers = {&left, &right};
  for (const int side : kJoinSides) {
    sides_[side].record_size = headers[side]->record_size();
    sides_[side].filler = make_filler(record::get_schema(*headers[side]));
  }
  resolve_key(headers, options.key_prefix());
  build_schema(headers);
  const TextEncoding& encoding = TextEncoding::get(schema_.encoding());
  pair_code_ = static_cast<std::byte>(encoding.encode("B").front());
  sides_[kLeft].unmatched_code = static_cast<std::byte>(encoding.encode("L").front());
  sides_[kRight].unmatched_code = static_cast<std::byte>(encoding.encode("R").front());
}

bool JoinLayout::keeps_unmatched(int side) const {
  if (type_ == pb::JoinOptions::full) return true;
  return side == kLeft ? type_ == pb::JoinOptions::left || type_ == pb::JoinOptions::left_only
                       : type_ == pb::JoinOptions::right || type_ == pb::JoinOptions::right_only;
}

void JoinLayout::resolve_key(const Headers& headers, std::size_t key_prefix) {
  for (const pb::DatasetHeader* header : headers) {
    if (header->key().empty())
      throw InvalidInputError("dataset {} is not sorted; sort it by the key of the join first", header->name());
    if (std::cmp_less(header->key_size(), key_prefix))
      throw InvalidInputError("--key-prefix {} is too large: {}", key_prefix, describe_sort_key(*header));
  }
  const auto& [left, right] = headers;
  const std::string keys = fmt::format("{}, and {}", describe_sort_key(*left), describe_sort_key(*right));
  const int count = key_prefix > 0 ? static_cast<int>(key_prefix) : std::min(left->key_size(), right->key_size());
  for (int index = 0; index < count; ++index) {
    if (const std::string difference = describe_key_difference(*left, *right, index); !difference.empty())
      throw InvalidInputError("the keys are not alike: field {} differs in its {}; {}", index + 1, difference, keys);
    const bool allows_blanks = left->key(index).blanks_first() || right->key(index).blanks_first();
    for (const int side : kJoinSides)
      sides_[side].key.emplace_back(convert_key_field(headers[side]->key(index))).blanks_first = allows_blanks;
    (*key_.Add() = left->key(index)).set_blanks_first(allows_blanks);
  }
  if (key_prefix == 0 && left->key_size() != right->key_size()) {
    throw InvalidInputError("the keys are not alike: {}; --key-prefix {} joins by the fields that both have", keys,
                            count);
  }
  concatenated_fields_ = concatenate_key_fields(sides_[kLeft].key);
}

std::vector<pb::SchemaField> JoinLayout::list_fields(int side, const pb::DatasetHeader& header) const {
  std::vector<pb::SchemaField> fields(header.schema().fields().begin(), header.schema().fields().end());
  const std::vector<KeyField>& key = sides_[side].key;
  const bool may_be_missing = keeps_unmatched(1 - side);
  for (std::size_t index = 0; side == kLeft && index < key.size(); ++index) {
    std::string name = key.size() == 1 ? "key" : fmt::format("key_{}", index + 1);
    add_key_column(key[index], name, may_be_missing, fields);
  }
  if (header.schema().fields().empty()) {
    pb::SchemaField& record = fields.emplace_back();
    record.set_name(std::string(kSideNames[side]));
    record.set_length(header.record_size());
  }
  const std::size_t offset = side == kLeft ? 0 : sides_[kLeft].record_size;
  const bool has_other_encoding =
      &TextEncoding::get(header.schema().encoding()) != &TextEncoding::get(schema_.encoding());
  for (pb::SchemaField& field : fields) {
    if (has_other_encoding && has_blank_value(field) && !field.has_encoding())
      field.set_encoding(header.schema().encoding());
    if (may_be_missing && side == kLeft && field.has_presence()) require_presence_outside_key(header, field, key);
    if (may_be_missing && side == kLeft && lies_inside_key(field, key)) {
      field.clear_presence();
    } else if (field.has_presence()) {
      // The filler of this side makes the field absent too.
      field.mutable_presence()->set_offset(offset + field.presence().offset());
    } else if (may_be_missing) {
      field.mutable_presence()->set_offset(schema_.record_size() - 1);
      field.mutable_presence()->set_is_right(side == kRight);
    }
    field.set_offset(offset + field.offset());
  }
  return fields;
}

void JoinLayout::build_schema(const Headers& headers) {
  schema_.set_encoding(headers[headers[kLeft]->schema().fields().empty() ? kRight : kLeft]->schema().encoding());
  std::array fields = {list_fields(kLeft, *headers[kLeft]), list_fields(kRight, *headers[kRight])};
  // As with USING in SQL, a key field that both sides have under one name is one column.
  for (int index = 0; index < key_.size(); ++index) {
    const pb::SchemaField* left = find_key_schema_field(*headers[kLeft], index);
    const pb::SchemaField* right = find_key_schema_field(*headers[kRight], index);
    if (left == nullptr || right == nullptr ||
        normalize_field_name(left->name()) != normalize_field_name(right->name()))
      continue;
    std::ranges::find(fields[kRight], right->name(), &pb::SchemaField::name)->set_overlay(true);
  }
  make_names_unique(fields);
  for (const int side : kJoinSides) schema_.mutable_fields()->Add(fields[side].begin(), fields[side].end());
  pb::SchemaField& matched = *schema_.add_fields();
  matched.set_name(std::string(kMatchedName));
  matched.set_offset(schema_.record_size() - 1);
  matched.set_length(1);
  matched.set_type(pb::SchemaField::text);
  for (pb::KeyField& field : key_) {
    if (find_named_field(schema_, field) == nullptr) field.clear_name();
  }
  try {
    validate_schema(schema_);
  } catch (const InvalidInputError& error) {
    throw InvalidInputError("the fields of both sides do not form a schema: {}", error.what());
  }
}

pb::JoinOptions::Type parse_join_type(std::string name) {
  pb::JoinOptions::Type type = pb::JoinOptions::inner;
  std::ranges::replace(name, '-', '_');
  if (pb::JoinOptions::Type_Parse(name, &type)) return type;
  throw InvalidInputError("expected inner, left, right, full, left-only or right-only");
}

}  // namespace pipesort::record
