#pragma once

#include <span>
#include <vector>

#include "proto/record_filter.pb.h"
#include "record/query/sum_field.h"
#include "record/sort_key.h"

namespace pipesort::record {

// The layout and the arithmetic of --sum and --count. A *total* is an output record: the key fields, the sums, and the
// count. The sort handles *partial totals*, which have the same size and key fields, but binary values. They always
// have a count: without --count, its lowest bytes are in the unused ones of the first sum. Their *weight* is hash(key)
// x (sums and count), modulo 2^128, which is conserved when partial totals of one key are added. Immutable.
class Aggregation {
 public:
  static constexpr int kMaxSumCount = 64;
  static constexpr std::size_t kMaxLimbCount = kMaxSumCount * SumField::kMaxLimbCount + 1;

  static bool is_needed(const pb::RecordFilter& message) {
    return !message.sum_fields().empty() || message.counts_records();
  }

  // `schema` and the resolved `key` are the input's. A smaller `max_record_count` leaves more bytes to the count of a
  // partial total: all that it needs, if that is below 2^32. Throws InvalidInputError.
  Aggregation(const pb::RecordFilter& message, const pb::Schema& schema, const KeyFieldMessages& key,
              std::uint64_t max_record_count = kMaxRecordCount);

  const pb::Schema& get_output_schema() const { return output_schema_; }
  const KeyFieldMessages& get_output_key() const { return output_key_; }
  // Of the key fields at the start of a total.
  std::size_t get_key_length() const { return key_length_; }
  std::size_t get_limb_count() const { return limb_factors_.size(); }

  // Copies the key fields of an input record.
  void copy_key(const std::byte* record, std::byte* key) const {
    for (const KeyField& field : input_key_) key = std::copy_n(record + field.offset, field.length, key);
  }
  // Equal keys have the same hash, even if their bytes differ.
  std::uint64_t hash_key(const std::byte* key) const;

  // Throws InvalidKeyError, with `ordinal`, if a summed field has an invalid value.
  void read_input_values(const std::byte* record, std::uint64_t ordinal, Limb* limbs) const;
  void write_partial_values(const Limb* limbs, std::byte* total) const;
  // Gives the partial total `sum` the values of all partial `totals` together. It may be one of them.
  void add_totals(std::span<const std::byte* const> totals, std::byte* sum) const;

  Uint128 compute_weight(std::uint64_t key_hash, const Limb* limbs) const {
    Uint128 value = 0;
    for (const Uint128 factor : limb_factors_) value += factor * static_cast<Uint128>(*limbs++);
    return value * (key_hash | 1);
  }
  // Converts consecutive partial totals into totals, and returns the sum of their weights, for which it reads the
  // converted values again.
  Uint128 finish_totals(MutableBytes totals) const;

 private:
  void add_key_field(const pb::Schema& schema, pb::KeyField field);
  void add_output_field(pb::SchemaField field);
  // Keeps the presence of each key field whose presence byte is part of the key.
  void copy_key_presence(const pb::Schema& schema, const KeyFieldMessages& key);
  void read_partial_values(const std::byte* total, Limb* limbs) const;

  const pb::Schema input_schema_;
  const std::vector<KeyField> input_key_;
  const bool has_count_;
  pb::Schema output_schema_;
  KeyFieldMessages output_key_;
  std::size_t key_length_ = 0;
  // Of the count in a partial total.
  std::size_t count_offset_ = 0;
  std::size_t count_size_ = sizeof(std::uint64_t);
  // Present if equal keys can have different bytes.
  std::optional<SortKeyFormat> key_format_;
  std::vector<SumField> sums_;
  std::vector<Uint128> limb_factors_;
};

// Throws ProofError unless the two sums of weights are equal.
void prove_totals(Uint128 input_weight, Uint128 output_weight);

}  // namespace pipesort::record
