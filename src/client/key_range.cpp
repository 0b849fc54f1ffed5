#include "client/key_range.h"

#include <algorithm>

#include "record/key_values.h"
#include "storage/files/manifest_layout.h"
#include "util/error.h"

namespace pipesort::client {

KeyRange::KeyRange(const pb::DatasetHeader& header, const KeyQuery& query)
    : dataset_name_(header.name()), parser_(header.schema(), header.key()) {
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
      if (const record::KeyField& field = get_fields()[get_next_index(start_)]; !field.is_text())
        throw InvalidInputError("--prefix needs a text field, but key {} is numeric", record::format_key_field(field));
      append_values({*query.prefix}, query.is_hex, /*may_end_with_prefix=*/true, start_);
    }
    end_ = start_;
    append_values(query.from_values, query.is_hex, /*may_end_with_prefix=*/true, start_);
    append_values(query.to_values, query.is_hex, /*may_end_with_prefix=*/true, end_);
  }
  includes_end_ = query.to_key.empty() && query.to_values.empty();
  if (!includes_end_) validate_order(query.to_key.empty() ? "--to precedes --from" : "--to-key precedes --from-key");
  if (!query.is_hex) add_open_paddings(query.equal_values);
}

void KeyRange::add_open_paddings(const std::vector<std::string>& equal_values) {
  for (std::size_t index = 0; index < equal_values.size(); ++index) {
    if (!get_fields()[index].is_text()) continue;
    std::string& start = start_[index].content;
    // Zero for a value of only blanks.
    const std::size_t offset = start.find_last_not_of(get_blank(index)) + 1;
    const std::size_t size = start.size() - offset;
    if (size == 0) continue;
    open_paddings_.push_back({index, offset});
    const auto [first_byte, last_byte] = list_padding_bytes(index);
    start.replace(offset, size, size, first_byte);
    end_[index].content.replace(offset, size, size, last_byte);
  }
}

char KeyRange::get_blank(std::size_t field_index) const {
  return parser_.parse(field_index, " ", /*is_hex=*/false, /*may_be_prefix=*/true).content.front();
}

std::array<char, 2> KeyRange::list_padding_bytes(std::size_t field_index) const {
  const char blank = get_blank(field_index);
  return get_fields()[field_index].descending ? std::array{blank, '\0'} : std::array{'\0', blank};
}

KeyRange KeyRange::extend_padding(std::string_view bytes) const {
  KeyRange range = *this;
  auto& [field_index, offset] = range.open_paddings_.front();
  for (Bound* bound : {&range.start_, &range.end_}) (*bound)[field_index].content.replace(offset, bytes.size(), bytes);
  offset += bytes.size();
  if (offset == get_fields()[field_index].length) range.open_paddings_.erase(range.open_paddings_.begin());
  return range;
}

std::vector<KeyRange> KeyRange::narrow_padding(std::string_view first_key, std::string_view last_key) const {
  const auto [field_index, offset] = open_paddings_.front();
  std::size_t key_offset = offset;
  for (const record::KeyField& field : std::span(get_fields()).first(field_index)) key_offset += field.length;
  const std::string_view first = first_key.substr(key_offset, get_fields()[field_index].length - offset);
  const std::string_view common(first.begin(), std::ranges::mismatch(first, last_key.substr(key_offset)).in1);
  const std::array<char, 2> bytes = list_padding_bytes(field_index);
  if (common.find_first_not_of(bytes.data(), 0, bytes.size()) != std::string_view::npos) return {};
  if (common.size() == first.size()) return {extend_padding(common)};
  return {extend_padding(std::string(common) + bytes[0]), extend_padding(std::string(common) + bytes[1])};
}

std::size_t KeyRange::get_next_index(const Bound& bound) const {
  if (get_fields().empty()) throw InvalidInputError("dataset {} is not sorted, so it has no key ranges", dataset_name_);
  if (bound.size() == get_fields().size()) {
    throw InvalidInputError("the lookup is longer than the key of dataset {}, which has field_count={}", dataset_name_,
                            get_fields().size());
  }
  return bound.size();
}

void KeyRange::append_values(const std::vector<std::string>& texts, bool is_hex, bool may_end_with_prefix,
                             Bound& bound) const {
  for (const std::string& text : texts) {
    bound.push_back(parser_.parse(get_next_index(bound), text, is_hex, may_end_with_prefix && &text == &texts.back()));
  }
}

KeyRange::Bound KeyRange::split_key(std::string_view key) const {
  Bound bound;
  for (; !key.empty(); key.remove_prefix(bound.back().content.size()))
    bound.push_back(
        parser_.parse_raw(bound.size(), std::string(key.substr(0, get_fields()[get_next_index(bound)].length))));
  return bound;
}

void KeyRange::validate_order(std::string_view description) const {
  int order = 0;
  for (std::size_t index = 0; order == 0 && index < std::min(start_.size(), end_.size()); ++index) {
    const record::KeyField& field = get_fields()[index];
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
  const bool is_descending = std::ranges::any_of(get_fields(), &record::KeyField::descending);
  throw InvalidInputError("the key range is empty: {} in the order of dataset {}{}", description, dataset_name_,
                          is_descending ? "; in a :desc key field, the higher value comes first" : "");
}

// `key` is concatenated. The result is like that of memcmp, in the dataset's order.
int KeyRange::compare_key(std::string_view key, const Bound& bound) const {
  for (std::size_t index = 0; index < bound.size(); key.remove_prefix(get_fields()[index++].length)) {
    const record::KeyField& field = get_fields()[index];
    const record::KeyValue& value = bound[index];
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
