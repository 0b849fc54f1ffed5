#include "record/key_values.h"

#include <endian.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>

#include "util/hex.h"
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

std::string format_integer(KeyType type, std::string_view value) {
  Uint128 bits = 0;
  for (std::size_t rank = 0; rank < value.size(); ++rank)
    bits = bits * 256 + static_cast<Uint128>(get_integer_byte(type, value, rank));
  return get_integer_byte(type, value, 0) < 0 ? fmt::format("-{}", -bits) : fmt::format("{}", bits);
}

// Floating-point numbers.

bool is_float(KeyType type) { return type == pb::KeyField::float_be || type == pb::KeyField::float_le; }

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

int compare_floats(double left, double right) {
  if (std::isunordered(left, right)) return compare_scalars(std::isnan(left), std::isnan(right));
  return compare_scalars(left, right);
}

std::optional<double> parse_float(std::string_view number, std::size_t length) {
  if (number.starts_with('+') && !number.starts_with("+-")) number.remove_prefix(1);
  const auto parse = [&](auto value) {
    const auto [end, error] = std::from_chars(number.begin(), number.end(), value);
    return error == std::errc{} && end == number.end() ? std::optional<double>(value) : std::nullopt;
  };
  return length == sizeof(float) ? parse(0.0F) : parse(0.0);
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

std::string format_packed(std::string_view value) {
  return fmt::format("{}{}", is_minus_code(get_low_half(value.back())) ? "-" : "", drop_last(encode_hex(value)));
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

bool is_valid_zoned(std::string_view value) {
  const bool is_ebcdic = get_high_half(value.back()) >= 0xA;
  const char blank = is_ebcdic ? 0x40 : ' ';
  const unsigned zone = is_ebcdic ? 0xF : 0x3;
  std::string_view digits = drop_last(value);
  while (digits.starts_with(blank)) digits.remove_prefix(1);
  return read_signed_digit(value).digit <= 9 &&
         std::ranges::all_of(digits, [=](char byte) { return get_high_half(byte) == zone && get_low_half(byte) <= 9; });
}

int compare_zoned(std::string_view left, std::string_view right) {
  const SignedDigit left_last = read_signed_digit(left);
  const SignedDigit right_last = read_signed_digit(right);
  int order = compare_characters(drop_last(left), drop_last(right), [](int byte) { return byte % 16; });
  if (order == 0) order = left_last.digit - right_last.digit;
  return apply_signs(left_last.is_negative, right_last.is_negative, order,
                     [&] { return left_last.digit == 0 && std::ranges::none_of(drop_last(left), get_low_half); });
}

std::string format_zoned(std::string_view value) {
  const SignedDigit last = read_signed_digit(value);
  std::string text = last.is_negative ? "-" : "";
  for (const char byte : drop_last(value)) text += static_cast<char>('0' + get_low_half(byte));
  return text + std::to_string(last.digit);
}

struct Decimal {
  bool is_valid = false;
  bool is_negative = false;
  // Without leading zeros.
  std::string_view integer;
  // Without trailing zeros.
  std::string_view fraction;
};

Decimal parse_decimal(std::string_view text) {
  const auto take_while = [&](auto predicate) {
    const std::string_view taken(text.begin(), std::ranges::find_if_not(text, predicate));
    text.remove_prefix(taken.size());
    return taken;
  };
  const auto is_blank = [](char character) { return character == ' '; };
  take_while(is_blank);
  Decimal decimal{.is_negative = text.starts_with('-')};
  text.remove_prefix(decimal.is_negative || text.starts_with('+') ? 1 : 0);
  const std::size_t zero_count = take_while([](char character) { return character == '0'; }).size();
  decimal.integer = take_while(is_digit);
  if (text.starts_with('.')) {
    text.remove_prefix(1);
    decimal.fraction = take_while(is_digit);
  }
  take_while(is_blank);
  decimal.is_valid = text.empty() && zero_count + decimal.integer.size() + decimal.fraction.size() > 0;
  while (decimal.fraction.ends_with('0')) decimal.fraction.remove_suffix(1);
  return decimal;
}

int compare_decimals(const Decimal& left, const Decimal& right) {
  int order = compare_scalars(left.integer.size(), right.integer.size());
  if (order == 0) order = compare_characters(left.integer, right.integer);
  if (order == 0) order = compare_characters(left.fraction, right.fraction);
  return apply_signs(left.is_negative, right.is_negative, order,
                     [&] { return left.integer.empty() && left.fraction.empty(); });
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

// Returns nothing for a type of which all values are valid.
std::string_view describe_valid_values(KeyType type) {
  switch (type) {
    case pb::KeyField::packed:
      return "packed decimal: digits 0 to 9, and then a sign code A to F";
    case pb::KeyField::zoned:
      return "zoned decimal: ASCII or EBCDIC digits after optional blanks, of which the last may carry the sign";
    case pb::KeyField::decimal:
      return "a number in ASCII: an optional sign, and digits with at most one point, between optional blanks";
    case pb::KeyField::ebcdic:
      return "ASCII text; text that is encoded in EBCDIC needs no key type";
    default:
      return {};
  }
}

}  // namespace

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
      return compare_zoned(left, right);
    case pb::KeyField::decimal:
      return compare_decimals(parse_decimal(left), parse_decimal(right));
    case pb::KeyField::ebcdic:
      return compare_in_ebcdic_order(left, right);
    default:
      return left.compare(right);
  }
}

int compare_with_number(KeyType type, std::string_view value, std::string_view number) {
  if (is_float(type)) return compare_floats(read_float(type, value), parse_float(number, value.size()).value_or(NAN));
  const auto compare_text = [&](std::string_view text) {
    return compare_decimals(parse_decimal(text), parse_decimal(number));
  };
  if (type == pb::KeyField::decimal) return compare_text(value);
  if (type == pb::KeyField::packed) return compare_text(format_packed(value));
  return compare_text(type == pb::KeyField::zoned ? format_zoned(value) : format_integer(type, value));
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
      return is_valid_zoned(value);
    case pb::KeyField::decimal:
      return parse_decimal(value).is_valid;
    case pb::KeyField::ebcdic:
      return std::ranges::all_of(value, [](char byte) { return get_high_half(byte) < 8; });
    default:
      return true;
  }
}

void validate_keys(std::span<const KeyField> fields, Bytes records, std::size_t record_size,
                   std::uint64_t first_ordinal) {
  if (std::ranges::all_of(fields, [](const KeyField& field) { return describe_valid_values(field.type).empty(); }))
    return;
  for (std::size_t offset = 0; offset < records.size(); offset += record_size) {
    for (const KeyField& field : fields) {
      if (is_valid_value(field.type, field.view_bytes(&records[offset]))) continue;
      throw InvalidKeyError(first_ordinal + offset / record_size,
                            fmt::format("has an invalid value in key {}; expected {}", format_key_field(field),
                                        describe_valid_values(field.type)));
    }
  }
}

}  // namespace pipesort::record
