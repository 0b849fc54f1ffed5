#include "client/key_range.h"

#include <algorithm>

#include "record/key_values.h"
#include "record/schema/schema.h"
#include "storage/files/manifest_layout.h"
#include "util/error.h"
#include "util/hex.h"

namespace pipesort::client {

KeyRange::KeyRange(const pb::DatasetHeader& header, const KeyQuery& query)
    : dataset_name_(header.name()),
      fields_(record::convert_key_fields(header.key())),
      encoding_(&record::TextEncoding::get(header.schema().encoding())) {
  for (const pb::KeyField& key_field : header.key()) {
    const pb::SchemaField* field = record::find_named_field(header.schema(), key_field);
    scales_.push_back(field == nullptr || field->type() == pb::SchemaField::decimal ? 0 : field->scale());
  }
  if (!query.from_key.empty() || !query.to_key.empty()) {
    if (query != KeyQuery{.from_key = query.from_key, .to_key = query.to_key})
      throw InvalidInputError("--from-key and --to-key exclude --equals, --prefix, --from, --to and --hex");
    start_ = split_key(query.from_key);
    end_ = split_key(query.to_key);
  } else {
    if (query.prefix && !(query.from_values.empty() && query.to_values.empty()))
      throw InvalidInputError("--prefix excludes --from and --to");
    append_values(query.equal_values, query.is_hex, /*may_end_with_prefix=*/false, start_);
    if (query.prefix) {
      if (const record::KeyField& field = get_next_field(start_); !field.is_text())
        throw InvalidInputError("--prefix needs a text field, but key {} is numeric", record::format_key_field(field));
      append_values({*query.prefix}, query.is_hex, /*may_end_with_prefix=*/true, start_);
    }
    end_ = start_;
    append_values(query.from_values, query.is_hex, /*may_end_with_prefix=*/true, start_);
    append_values(query.to_values, query.is_hex, /*may_end_with_prefix=*/true, end_);
  }
  includes_end_ = query.to_key.empty() && query.to_values.empty();
  if (!includes_end_) validate_order(query.to_key.empty() ? "--to precedes --from" : "--to-key precedes --from-key");
}

const record::KeyField& KeyRange::get_next_field(const Bound& bound) const {
  if (fields_.empty()) throw InvalidInputError("dataset {} is not sorted, so it has no key ranges", dataset_name_);
  if (bound.size() == fields_.size()) {
    throw InvalidInputError("the lookup is longer than the key of dataset {}, which has field_count={}", dataset_name_,
                            fields_.size());
  }
  return fields_[bound.size()];
}

void KeyRange::append_values(const std::vector<std::string>& texts, bool is_hex, bool may_end_with_prefix,
                             Bound& bound) const {
  for (const std::string& text : texts) {
    const record::KeyField& field = get_next_field(bound);
    const bool may_be_prefix = may_end_with_prefix && &text == &texts.back();
    if (is_hex) {
      const std::optional<std::string> bytes = decode_hex(text);
      if (!bytes || (bytes->size() < field.length && !may_be_prefix)) {
        throw InvalidInputError("the value for key {} is not {} hex digits", record::format_key_field(field),
                                2 * field.length);
      }
      append_raw_value(*bytes, bound);
    } else if (field.is_text()) {
      std::string bytes = encoding_->encode(text);
      if (!may_be_prefix) bytes.append(subtract_saturating(field.length, bytes.size()), encoding_->get_blank());
      append_raw_value(std::move(bytes), bound);
    } else if (field.blanks_first && text.find_first_not_of(' ') == std::string::npos) {
      append_raw_value(std::string(field.length, ' '), bound);
    } else if (record::is_valid_number(field, text)) {
      const int scale = scales_[bound.size()];
      bound.push_back({.is_number = true,
                       .content = scale == 0 ? text : record::format_decimal(record::parse_decimal(text), scale)});
    } else {
      throw InvalidInputError("the value for key {} is not a number such as -12.50", record::format_key_field(field));
    }
  }
}

KeyRange::Bound KeyRange::split_key(std::string_view key) const {
  Bound bound;
  for (; !key.empty(); key.remove_prefix(bound.back().content.size()))
    append_raw_value(std::string(key.substr(0, get_next_field(bound).length)), bound);
  return bound;
}

void KeyRange::append_raw_value(std::string content, Bound& bound) const {
  const record::KeyField& field = get_next_field(bound);
  if (content.size() > field.length || (content.size() < field.length && !field.is_text())) {
    throw InvalidInputError("a value of size={} does not fit key {} of dataset {}", content.size(),
                            record::format_key_field(field), dataset_name_);
  }
  if (!record::is_valid_field_value(field, content))
    throw InvalidInputError("the value for key {} is not valid for its type", record::format_key_field(field));
  bound.push_back({.content = std::move(content)});
}

void KeyRange::validate_order(std::string_view description) const {
  int order = 0;
  for (std::size_t index = 0; order == 0 && index < std::min(start_.size(), end_.size()); ++index) {
    const record::KeyField& field = fields_[index];
    const std::string_view start = start_[index].content;
    const std::string_view end = end_[index].content;
    if (start_[index].is_number != end_[index].is_number) {
      // The other value is blank.
      order = start_[index].is_number ? 1 : -1;
    } else if (start_[index].is_number) {
      order = record::compare_numbers(field, start, end) * (field.descending ? -1 : 1);
    } else {
      order = record::compare_in_field_order(field, start.substr(0, end.size()), end.substr(0, start.size()));
      if (order == 0) order = static_cast<int>(start.size() - end.size());
    }
  }
  if (order < 0 || (order == 0 && start_.size() <= end_.size())) return;
  const bool is_descending = std::ranges::any_of(fields_, &record::KeyField::descending);
  throw InvalidInputError("the key range is empty: {} in the order of dataset {}{}", description, dataset_name_,
                          is_descending ? "; in a :desc key field, the higher value comes first" : "");
}

// `key` is concatenated. The result is like that of memcmp, in the dataset's order.
int KeyRange::compare_key(std::string_view key, const Bound& bound) const {
  for (std::size_t index = 0; index < bound.size(); key.remove_prefix(fields_[index++].length)) {
    const record::KeyField& field = fields_[index];
    const Value& value = bound[index];
    if (key.size() < field.length) throw CorruptionError("dataset {} has a key that is too short", dataset_name_);
    if (value.is_number && field.blanks_first && record::is_blank_value(key.substr(0, field.length))) return -1;
    const int order = value.is_number
                          ? record::compare_with_number(field.type, key.substr(0, field.length), value.content) *
                                (field.descending ? -1 : 1)
                          : record::compare_in_field_order(field, key.substr(0, value.content.size()), value.content);
    if (order != 0) return order;
  }
  return 0;
}

bool KeyRange::overlaps(const pb::Partition& partition) const {
  if (partition.first_key().empty() && storage::count_records(partition) == 0) return false;
  return precedes_end(partition.first_key()) && !precedes_start(partition.last_key());
}

}  // namespace pipesort::client
