#include "record/formats/field_encoder.h"

#include <algorithm>
#include <charconv>
#include <limits>

#include "record/schema/schema.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

std::string_view remove_outer_blanks(std::string_view value) {
  while (value.starts_with(' ')) value.remove_prefix(1);
  while (value.ends_with(' ')) value.remove_suffix(1);
  return value;
}

// Returns false if a digit other than a leading zero is left beyond `max_count`.
bool try_limit_digits(std::string_view& digits, std::size_t max_count) {
  while (digits.size() > max_count && digits.front() == '0') digits.remove_prefix(1);
  return digits.size() <= max_count;
}

// Returns `value`, which is no plain decimal number, without its exponent. A spreadsheet shows a long number as in
// 4.11111E+15, so the exponent must not stand for digits that are not written.
std::string expand_exponent(std::string_view value) {
  const std::optional<ScientificNumber> number = parse_scientific(value);
  if (!number) {
    throw InvalidInputError(
        "is not a number; expected digits with an optional sign and point, without other separators");
  }
  if (number->exponent > number->fraction_digit_count)
    throw InvalidInputError("has an exponent, so a spreadsheet may have rounded it; expected all digits of the number");
  return format_decimal(number->mantissa, number->exponent);
}

}  // namespace

std::string format_shortest_decimal(const Decimal& number) {
  if (number.is_zero()) return "0";
  return fmt::format("{}{}{}{}", number.is_negative ? "-" : "", number.integer, number.fraction.empty() ? "" : ".",
                     number.fraction);
}

std::optional<ScientificNumber> parse_scientific(std::string_view text) {
  text = remove_outer_blanks(text);
  const std::string_view mantissa = text.substr(0, text.find_first_of("eE"));
  std::string_view digits = text.substr(std::min(mantissa.size() + 1, text.size()));
  if (digits.starts_with('+') && !digits.starts_with("+-")) digits.remove_prefix(1);
  ScientificNumber number{parse_decimal(mantissa)};
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number.exponent);
  if (!number.mantissa.is_valid || error != std::errc{} || end != digits.end() || mantissa.ends_with(' ') ||
      mantissa.ends_with('-') || mantissa.ends_with('+') || number.exponent < -2 * kMaxScale) {
    return std::nullopt;
  }
  number.fraction_digit_count =
      static_cast<int>(mantissa.size() - 1 - std::min(mantissa.find('.'), mantissa.size() - 1));
  return number;
}

std::string_view format_scaled_number(const ScaledNumber& number, std::span<char> buffer) {
  constexpr std::size_t kMaxDigitCount = 39;
  if (number.scale + kMaxDigitCount + 2 > buffer.size()) throw InvalidInputError("has scale={}", number.scale);
  char* end =
      fmt::format_to(buffer.data(), "{}{:0{}}", number.is_negative ? "-" : "", number.magnitude, number.scale + 1);
  if (number.scale > 0) {
    *end++ = '.';
    std::rotate(end - 1 - number.scale, end - 1, end);
  }
  return {buffer.data(), end};
}

CharacterCodes::CharacterCodes(const TextEncoding& encoding) : encoding_(encoding) {
  ascii_codes_.fill(-1);
  for (int code = 255; code >= 0; --code) {
    const std::string& character = encoding.get_character(static_cast<char>(code));
    if (character.size() == 1) ascii_codes_.at(static_cast<unsigned char>(character.front())) = code;
    if (character.size() > 1) other_codes_[character] = code;
  }
}

int CharacterCodes::take_character(std::string_view& text) const {
  const auto first = static_cast<unsigned char>(text.front());
  const std::string_view character = text.substr(0, std::max(1, std::countl_one(first)));
  text.remove_prefix(character.size());
  if (first < ascii_codes_.size()) return ascii_codes_[first];
  const auto entry = other_codes_.find(character);
  return entry == other_codes_.end() ? -1 : entry->second;
}

FieldEncoder::FieldEncoder(const pb::SchemaField& field, const CharacterCodes& codes)
    : type_(field.type()),
      length_(field.length()),
      scale_(field.scale()),
      codes_(&codes),
      copies_ascii_(type_ == pb::SchemaField::ebcdic ||
                    (type_ == pb::SchemaField::text && codes.get_encoding().is_utf8())) {}

void FieldEncoder::convert_value(std::string_view value, char* field) const {
  if (type_ == pb::SchemaField::text || type_ == pb::SchemaField::ebcdic) return encode_text(value, field);
  value = remove_outer_blanks(value);
  if (type_ == pb::SchemaField::bytes) return encode_hex(value, field);
  if (value.empty()) {
    if (has_decimal_digits()) return;
    throw InvalidInputError("is empty, but the type {} has no blank value", get_field_type_name(type_));
  }
  if (is_floating_point())
    return length_ == sizeof(float) ? encode_float<float>(value, field) : encode_float<double>(value, field);
  const Decimal number = parse_decimal(value);
  if (!number.is_valid) return convert_value(expand_exponent(value), field);
  if (type_ == pb::SchemaField::decimal) return encode_decimal_text(value, number, field);
  DigitBuffer buffer;
  const std::string_view digits = scale_number(number, buffer);
  const bool is_negative = number.is_negative && !number.is_zero();
  const auto try_encode = type_ == pb::SchemaField::packed ? &FieldEncoder::try_encode_packed
                          : is_zoned()                     ? &FieldEncoder::try_encode_zoned
                                                           : &FieldEncoder::try_encode_integer;
  if (!(this->*try_encode)(digits, is_negative, field)) throw_out_of_range();
}

void FieldEncoder::encode_number(const ScaledNumber& number, char* field) const {
  const std::int64_t exponent = std::int64_t{scale_} - number.scale;
  if (std::abs(exponent) < std::ssize(kPowersOfTen) && number.magnitude <= UINT64_MAX && !is_floating_point() &&
      type_ != pb::SchemaField::decimal) {
    const auto value = static_cast<std::uint64_t>(number.magnitude);
    const std::uint64_t factor = kPowersOfTen[std::abs(exponent)];
    const Uint128 magnitude = exponent >= 0 ? Uint128{value} * factor : value / factor;
    if (exponent >= 0 || value % factor == 0) {
      if (!has_decimal_digits()) {
        if (try_store_integer(magnitude, number.is_negative, field)) return;
      } else if (magnitude <= UINT64_MAX) {
        const fmt::format_int text(static_cast<std::uint64_t>(magnitude));
        const std::string_view digits(text.data(), text.size());
        if (is_zoned() ? try_encode_zoned(digits, number.is_negative, field)
                       : try_encode_packed(digits, number.is_negative, field)) {
          return;
        }
      }
    }
  }
  // This also names the cause of a failure.
  DigitBuffer buffer;
  convert_value(format_scaled_number(number, buffer), field);
}

bool FieldEncoder::try_encode_exact_float(double number, char* field) const {
  if (!is_floating_point()) return false;
  if (length_ == sizeof(double)) {
    store_float(number, field);
    return true;
  }
  if (std::isfinite(number) &&
      (std::abs(number) > std::numeric_limits<float>::max() || static_cast<float>(number) != number))
    return false;
  store_float(static_cast<float>(number), field);
  return true;
}

template <typename Float>
void FieldEncoder::store_float(Float number, char* field) const {
  std::memcpy(field, &number, sizeof number);
  if (type_ == pb::SchemaField::float_be) std::reverse(field, field + sizeof number);
}

void FieldEncoder::throw_out_of_range() const {
  throw InvalidInputError("is out of range for the type {} with length={} and scale={}", get_field_type_name(type_),
                          length_, scale_);
}

void FieldEncoder::encode_text(std::string_view value, char* field) const {
  // The padding replaces them.
  while (value.ends_with(' ')) value.remove_suffix(1);
  const TextEncoding& encoding = codes_->get_encoding();
  std::size_t size = 0;
  bool is_valid = true;
  if (encoding.is_utf8()) {
    is_valid = encoding.is_valid(value);
    size = value.size();
    value.copy(field, length_);
  } else {
    for (std::string_view rest = value; is_valid && !rest.empty(); ++size) {
      const int code = codes_->take_character(rest);
      is_valid = code >= 0;
      if (size < length_) field[size] = static_cast<char>(code);
    }
  }
  if (!is_valid && !TextEncoding::get("").is_valid(value))
    throw InvalidInputError("is not valid UTF-8; save the file as UTF-8, or convert it with iconv");
  if (!is_valid) throw InvalidInputError("has a character that the encoding {} lacks", encoding.get_name());
  if (size > length_) throw InvalidInputError("has {} bytes, but its field has length={}", size, length_);
}

void FieldEncoder::encode_hex(std::string_view value, char* field) const {
  static constexpr std::array<std::uint8_t, 256> kDigitValues = [] {
    std::array<std::uint8_t, 256> values{};
    values.fill(16);
    for (std::uint8_t digit = 0; digit < 16; ++digit)
      values["0123456789abcdef"[digit]] = values["0123456789ABCDEF"[digit]] = digit;
    return values;
  }();
  unsigned all_bits = value.size() == 2 * length_ ? 0 : 16;
  for (std::size_t index = 0; all_bits < 16 && index < length_; ++index) {
    const unsigned high = kDigitValues[static_cast<unsigned char>(value[2 * index])];
    const unsigned low = kDigitValues[static_cast<unsigned char>(value[2 * index + 1])];
    field[index] = static_cast<char>(high << 4 | low);
    all_bits |= high | low;
  }
  if (all_bits >= 16)
    throw InvalidInputError("is not {} hex digits, as its field of the type bytes needs", 2 * length_);
}

template <typename Float>
void FieldEncoder::encode_float(std::string_view value, char* field) const {
  if (value.starts_with('+') && !value.starts_with("+-")) value.remove_prefix(1);
  Float number = 0;
  const auto [end, error] = std::from_chars(value.begin(), value.end(), number);
  if (end != value.end()) throw InvalidInputError("is not a floating-point number");
  if (error != std::errc{}) throw_out_of_range();
  // Fewer digits always survive, and so does the text that CsvFormatter prints.
  if (number != 0 && std::isfinite(number) &&
      (value.size() > std::numeric_limits<Float>::digits10 || !std::isnormal(number))) {
    std::array<char, 32> shortest{};
    if (std::string_view(shortest.data(), std::to_chars(shortest.begin(), shortest.end(), number).ptr) != value &&
        parse_float(value, sizeof number) != number) {
      throw InvalidInputError("would be rounded in a floating-point field of length={}", length_);
    }
  }
  store_float(number, field);
}

void FieldEncoder::encode_decimal_text(std::string_view value, const Decimal& number, char* field) const {
  std::string shortest;
  if (value.size() > length_) value = shortest = format_shortest_decimal(number);
  if (value.size() > length_) throw_out_of_range();
  value.copy(field + length_ - value.size(), value.size());
}

std::string_view FieldEncoder::scale_number(const Decimal& number, DigitBuffer& buffer) const {
  std::string_view integer = number.integer;
  const std::size_t fraction_size = std::max(scale_, 0);
  const std::size_t zero_count = integer.empty() ? 0 : std::max(-scale_, 0);
  if (number.fraction.size() > fraction_size ||
      (zero_count > 0 && integer.size() - integer.find_last_not_of('0') <= zero_count)) {
    throw InvalidInputError("would be rounded in a field with scale={}", scale_);
  }
  integer.remove_suffix(zero_count);
  if (fraction_size == 0) return integer;
  if (integer.size() + fraction_size > buffer.size()) throw_out_of_range();
  char* end = buffer.data();
  // These are too short for calls of memcpy to pay.
  for (std::size_t index = 0; index < integer.size() + fraction_size; ++index) {
    const std::size_t fraction_index = index - integer.size();
    *end++ = index < integer.size() ? integer[index]
                                    : (fraction_index < number.fraction.size() ? number.fraction[fraction_index] : '0');
  }
  return {buffer.data(), end};
}

bool FieldEncoder::try_encode_integer(std::string_view digits, bool is_negative, char* field) const {
  const std::string_view head = digits.substr(0, std::numeric_limits<std::uint64_t>::digits10);
  std::uint64_t head_value = 0;
  for (const char digit : head) head_value = head_value * 10 + (digit - '0');
  Uint128 magnitude = head_value;
  for (const char digit : digits.substr(head.size())) {
    if (magnitude > (~Uint128{0} - (digit - '0')) / 10) return false;
    magnitude = magnitude * 10 + (digit - '0');
  }
  return try_store_integer(magnitude, is_negative, field);
}

bool FieldEncoder::try_store_integer(Uint128 magnitude, bool is_negative, char* field) const {
  const bool is_signed = type_ == pb::SchemaField::int_be || type_ == pb::SchemaField::int_le;
  const Uint128 max_value = ~Uint128{0} >> (128 - 8 * length_ + (is_signed ? 1 : 0));
  if (is_negative ? !is_signed || magnitude - 1 > max_value : magnitude > max_value) return false;
  const bool is_big_endian = type_ == pb::SchemaField::int_be || type_ == pb::SchemaField::uint_be;
  Uint128 bits = is_negative ? -magnitude : magnitude;
  for (std::size_t index = 0, length = length_; index < length; ++index, bits >>= 8)
    field[is_big_endian ? length - 1 - index : index] = static_cast<char>(bits);
  return true;
}

bool FieldEncoder::try_encode_packed(std::string_view digits, bool is_negative, char* field) const {
  if (!try_limit_digits(digits, 2 * length_ - 1)) return false;
  std::size_t remaining_count = digits.size();
  const auto take_digit = [&] { return remaining_count > 0 ? digits[--remaining_count] & 0xF : 0; };
  int low = is_negative ? 0xD : 0xC;
  for (std::size_t index = length_; index-- > 0; low = take_digit())
    field[index] = static_cast<char>(take_digit() << 4 | low);
  return true;
}

// Only a minus sign is overpunched, because every reader takes plain digits for a positive number.
bool FieldEncoder::try_encode_zoned(std::string_view digits, bool is_negative, char* field) const {
  if (!try_limit_digits(digits, length_)) return false;
  const bool is_ebcdic = codes_->get_encoding().is_ebcdic();
  const char zone = is_ebcdic ? '\xF0' : '0';
  char* output = std::fill_n(field, length_ - digits.size(), zone);
  for (const char digit : digits) *output++ = static_cast<char>(zone | (digit & 0xF));
  if (!is_negative) return true;
  char& signed_digit = field[type_ == pb::SchemaField::zoned ? length_ - 1 : 0];
  signed_digit = is_ebcdic ? static_cast<char>(0xD0 | (signed_digit & 0xF)) : "}JKLMNOPQR"[signed_digit & 0xF];
  return true;
}

}  // namespace pipesort::record
