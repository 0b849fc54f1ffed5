#pragma once

#include <optional>
#include <string>

#include "record/schema/field_values.h"
#include "record/schema/word_reader.h"
#include "util/buffer.h"

namespace pipesort::record {

// A part of a sum. The limbs of two sums add up without carries, and the sum of 2^48 records cannot overflow one.
using Limb = __int128;

// A value may have this many digits, including those of its fraction.
inline constexpr std::size_t kMaxSummandDigitCount = 41;

// One field of --sum: reads its values from the input, and reads and writes its sums in the output. A value is a whole
// number of the field's smallest unit, in one limb, or in two as limbs[0] + limbs[1] x 10^18. Immutable.
class SumField {
 public:
  static constexpr std::size_t kMaxLimbCount = 2;
  static constexpr std::uint64_t kLimbBase = 1'000'000'000'000'000'000;

  // A partial total has space for the sum of `max_record_count` values. Throws InvalidInputError unless `field` of
  // `schema` has exact numbers.
  SumField(const pb::Schema& schema, const pb::SchemaField& field, std::uint32_t output_offset,
           std::uint64_t max_record_count);

  const pb::SchemaField& get_output_field() const { return output_; }
  std::size_t get_limb_count() const { return limb_count_; }

  // Returns false if the value is invalid, or has too many digits.
  bool read_input(const std::byte* record, Limb* limbs) const {
    if (!word_reader_) return read_input_digits(record, limbs);
    const std::optional<Limb> value = word_reader_->read(record);
    limbs[0] = value.value_or(0);
    return value.has_value();
  }
  // For a record that read_input() has refused. Continues a sentence that names the record.
  std::string describe_refused_value(const pb::Schema& schema, const std::byte* record) const;

  // Throws ProofError unless the field has a valid sum.
  void read_output(const std::byte* record, Limb* limbs) const;
  void write_output(const Limb* limbs, std::byte* record) const;

  // A partial total has the sum in binary, in the first get_partial_size() bytes of the output field. That leaves at
  // least two bytes of the field unused.
  std::size_t get_partial_size() const { return (limb_count_ - 1) * sizeof kLimbBase + top_limb_size_; }
  void read_partial(const std::byte* record, Limb* limbs) const;
  void write_partial(const Limb* limbs, std::byte* record) const;

 private:
  bool read_input_digits(const std::byte* record, Limb* limbs) const;
  bool read_digits(const pb::SchemaField& field, std::size_t max_digit_count, const std::byte* record,
                   Limb* limbs) const;

  const pb::SchemaField input_;
  pb::SchemaField output_;
  std::optional<WordReader> word_reader_;
  // The most that a value has in all, and in a field of the type decimal behind its point.
  std::size_t digit_count_ = 0;
  std::size_t fraction_digit_count_ = 0;
  std::size_t limb_count_ = 1;
  // In a partial total, in bytes.
  std::size_t top_limb_size_ = 0;
};

// These convert between a limb and its lowest `bytes.size()` bytes, of which there are 1 to 16, in little-endian order.
void store_limb(Limb limb, MutableBytes bytes);
// Extends the sign.
Limb load_limb(Bytes bytes);

}  // namespace pipesort::record
