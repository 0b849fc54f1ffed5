#include "record/query/aggregation.h"

#include <endian.h>

#include <array>

#include "record/schema/schema.h"

namespace pipesort::record {
namespace {

using Limbs = std::array<Limb, Aggregation::kMaxLimbCount>;

std::uint64_t hash_key_bytes(std::uint64_t hash, Bytes bytes) {
  for (; bytes.size() >= sizeof hash; bytes = bytes.subspan(sizeof hash)) {
    std::uint64_t word = 0;
    std::memcpy(&word, bytes.data(), sizeof word);
    hash = mix_bits(hash + word);
  }
  std::uint64_t word = 1;
  for (const std::byte byte : bytes) word = word << 8 | std::to_integer<std::uint64_t>(byte);
  return mix_bits(hash + word);
}

bool has_several_spellings(const KeyField& field) {
  return is_float(field.type) || !describe_valid_values(field.type).empty();
}

}  // namespace

Aggregation::Aggregation(const pb::RecordFilter& message, const pb::Schema& schema, const KeyFieldMessages& key,
                         std::uint64_t max_record_count)
    : input_schema_(schema), input_key_(convert_key_fields(key)), has_count_(message.counts_records()) {
  if (!message.fields().empty())
    throw InvalidInputError("the totals have their own fields, so --fields does not apply");
  if (message.sum_fields_size() > kMaxSumCount)
    throw InvalidInputError("sum_count={} exceeds the limit of {}", message.sum_fields_size(), kMaxSumCount);
  output_schema_.set_encoding(schema.encoding());
  for (const pb::KeyField& field : key) add_key_field(schema, field);
  copy_key_presence(schema, key);
  key_length_ = output_schema_.record_size();
  const auto make_factor = [this] { return Uint128{mix_bits(limb_factors_.size() + 1) | 1}; };
  for (const std::string& name : message.sum_fields()) {
    const SumField& sum =
        sums_.emplace_back(schema, resolve_field(schema, name), output_schema_.record_size(), max_record_count);
    add_output_field(sum.get_output_field());
    limb_factors_.push_back(make_factor());
    if (sum.get_limb_count() > 1) limb_factors_.push_back(limb_factors_.back() * SumField::kLimbBase);
  }
  if (has_count_) {
    count_offset_ = output_schema_.record_size();
    pb::SchemaField count;
    count.set_name("count");
    count.set_length(sizeof(std::uint64_t));
    count.set_type(pb::SchemaField::uint_be);
    add_output_field(std::move(count));
  } else {
    const SumField& sum = sums_.front();
    count_offset_ = sum.get_output_field().offset() + sum.get_partial_size();
    count_size_ = std::min(count_size_, sum.get_output_field().length() - sum.get_partial_size());
  }
  // The shift makes the weight independent of the bytes of the count that are not stored.
  limb_factors_.push_back(make_factor() << (has_count_ ? 0 : 8 * (sizeof(Uint128) - count_size_)));
  validate_record_size(output_schema_.record_size());
  validate_schema(output_schema_);
  if (std::ranges::any_of(input_key_, has_several_spellings)) key_format_.emplace(key_length_, output_key_);
}

void Aggregation::add_key_field(const pb::Schema& schema, pb::KeyField field) {
  const pb::SchemaField* const named_field = find_named_field(schema, field);
  std::string position = fmt::format("{}:{}", field.offset(), field.length());
  if (field.type() != pb::KeyField::bytes)
    position += ":" + get_field_type_name(static_cast<pb::SchemaField::Type>(field.type()));
  field.set_offset(output_schema_.record_size());
  add_output_field(named_field != nullptr ? *named_field : resolve_field(schema, position));
  field.set_name(output_schema_.fields().rbegin()->name());
  *output_key_.Add() = std::move(field);
}

void Aggregation::copy_key_presence(const pb::Schema& schema, const KeyFieldMessages& key) {
  for (int index = 0; index < key.size(); ++index) {
    const pb::SchemaField* const field = find_named_field(schema, key[index]);
    for (int other_index = 0; field != nullptr && field->has_presence() && other_index < key.size(); ++other_index) {
      const std::uint32_t offset = field->presence().offset() - key[other_index].offset();
      if (offset >= key[other_index].length()) continue;
      pb::SchemaField::Presence& presence = *output_schema_.mutable_fields(index)->mutable_presence() =
          field->presence();
      presence.set_offset(output_key_[other_index].offset() + offset);
    }
  }
}

// A field whose name is taken, such as the sum of a key field or of an earlier count, gets a number.
void Aggregation::add_output_field(pb::SchemaField field) {
  const std::string name = field.name();
  const auto has_same_name = [&](const pb::SchemaField& other) {
    return normalize_field_name(other.name()) == normalize_field_name(field.name());
  };
  for (int number = 2; std::ranges::any_of(output_schema_.fields(), has_same_name); ++number)
    field.set_name(fmt::format("{}_{}", name, number));
  field.set_offset(output_schema_.record_size());
  field.set_overlay(false);
  field.clear_presence();
  output_schema_.set_record_size(field.offset() + field.length());
  *output_schema_.add_fields() = std::move(field);
}

std::uint64_t Aggregation::hash_key(const std::byte* key) const {
  if (!key_format_) return hash_key_bytes(0, {key, key_length_});
  std::uint64_t hash = 0;
  std::array<std::byte, 256> buffer;
  for (std::size_t start = 0; start < key_format_->get_key_size(); start += buffer.size()) {
    const MutableBytes part = std::span(buffer).first(std::min(buffer.size(), key_format_->get_key_size() - start));
    key_format_->encode(key, /*ordinal=*/0, start, part);
    hash = hash_key_bytes(hash, part);
  }
  return hash;
}

void Aggregation::read_input_values(const std::byte* record, std::uint64_t ordinal, Limb* limbs) const {
  for (const SumField& sum : sums_) {
    if (!sum.read_input(record, limbs))
      throw InvalidKeyError(ordinal, sum.describe_refused_value(input_schema_, record));
    limbs += sum.get_limb_count();
  }
  *limbs = 1;
}

void Aggregation::read_partial_values(const std::byte* total, Limb* limbs) const {
  for (const SumField& sum : sums_) {
    sum.read_partial(total, limbs);
    limbs += sum.get_limb_count();
  }
  *limbs = load_limb({total + count_offset_, count_size_});
}

void Aggregation::write_partial_values(const Limb* limbs, std::byte* total) const {
  for (const SumField& sum : sums_) {
    sum.write_partial(limbs, total);
    limbs += sum.get_limb_count();
  }
  store_limb(*limbs, {total + count_offset_, count_size_});
}

void Aggregation::add_totals(std::span<const std::byte* const> totals, std::byte* sum) const {
  Limbs sums;
  Limbs values;
  std::fill_n(sums.begin(), get_limb_count(), 0);
  for (const std::byte* total : totals) {
    read_partial_values(total, values.data());
    for (std::size_t index = 0; index < get_limb_count(); ++index) sums[index] += values[index];
  }
  write_partial_values(sums.data(), sum);
}

Uint128 Aggregation::finish_totals(MutableBytes totals) const {
  Uint128 weight = 0;
  Limbs values;
  for (; !totals.empty(); totals = totals.subspan(output_schema_.record_size())) {
    read_partial_values(totals.data(), values.data());
    Limb* limbs = values.data();
    for (const SumField& sum : sums_) {
      sum.write_output(limbs, totals.data());
      sum.read_output(totals.data(), limbs);
      limbs += sum.get_limb_count();
    }
    if (has_count_) {
      std::uint64_t count = htobe64(static_cast<std::uint64_t>(*limbs));
      std::memcpy(&totals[count_offset_], &count, sizeof count);
    }
    weight += compute_weight(hash_key(totals.data()), values.data());
  }
  return weight;
}

void prove_totals(Uint128 input_weight, Uint128 output_weight) {
  if (input_weight == output_weight) return;
  throw ProofError("proof failed: the totals have weight={:x}, but the input has weight={:x}", output_weight,
                   input_weight);
}

}  // namespace pipesort::record
