#include "record/query/sum_field.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

#include "record/schema/schema.h"
#include "record/sort_key.h"

namespace pipesort::record {
namespace {

// 10^15 exceeds kMaxRecordCount.
constexpr std::size_t kCarryDigitCount = 15;
constexpr std::size_t kMaxLimbDigitCount = 38;
constexpr std::size_t kLowLimbDigitCount = 18;
constexpr std::size_t kMaxFractionDigitCount = 18;

// With leading zeros, and space for the unused digit of a packed number.
using SumDigits = std::array<char, 4 * kLowLimbDigitCount>;

std::size_t count_field_digits(const pb::SchemaField& field) {
  switch (field.type()) {
    case pb::SchemaField::packed:
      return 2 * field.length() - 1;
    case pb::SchemaField::zoned:
    case pb::SchemaField::zoned_leading:
    case pb::SchemaField::decimal:
      return field.length();
    default:
      return static_cast<std::size_t>(std::ceil(8 * field.length() * std::log10(2)));
  }
}

// Returns whether the number is negative.
bool convert_to_digits(Limb low, Limb high, SumDigits& digits) {
  constexpr Limb kBase = SumField::kLimbBase;
  if (low >= kBase || low <= -kBase) {
    high += low / kBase;
    low %= kBase;
  }
  const bool is_negative = high != 0 ? high < 0 : low < 0;
  if (is_negative) std::tie(low, high) = std::pair(-low, -high);
  if (low < 0) std::tie(low, high) = std::pair(low + kBase, high - 1);
  digits.fill('0');
  for (char* end = digits.end();; end -= kLowLimbDigitCount) {
    char* digit = end;
    for (auto group = static_cast<std::uint64_t>(low); group > 0; group /= 10)
      *--digit = static_cast<char>('0' + group % 10);
    if (high == 0) return is_negative;
    low = high % kBase;
    high /= kBase;
  }
}

}  // namespace

void store_limb(Limb limb, MutableBytes bytes) { std::memcpy(bytes.data(), &limb, bytes.size()); }

Limb load_limb(Bytes bytes) {
  Limb limb = (bytes.back() & std::byte{0x80}) != std::byte{0} ? -1 : 0;
  std::memcpy(&limb, bytes.data(), bytes.size());
  return limb;
}

SumField::SumField(const pb::Schema& schema, const pb::SchemaField& field, std::uint32_t output_offset,
                   std::uint64_t max_record_count)
    : input_(field), output_(field) {
  if (!is_numeric(field) || is_float(get_key_field(field).type)) {
    throw InvalidInputError("field {} has type {}, but an exact sum needs an integer, packed, zoned or decimal field",
                            field.name(), get_field_type_name(field.type()));
  }
  const bool has_point = field.type() == pb::SchemaField::decimal;
  if (has_point) fraction_digit_count_ = std::min<std::size_t>(field.length() - 1, kMaxFractionDigitCount);
  digit_count_ = std::min(count_field_digits(field) + fraction_digit_count_, kMaxSummandDigitCount);
  const std::size_t sum_digit_count = digit_count_ + kCarryDigitCount;
  if (sum_digit_count > kMaxLimbDigitCount) limb_count_ = kMaxLimbCount;
  const auto top_digit_count = static_cast<double>(digit_count_ - (limb_count_ - 1) * kLowLimbDigitCount);
  const std::size_t carry_size = std::min<std::size_t>((std::bit_width(max_record_count) + 7) / 8, kOrdinalSize);
  // With the sign.
  top_limb_size_ = static_cast<std::size_t>(std::ceil((top_digit_count * std::log2(10) + 1) / 8)) + carry_size;
  if (WordReader::can_read(schema, field)) word_reader_.emplace(schema, field);
  output_.set_offset(output_offset);
  output_.set_overlay(false);
  if (!has_point) output_.set_type(pb::SchemaField::packed);
  output_.set_length(has_point ? sum_digit_count + 2 : sum_digit_count / 2 + 1);
}

bool SumField::read_input_digits(const std::byte* record, Limb* limbs) const {
  return read_digits(input_, digit_count_, record, limbs);
}

bool SumField::read_digits(const pb::SchemaField& field, std::size_t max_digit_count, const std::byte* record,
                           Limb* limbs) const {
  DigitBuffer buffer;
  const Decimal number = read_unscaled_number(field, view_field(field, record), buffer);
  const std::size_t digit_count = number.integer.size() + fraction_digit_count_;
  if (!number.is_valid || digit_count > max_digit_count || number.fraction.size() > fraction_digit_count_) return false;
  std::fill_n(limbs, limb_count_, 0);
  for (std::size_t index = 0; index < digit_count; ++index) {
    const std::size_t fraction_index = index - number.integer.size();
    char digit = '0';
    if (index < number.integer.size()) {
      digit = number.integer[index];
    } else if (fraction_index < number.fraction.size()) {
      digit = number.fraction[fraction_index];
    }
    Limb& limb = limbs[digit_count - index > kLowLimbDigitCount ? limb_count_ - 1 : 0];
    limb = 10 * limb + (number.is_negative ? '0' - digit : digit - '0');
  }
  return true;
}

std::string SumField::describe_refused_value(const pb::Schema& schema, const std::byte* record) const {
  DigitBuffer buffer;
  const std::string_view value = view_field(input_, record);
  if (!read_number(input_, value, buffer).is_valid)
    return describe_invalid_field(schema, input_, value) + "; IS VALID in --where sets such records aside";
  return fmt::format("has a value in field {} with more than the {} integer and {} fraction digits that --sum accepts",
                     input_.name(), digit_count_ - fraction_digit_count_, fraction_digit_count_);
}

void SumField::read_output(const std::byte* record, Limb* limbs) const {
  if (!read_digits(output_, digit_count_ + kCarryDigitCount, record, limbs))
    throw ProofError("proof failed: a sum of field {} is not a valid number", output_.name());
}

void SumField::read_partial(const std::byte* record, Limb* limbs) const {
  const Bytes bytes(record + output_.offset(), get_partial_size());
  if (limb_count_ > 1) *limbs++ = load_limb(bytes.first(sizeof kLimbBase));
  *limbs = load_limb(bytes.last(top_limb_size_));
}

void SumField::write_partial(const Limb* limbs, std::byte* record) const {
  const MutableBytes field(record + output_.offset(), output_.length());
  std::ranges::fill(field, std::byte{0});
  Limb top_limb = limbs[0];
  if (limb_count_ > 1) {
    store_limb(limbs[0] % kLimbBase, field.first(sizeof kLimbBase));
    top_limb = limbs[1] + limbs[0] / kLimbBase;
  }
  store_limb(top_limb, field.first(get_partial_size()).last(top_limb_size_));
}

void SumField::write_output(const Limb* limbs, std::byte* record) const {
  SumDigits digits;
  const bool is_negative = convert_to_digits(limbs[0], limb_count_ > 1 ? limbs[1] : 0, digits);
  char* const output = reinterpret_cast<char*>(record) + output_.offset();
  const std::size_t length = output_.length();
  if (output_.type() == pb::SchemaField::packed) {
    const char* digit = digits.end() - (2 * length - 1);
    for (std::size_t index = 0; index + 1 < length; ++index, digit += 2)
      output[index] = static_cast<char>((digit[0] - '0') << 4 | (digit[1] - '0'));
    output[length - 1] = static_cast<char>((*digit - '0') << 4 | (is_negative ? 0xD : 0xC));
    return;
  }
  std::string_view integer(digits.begin(), digits.end() - fraction_digit_count_);
  std::string_view fraction(integer.end(), digits.end());
  integer.remove_prefix(std::min(integer.find_first_not_of('0'), integer.size() - 1));
  fraction = fraction.substr(0, fraction.find_last_not_of('0') + 1);
  const std::string text =
      fmt::format("{}{}{}{}", is_negative ? "-" : "", integer, fraction.empty() ? "" : ".", fraction);
  fmt::format_to_n(output, length, "{:>{}}", text, length);
}

}  // namespace pipesort::record
