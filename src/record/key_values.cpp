#include "record/key_values.h"

#include <endian.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <utility>

#include "util/numeric.h"

namespace pipesort::record {
namespace {

using namespace std::string_view_literals;

template <typename Value>
int compare_scalars(Value left, Value right) {
  return static_cast<int>(left > right) - static_cast<int>(left < right);
}

bool is_digit(char character) { return character >= '0' && character <= '9'; }
unsigned get_high_half(char byte) { return static_cast<unsigned char>(byte) >> 4; }
unsigned get_low_half(char byte) { return static_cast<unsigned char>(byte) & 0xF; }

// Integers.

bool is_signed(KeyType type) { return type == pb::KeyField::int_be || type == pb::KeyField::int_le; }

// Returns the byte that is `rank` bytes below the most significant one, which has the sign.
int get_integer_byte(KeyType type, std::string_view value, std::size_t rank) {
  const bool is_little_endian = type == pb::KeyField::uint_le || type == pb::KeyField::int_le;
  const int byte = static_cast<unsigned char>(value[is_little_endian ? value.size() - 1 - rank : rank]);
  return rank == 0 && is_signed(type) && byte >= 128 ? byte - 256 : byte;
}

int compare_integers(KeyType type, std::string_view left, std::string_view right) {
  for (std::size_t rank = 0; rank < left.size(); ++rank) {
    if (const int order = get_integer_byte(type, left, rank) - get_integer_byte(type, right, rank)) return order;
  }
  return 0;
}

// The write_*_digits() functions return the number of digits, and set `is_negative`.
std::size_t write_integer_digits(KeyType type, std::string_view value, char* digits, bool& is_negative) {
  Uint128 bits = read_integer(type, value);
  is_negative = get_integer_byte(type, value, 0) < 0;
  if (is_negative) bits = -bits;
  char* const limit = digits + kMaxDecimalFieldLength;
  if (bits <= UINT64_MAX) return std::to_chars(digits, limit, static_cast<std::uint64_t>(bits)).ptr - digits;
  return std::to_chars(digits, limit, bits).ptr - digits;
}

// Floating-point numbers.

template <typename Float>
std::optional<long double> convert_float(std::string_view number) {
  Float value = 0;
  const auto [end, error] = std::from_chars(number.begin(), number.end(), value);
  return error == std::errc{} && end == number.end() ? std::optional<long double>(value) : std::nullopt;
}

// Decimal numbers of all three types.

// `magnitude_order` compares the absolute values. `is_zero()` says whether the left one is zero.
template <typename IsZero>
int apply_signs(bool is_left_negative, bool is_right_negative, int magnitude_order, IsZero is_zero) {
  if (is_left_negative == is_right_negative) return is_left_negative ? -magnitude_order : magnitude_order;
  if (magnitude_order == 0 && is_zero()) return 0;
  return is_left_negative ? -1 : 1;
}

// Of the sign codes 0xA to 0xF.
bool is_minus_code(unsigned code) { return code == 0xB || code == 0xD; }

// Compares short strings, for which a call to memcmp costs more than the comparison.
template <typename Projection = std::identity>
int compare_characters(std::string_view left, std::string_view right, Projection project = {}) {
  for (std::size_t index = 0; index < std::min(left.size(), right.size()); ++index) {
    if (left[index] == right[index]) continue;
    const int order =
        project(static_cast<unsigned char>(left[index])) - project(static_cast<unsigned char>(right[index]));
    if (order != 0) return order;
  }
  return compare_scalars(left.size(), right.size());
}

std::string_view drop_last(std::string_view value) { return value.substr(0, value.size() - 1); }

bool is_valid_packed(std::string_view value) {
  return get_high_half(value.back()) <= 9 && get_low_half(value.back()) > 9 &&
         std::ranges::all_of(drop_last(value),
                             [](char byte) { return get_high_half(byte) <= 9 && get_low_half(byte) <= 9; });
}

int compare_packed(std::string_view left, std::string_view right) {
  int order = compare_characters(drop_last(left), drop_last(right));
  if (order == 0) order = compare_scalars(get_high_half(left.back()), get_high_half(right.back()));
  return apply_signs(is_minus_code(get_low_half(left.back())), is_minus_code(get_low_half(right.back())), order, [&] {
    return left.find_first_not_of('\0') == left.size() - 1 && get_high_half(left.back()) == 0;
  });
}

std::size_t write_packed_digits(std::string_view value, char* digits, bool& is_negative) {
  for (const char byte : value) {
    *digits++ = static_cast<char>('0' + get_high_half(byte));
    *digits++ = static_cast<char>('0' + get_low_half(byte));
  }
  is_negative = is_minus_code(get_low_half(value.back()));
  return 2 * value.size() - 1;
}

// The last byte of a zoned number.
struct SignedDigit {
  // Above 9 if the byte is invalid.
  int digit = 0;
  bool is_negative = false;
};

constexpr SignedDigit parse_signed_digit(int byte) {
  if (byte >= 0xA0) return {byte % 16, byte / 16 == 0xB || byte / 16 == 0xD};
  if (byte >= '0' && byte <= '9') return {byte - '0', false};
  if (byte >= 'A' && byte <= 'I') return {byte - 'A' + 1, false};
  if (byte >= 'J' && byte <= 'R') return {byte - 'J' + 1, true};
  if (byte >= 'p' && byte <= 'y') return {byte - 'p', true};
  return {byte == '{' || byte == '}' ? 0 : 10, byte == '}'};
}

// A table, because the branches above depend on the data.
SignedDigit read_signed_digit(std::string_view value) {
  static constexpr std::array<SignedDigit, 256> kSignedDigits = [] {
    std::array<SignedDigit, 256> digits;
    for (std::size_t byte = 0; byte < digits.size(); ++byte) digits[byte] = parse_signed_digit(static_cast<int>(byte));
    return digits;
  }();
  return kSignedDigits[static_cast<unsigned char>(value.back())];
}

struct Zoned {
  // All digits but the last, after optional blanks.
  std::string_view head;
  SignedDigit last;
  bool is_ebcdic = false;
};

// Returns the number if `sign` is a separate sign in the encoding of the last of `digits`.
std::optional<Zoned> parse_separate_sign(char sign, std::string_view digits) {
  const bool is_ebcdic = get_high_half(digits.back()) == 0xF;
  const bool is_negative = sign == (is_ebcdic ? 0x60 : '-');
  if ((!is_negative && sign != (is_ebcdic ? 0x4E : '+')) || !(is_ebcdic || is_digit(digits.back())))
    return std::nullopt;
  return Zoned{drop_last(digits), {static_cast<int>(get_low_half(digits.back())), is_negative}, is_ebcdic};
}

Zoned parse_zoned(std::string_view value) {
  if (value.size() > 1) {
    if (const std::optional<Zoned> number = parse_separate_sign(value.front(), value.substr(1))) return *number;
    if (const std::optional<Zoned> number = parse_separate_sign(value.back(), drop_last(value))) return *number;
  }
  return {drop_last(value), read_signed_digit(value), get_high_half(value.back()) >= 0xA};
}

bool is_valid_zoned(const Zoned& number) {
  const char blank = number.is_ebcdic ? 0x40 : ' ';
  const unsigned zone = number.is_ebcdic ? 0xF : 0x3;
  std::string_view digits = number.head;
  while (digits.starts_with(blank)) digits.remove_prefix(1);
  return number.last.digit <= 9 &&
         std::ranges::all_of(digits, [=](char byte) { return get_high_half(byte) == zone && get_low_half(byte) <= 9; });
}

int compare_zoned(Zoned left, Zoned right) {
  // A separate sign leaves room for one digit less.
  const auto take_extra_digit = [](std::string_view& head, std::size_t other_size) {
    return head.size() > other_size ? static_cast<int>(get_low_half(std::exchange(head, head.substr(1)).front())) : 0;
  };
  int order = take_extra_digit(left.head, right.head.size());
  order -= take_extra_digit(right.head, left.head.size());
  if (order == 0) order = compare_characters(left.head, right.head, [](int byte) { return byte % 16; });
  if (order == 0) order = left.last.digit - right.last.digit;
  return apply_signs(left.last.is_negative, right.last.is_negative, order,
                     [&] { return left.last.digit == 0 && std::ranges::none_of(left.head, get_low_half); });
}

std::size_t write_zoned_digits(const Zoned& number, char* digits, bool& is_negative) {
  for (const char byte : number.head) *digits++ = static_cast<char>('0' + get_low_half(byte));
  *digits = static_cast<char>('0' + number.last.digit);
  is_negative = number.last.is_negative;
  return number.head.size() + 1;
}

// Text.

// The ASCII characters in the order of code page 037.
constexpr std::string_view kCollatingSequence =
    "\000\001\002\003\011\177\013\014\015\016\017\020\021\022\023\010\030\031\034\035\036\037\012\027\033\005\006\007\026\004\024\025\032 .<(+|&!$*);-/,%_>?`:#@'=\"abcdefghijklmnopqr~stuvwxyz^[]{ABCDEFGHI}JKLMNOPQR\\STUVWXYZ0123456789"sv;

int compare_in_ebcdic_order(std::string_view left, std::string_view right) {
  static constexpr std::array<std::uint8_t, 256> kRanks = [] {
    std::array<std::uint8_t, 256> ranks{};
    for (std::size_t rank = 0; rank < kCollatingSequence.size(); ++rank) ranks[kCollatingSequence[rank]] = rank;
    return ranks;
  }();
  return compare_characters(left, right, [](std::size_t character) { return kRanks[character]; });
}

std::string describe_invalid_value(const KeyField& field, std::string_view value) {
  if (!is_blank_value(value)) {
    return fmt::format("has an invalid value in key {}; expected {}", format_key_field(field),
                       describe_valid_values(field.type));
  }
  return fmt::format("has only {0} in key {1}, and no number; to sort such records first, use the key {1}:blanks-first",
                     value.front() == 0 ? "low-values (zero bytes)" : "blanks", format_key_field(field));
}

}  // namespace

Decimal parse_decimal(std::string_view text) {
  const auto take_while = [&](auto predicate) {
    const std::string_view taken(text.begin(), std::ranges::find_if_not(text, predicate));
    text.remove_prefix(taken.size());
    return taken;
  };
  const auto is_blank = [](char character) { return character == ' '; };
  take_while(is_blank);
  Decimal decimal;
  const auto take_sign = [&] {
    decimal.is_negative = text.starts_with('-');
    const bool has_sign = decimal.is_negative || text.starts_with('+');
    text.remove_prefix(has_sign ? 1 : 0);
    return has_sign;
  };
  const bool has_leading_sign = take_sign();
  const std::size_t zero_count = take_while([](char character) { return character == '0'; }).size();
  decimal.integer = take_while(is_digit);
  if (text.starts_with('.')) {
    text.remove_prefix(1);
    decimal.fraction = take_while(is_digit);
  }
  if (!has_leading_sign) take_sign();
  take_while(is_blank);
  decimal.is_valid = text.empty() && zero_count + decimal.integer.size() + decimal.fraction.size() > 0;
  while (decimal.fraction.ends_with('0')) decimal.fraction.remove_suffix(1);
  return decimal;
}

int compare_decimals(const Decimal& left, const Decimal& right) {
  int order = compare_scalars(left.integer.size(), right.integer.size());
  if (order == 0) order = compare_characters(left.integer, right.integer);
  if (order == 0) order = compare_characters(left.fraction, right.fraction);
  return apply_signs(left.is_negative, right.is_negative, order, [&] { return left.is_zero(); });
}

Uint128 read_integer(KeyType type, std::string_view value) {
  Uint128 bits = 0;
  for (std::size_t rank = 0; rank < value.size(); ++rank)
    bits = bits * 256 + static_cast<Uint128>(get_integer_byte(type, value, rank));
  return bits;
}

Decimal read_decimal(KeyType type, std::string_view value, int scale, DigitBuffer& buffer) {
  if (type == pb::KeyField::decimal) return parse_decimal(value);
  Decimal number{.is_valid = true};
  char* begin = buffer.data() + kMaxScale;
  char* end = begin;
  if (type == pb::KeyField::packed) {
    number.is_valid = is_valid_packed(value);
    end += write_packed_digits(value, begin, number.is_negative);
  } else if (type == pb::KeyField::zoned) {
    const Zoned zoned = parse_zoned(value);
    number.is_valid = is_valid_zoned(zoned);
    end += write_zoned_digits(zoned, begin, number.is_negative);
  } else {
    end += write_integer_digits(type, value, begin, number.is_negative);
  }
  char* const point = end - scale;
  while (begin > point) *--begin = '0';
  while (end < point) *end++ = '0';
  while (begin < point && *begin == '0') ++begin;
  while (end > point && end[-1] == '0') --end;
  number.integer = {begin, point};
  number.fraction = {point, end};
  return number;
}

std::string format_decimal(const Decimal& number, int exponent) {
  const std::size_t zero_count = std::abs(exponent);
  std::string text = fmt::format("{0:0<{1}}0{2}{3}{0:0<{1}}", "", zero_count, number.integer, number.fraction);
  text.insert(zero_count + 1 + number.integer.size() + exponent, ".");
  return number.is_negative ? "-" + text : text;
}

double read_float(KeyType type, std::string_view value) {
  const bool is_big_endian = type == pb::KeyField::float_be;
  if (value.size() == sizeof(float)) {
    std::uint32_t bits = 0;
    std::memcpy(&bits, value.data(), sizeof bits);
    return std::bit_cast<float>(is_big_endian ? be32toh(bits) : le32toh(bits));
  }
  std::uint64_t bits = 0;
  std::memcpy(&bits, value.data(), sizeof bits);
  return std::bit_cast<double>(is_big_endian ? be64toh(bits) : le64toh(bits));
}

std::optional<long double> parse_float(std::string_view number, std::size_t length) {
  if (number.starts_with('+') && !number.starts_with("+-")) number.remove_prefix(1);
  const std::optional<long double> nearest =
      length == sizeof(float) ? convert_float<float>(number) : convert_float<double>(number);
  if (!nearest || !std::isfinite(*nearest) || *nearest == 0) return nearest;
  constexpr std::string_view kNonzeroDigits = "123456789";
  const std::string_view mantissa =
      number.substr(0, number.find_last_of(kNonzeroDigits, number.find_first_of("eE")) + 1);
  const auto digit_count = std::ranges::count_if(mantissa.substr(mantissa.find_first_of(kNonzeroDigits)), is_digit);
  const std::optional<long double> exact = convert_float<long double>(number);
  // All digits of a plain integer count.
  if (number.find_first_of(".eE") == std::string_view::npos && std::abs(*nearest) < 0x1p64L) return exact;
  const auto value = static_cast<double>(*nearest);
  // At a power of two, the shortest text that identifies a value need not be its rounded one.
  const std::string shortest =
      length == sizeof(float) ? fmt::to_string(static_cast<float>(value)) : fmt::to_string(value);
  const bool is_same = convert_float<long double>(fmt::format("{:.{}g}", value, digit_count)) == exact ||
                       convert_float<long double>(shortest) == exact ||
                       convert_float<long double>(fmt::to_string(value)) == exact;
  return is_same ? nearest : exact;
}

std::string_view describe_valid_values(KeyType type) {
  switch (type) {
    case pb::KeyField::packed:
      return "packed decimal: digits 0 to 9, and then a sign code A to F";
    case pb::KeyField::zoned:
      return "zoned decimal: ASCII or EBCDIC digits after optional blanks, with an optional sign that is overpunched "
             "on the last digit, or separate in the first or last byte";
    case pb::KeyField::decimal:
      return "a number in ASCII: digits with at most one point, and an optional sign before or after them, between "
             "optional blanks";
    case pb::KeyField::ebcdic:
      return "ASCII text; text that is encoded in EBCDIC needs no key type";
    default:
      return {};
  }
}

int compare_values(KeyType type, std::string_view left, std::string_view right) {
  switch (type) {
    case pb::KeyField::uint_le:
    case pb::KeyField::int_be:
    case pb::KeyField::int_le:
      return compare_integers(type, left, right);
    case pb::KeyField::float_be:
    case pb::KeyField::float_le:
      return compare_floats(read_float(type, left), read_float(type, right));
    case pb::KeyField::packed:
      return compare_packed(left, right);
    case pb::KeyField::zoned:
      return compare_zoned(parse_zoned(left), parse_zoned(right));
    case pb::KeyField::decimal:
      return compare_decimals(parse_decimal(left), parse_decimal(right));
    case pb::KeyField::ebcdic:
      return compare_in_ebcdic_order(left, right);
    default:
      return left.compare(right);
  }
}

int compare_in_field_order(const KeyField& field, std::string_view left, std::string_view right) {
  if (field.blanks_first && (is_blank_value(left) || is_blank_value(right))) {
    return compare_scalars(is_blank_value(right), is_blank_value(left));
  }
  if (field.descending) std::swap(left, right);
  return compare_values(field.type, left, right);
}

bool is_blank_value(std::string_view value) {
  return std::ranges::any_of(" \x40\0"sv,
                             [&](char byte) { return value.find_first_not_of(byte) == std::string_view::npos; });
}

int compare_with_number(KeyType type, std::string_view value, std::string_view number) {
  if (is_float(type))
    return compare_floats<long double>(read_float(type, value), parse_float(number, value.size()).value_or(NAN));
  DigitBuffer buffer;
  return compare_decimals(read_decimal(type, value, /*scale=*/0, buffer), parse_decimal(number));
}

int compare_numbers(const KeyField& field, std::string_view left, std::string_view right) {
  if (!is_float(field.type)) return compare_decimals(parse_decimal(left), parse_decimal(right));
  return compare_floats(parse_float(left, field.length).value_or(NAN), parse_float(right, field.length).value_or(NAN));
}

bool is_valid_number(const KeyField& field, std::string_view number) {
  return is_float(field.type) ? parse_float(number, field.length).has_value() : parse_decimal(number).is_valid;
}

bool is_valid_value(KeyType type, std::string_view value) {
  switch (type) {
    case pb::KeyField::packed:
      return is_valid_packed(value);
    case pb::KeyField::zoned:
      return is_valid_zoned(parse_zoned(value));
    case pb::KeyField::decimal:
      return parse_decimal(value).is_valid;
    case pb::KeyField::ebcdic:
      return std::ranges::all_of(value, [](char byte) { return get_high_half(byte) < 8; });
    default:
      return true;
  }
}

bool is_valid_field_value(const KeyField& field, std::string_view value) {
  return is_valid_value(field.type, value) || (field.blanks_first && is_blank_value(value));
}

void validate_keys(std::span<const KeyField> fields, Bytes records, std::size_t record_size,
                   std::uint64_t first_ordinal) {
  if (std::ranges::all_of(fields, [](const KeyField& field) { return describe_valid_values(field.type).empty(); }))
    return;
  for (std::size_t offset = 0; offset < records.size(); offset += record_size) {
    for (const KeyField& field : fields) {
      const std::string_view value = field.view_bytes(&records[offset]);
      if (is_valid_field_value(field, value)) continue;
      throw InvalidKeyError(first_ordinal + offset / record_size, describe_invalid_value(field, value));
    }
  }
}

}  // namespace pipesort::record
