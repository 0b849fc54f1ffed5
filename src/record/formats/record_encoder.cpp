#include "record/formats/record_encoder.h"

#include <algorithm>

#include "record/schema/field_values.h"
#include "record/schema/schema.h"

namespace pipesort::record {

RecordEncoder::RecordEncoder(const pb::Schema& schema)
    : blank_record_(schema.record_size(), TextEncoding::get(schema.encoding()).get_blank()) {
  std::vector<std::uint16_t> use_counts(schema.record_size());
  for (const pb::SchemaField& field : schema.fields()) {
    if (field.overlay()) continue;
    const TextEncoding* encoding = &get_field_encoding(schema, field);
    const FieldEncoder encoder(field, codes_.try_emplace(encoding, *encoding).first->second);
    fields_.push_back({encoder, field.offset(), field.length(), field.type(), is_numeric(field), has_blank_value(field),
                       field.scale(), field.hex()});
    if (field.presence().is_own()) fields_.back().presence_offset = field.presence().offset();
    names_.push_back(field.name());
    blank_record_.replace(field.offset(), field.length(), field.length(), encoder.get_padding());
    for (std::uint16_t& count : std::span(use_counts).subspan(field.offset(), field.length())) ++count;
  }
  has_overlaps_ = std::ranges::max(use_counts) > 1;
  for (const pb::SchemaField& field : schema.fields()) {
    if (field.has_presence() && !field.presence().is_own() && use_counts.at(field.presence().offset()) == 0)
      undetermined_name_ = field.name();
  }
}

void RecordEncoder::require_presence_columns() const {
  if (undetermined_name_.empty()) return;
  throw InvalidInputError(
      "has no column for the matched_offset of the field {:?}; remove that and side from the schema",
      undetermined_name_);
}

std::vector<std::optional<std::size_t>> find_columns(std::span<const std::string> column_names,
                                                     std::span<const std::string> names) {
  std::unordered_multimap<std::string, std::size_t> indexes_by_name;
  for (std::size_t index = 0; index < column_names.size(); ++index)
    indexes_by_name.emplace(normalize_field_name(column_names[index]), index);
  std::vector<std::optional<std::size_t>> indexes;
  for (const std::string& name : names) {
    const auto [first, end] = indexes_by_name.equal_range(normalize_field_name(name));
    if (std::distance(first, end) > 1) throw InvalidInputError("has several columns with the name {:?}", name);
    indexes.push_back(first == end ? std::nullopt : std::optional(first->second));
  }
  return indexes;
}

void refuse_padded_rows(std::uint64_t row_count, std::size_t padded_size, std::uint64_t total_size) {
  constexpr std::uint64_t kMaxPaddingFactor = 100;
  if (row_count * padded_size <= std::max(4 * kGiB, kMaxPaddingFactor * total_size)) return;
  throw RefusedError("the longest row has {} bytes, over {} times the mean, and the sort would pad all {} rows to it",
                     padded_size, kMaxPaddingFactor, row_count);
}

}  // namespace pipesort::record
