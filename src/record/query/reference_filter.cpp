#include "record/query/reference_filter.h"

#include "record/content_hash.h"
#include "record/query/key_lines.h"
#include "record/query/key_value_parser.h"
#include "record/query/presence_guards.h"
#include "record/schema/schema.h"

namespace pipesort::record {
namespace {

// These functions give equal values the same text, which no other value's text begins with.

std::string spell_decimal(const Decimal& number) {
  std::string text = number.is_negative && !number.is_zero() ? "-" : "+";
  return text.append(number.integer).append(".").append(number.fraction).append(";");
}

std::string spell_float(long double number) { return std::isnan(number) ? "nan;" : fmt::format("{:a};", number + 0); }

std::string spell_bytes(const KeyField& field, std::string_view value) {
  if (field.is_text()) return std::string(value);
  if (is_float(field.type)) return spell_float(read_float(field.type, value));
  if (!is_valid_value(field.type, value)) return is_valid_field_value(field, value) ? "blank;" : "invalid;";
  DigitBuffer buffer;
  return spell_decimal(read_decimal(field.type, value, /*scale=*/0, buffer));
}

std::string spell_key_value(const KeyField& field, const KeyValue& value) {
  if (!value.is_number) return spell_bytes(field, value.content);
  return is_float(field.type) ? spell_float(parse_float(value.content, field.length).value_or(NAN))
                              : spell_decimal(parse_decimal(value.content));
}

std::uint64_t hash_spelled_key(std::span<const KeyField> key, const std::byte* record) {
  std::uint64_t hash = 0;
  for (const KeyField& field : key)
    hash = mix_bits(hash + std::hash<std::string>()(spell_bytes(field, field.view_bytes(record))));
  return hash;
}

// Returns the number times 10^18 and a factor that depends on the key and the column, modulo 2^128. A sum has no more
// digits behind its point.
Uint128 weigh_value(std::uint64_t key_hash, std::size_t column_index, const Decimal& number) {
  constexpr std::size_t kScale = 18;
  Uint128 value = 0;
  for (const char digit : number.integer) value = 10 * value + (digit - '0');
  for (std::size_t index = 0; index < std::max(kScale, number.fraction.size()); ++index)
    value = 10 * value + (index < number.fraction.size() ? number.fraction[index] - '0' : 0);
  return (number.is_negative ? -value : value) * (mix_bits(key_hash + column_index) | 1);
}

Uint128 weigh_field(std::uint64_t key_hash, std::size_t column_index, const pb::SchemaField& field,
                    const std::byte* record, std::uint64_t ordinal) {
  DigitBuffer buffer;
  const Decimal number = read_unscaled_number(field, view_field(field, record), buffer);
  if (!number.is_valid) throw InvalidKeyError(ordinal, fmt::format("has an invalid value in field {}", field.name()));
  return weigh_value(key_hash, column_index, number);
}

}  // namespace

ReferenceFilter::ReferenceFilter(const pb::SortFilter& message)
    : schema_(message.schema()),
      key_(convert_key_fields(message.key())),
      has_count_(message.options().counts_records()) {
  const pb::RecordFilter& options = message.options();
  if (options.has_condition())
    condition_.emplace(schema_, add_presence_guards(schema_, parse_condition(options.condition())));
  const KeyValueParser parser(schema_, message.key());
  for (const KeyLine& line : split_key_lines("--omit-keys-from", options.omitted_keys())) {
    std::string text;
    for (std::size_t index = 0; const std::string& value : split_key_values(line.text, key_.size())) {
      text += spell_key_value(key_[index], parser.parse(index, value, options.has_hex_keys(), /*may_be_prefix=*/false));
      ++index;
    }
    omitted_keys_.insert(std::move(text));
  }
  kept_fields_ = resolve_kept_fields(schema_, options.fields());
  for (const std::string& name : options.sum_fields()) summed_fields_.push_back(resolve_field(schema_, name));
  if (!Aggregation::is_needed(options)) return;
  totals_key_ = convert_key_fields(layout_.emplace(options, schema_, message.key()).get_output_key());
}

bool ReferenceFilter::is_omitted(const std::byte* record) const {
  std::string text;
  return !omitted_keys_.empty() && std::ranges::any_of(key_, [&](const KeyField& field) {
    return omitted_keys_.contains(text += spell_bytes(field, field.view_bytes(record)));
  });
}

Tally ReferenceFilter::tally_input(Bytes records, std::uint64_t first_ordinal, Tally* content_tally) const {
  Tally tally;
  std::string output;
  for (std::uint64_t ordinal = first_ordinal; !records.empty(); ++ordinal) {
    const Bytes record = records.first(schema_.record_size());
    records = records.subspan(record.size());
    const std::optional<bool> is_match = condition_ ? condition_->evaluate(record.data()) : true;
    if (!is_match) throw InvalidKeyError(ordinal, "has an invalid value on which --where depends");
    if (!*is_match || is_omitted(record.data())) continue;
    if (!layout_) {
      output.clear();
      for (const pb::SchemaField& field : kept_fields_) output += view_field(field, record.data());
      const Bytes kept = kept_fields_.empty() ? record : std::as_bytes(std::span(output));
      tally.add_consecutive(kept, kept.size(), ordinal);
      if (content_tally != nullptr) *content_tally += tally_contents(kept, kept.size(), ordinal);
      continue;
    }
    output.resize(layout_->get_key_length());
    auto* const key = reinterpret_cast<std::byte*>(output.data());
    layout_->copy_key(record.data(), key);
    tally.ordinal_hash += layout_->hash_key(key);
    const std::uint64_t key_hash = hash_spelled_key(key_, record.data());
    for (std::size_t index = 0; index < summed_fields_.size(); ++index)
      tally.checksum += weigh_field(key_hash, index, summed_fields_[index], record.data(), ordinal);
    if (has_count_) tally.checksum += weigh_value(key_hash, summed_fields_.size(), {.integer = "1"});
  }
  return tally;
}

Tally ReferenceFilter::tally_totals(Bytes totals, std::uint64_t first_ordinal) const {
  Tally tally;
  const pb::Schema& totals_schema = layout_.value().get_output_schema();
  const auto key_count = static_cast<int>(totals_key_.size());
  for (; !totals.empty(); totals = totals.subspan(totals_schema.record_size()), ++first_ordinal) {
    const std::uint64_t key_hash = hash_spelled_key(totals_key_, totals.data());
    for (int index = key_count; index < totals_schema.fields_size(); ++index)
      tally.checksum +=
          weigh_field(key_hash, index - key_count, totals_schema.fields(index), totals.data(), first_ordinal);
  }
  return tally;
}

}  // namespace pipesort::record
