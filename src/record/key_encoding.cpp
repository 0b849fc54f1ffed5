#include "record/key_encoding.h"

#include <algorithm>
#include <array>
#include <bit>

namespace pipesort::record {
namespace {

constexpr Uint128 kTopBit = Uint128{1} << 127;
constexpr std::size_t kWindowDigitCount = 2 * sizeof(Uint128);

// By ASCII code.
constexpr std::array<std::uint8_t, 128> kCodePage037 = {
    0x00, 0x01, 0x02, 0x03, 0x37, 0x2D, 0x2E, 0x2F, 0x16, 0x05, 0x25, 0x0B, 0x0C, 0x0D, 0x0E, 0x0F, 0x10, 0x11, 0x12,
    0x13, 0x3C, 0x3D, 0x32, 0x26, 0x18, 0x19, 0x3F, 0x27, 0x1C, 0x1D, 0x1E, 0x1F, 0x40, 0x5A, 0x7F, 0x7B, 0x5B, 0x6C,
    0x50, 0x7D, 0x4D, 0x5D, 0x5C, 0x4E, 0x6B, 0x60, 0x4B, 0x61, 0xF0, 0xF1, 0xF2, 0xF3, 0xF4, 0xF5, 0xF6, 0xF7, 0xF8,
    0xF9, 0x7A, 0x5E, 0x4C, 0x7E, 0x6E, 0x6F, 0x7C, 0xC1, 0xC2, 0xC3, 0xC4, 0xC5, 0xC6, 0xC7, 0xC8, 0xC9, 0xD1, 0xD2,
    0xD3, 0xD4, 0xD5, 0xD6, 0xD7, 0xD8, 0xD9, 0xE2, 0xE3, 0xE4, 0xE5, 0xE6, 0xE7, 0xE8, 0xE9, 0xBA, 0xE0, 0xBB, 0xB0,
    0x6D, 0x79, 0x81, 0x82, 0x83, 0x84, 0x85, 0x86, 0x87, 0x88, 0x89, 0x91, 0x92, 0x93, 0x94, 0x95, 0x96, 0x97, 0x98,
    0x99, 0xA2, 0xA3, 0xA4, 0xA5, 0xA6, 0xA7, 0xA8, 0xA9, 0xC0, 0x4F, 0xD0, 0xA1, 0x07};

Uint128 invert_if(bool condition, Uint128 value) { return value ^ -static_cast<Uint128>(condition); }

Uint128 load_integer(const KeyField& field, Bytes record, bool is_little_endian) {
  const Uint128 bytes = load_left_aligned(record, field.offset);
  return is_little_endian ? reverse_bytes(bytes) << (8 * (sizeof(Uint128) - field.length)) : bytes;
}

// Both zeros have one encoding, and all NaNs the highest.
Uint128 encode_float(Uint128 left_aligned_bits, std::size_t length) {
  constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;
  const bool is_double = length == sizeof(double);
  const auto bits = static_cast<std::uint64_t>(left_aligned_bits >> 64) & (is_double ? UINT64_MAX : UINT64_MAX << 32);
  const std::uint64_t magnitude = bits & ~kSignBit;
  const std::uint64_t infinity = is_double ? std::uint64_t{0x7FF0} << 48 : std::uint64_t{0x7F80} << 48;
  const std::uint64_t negation = -(bits >> 63);
  return magnitude > infinity ? ~Uint128{0} : Uint128{kSignBit + (magnitude ^ negation) - negation} << 64;
}

// Returns the low half of each byte of `bytes`, in the high 64 bits.
Uint128 pack_digits(Uint128 bytes) {
  const auto pack_word = [](std::uint64_t word) {
    word &= 0x0F0F0F0F0F0F0F0F;
    word = (word | word >> 4) & 0x00FF00FF00FF00FF;
    word = (word | word >> 8) & 0x0000FFFF0000FFFF;
    return (word | word >> 16) & UINT32_MAX;
  };
  return Uint128{pack_word(bytes >> 64) << 32 | pack_word(static_cast<std::uint64_t>(bytes))} << 64;
}

// Clears all but the first `count` half bytes.
Uint128 keep_digits(Uint128 digits, std::size_t count) {
  return count < kWindowDigitCount ? digits & ~(~Uint128{0} >> (4 * count)) : digits;
}

// Returns the first 32 digits of those at offsets [begin, end), one in each half byte, followed by zeros.
Uint128 load_digits(Bytes record, std::size_t begin, std::size_t end) {
  if (begin >= end) return 0;
  Uint128 digits = pack_digits(load_left_aligned(record, begin));
  if (end - begin > sizeof(Uint128)) digits |= pack_digits(load_left_aligned(record, begin + sizeof(Uint128))) >> 64;
  return keep_digits(digits, end - begin);
}

// A half byte for the sign, and then all digits, which are inverted in a negative number.
// `get_digits(index)` returns 32 digits from that index on.
template <typename GetDigits>
Uint128 encode_fixed_point(std::size_t digit_count, bool has_minus_sign, std::size_t start, GetDigits get_digits) {
  Uint128 all_digits = get_digits(0);
  const Uint128 window = start == 0 ? all_digits >> 4 : get_digits(2 * start - 1);
  for (std::size_t index = kWindowDigitCount; index < digit_count; index += kWindowDigitCount)
    all_digits |= get_digits(index);
  return invert_if(has_minus_sign && all_digits != 0, window) ^ (start == 0 ? kTopBit : 0);
}

Uint128 encode_packed(const KeyField& field, Bytes record, std::size_t start) {
  const std::size_t digit_count = 2 * field.length - 1;
  const int sign = std::to_integer<int>(record[field.offset + field.length - 1]) & 0xF;
  return encode_fixed_point(digit_count, sign == 0xB || sign == 0xD, start, [&](std::size_t index) {
    const std::size_t offset = field.offset + index / 2;
    const Uint128 digits = index % 2 == 0 ? load_left_aligned(record, offset)
                                          : Uint128{std::to_integer<std::uint8_t>(record[offset])} << 124 |
                                                load_left_aligned(record, offset + 1) >> 4;
    return keep_digits(digits, digit_count - index);
  });
}

// By the last byte of a zoned number: its digit, plus 0x10 for a minus sign.
constexpr std::array<std::uint8_t, 256> kOverpunches = [] {
  std::array<std::uint8_t, 256> table{};
  for (std::size_t byte = 0; byte < table.size(); ++byte) {
    const std::size_t zone = byte >> 4;
    table[byte] = (byte & 0xF) | (zone == 0x7 || zone == 0xB || zone == 0xD ? 0x10 : 0);
  }
  for (std::size_t digit = 0; digit <= 9; ++digit) {
    table["{ABCDEFGHI"[digit]] = digit;
    table["}JKLMNOPQR"[digit]] = digit | 0x10;
  }
  return table;
}();

// The low half of a blank is zero, in ASCII as in EBCDIC.
Uint128 encode_overpunched(const KeyField& field, Bytes record, std::size_t start) {
  const std::size_t last_offset = field.offset + field.length - 1;
  const std::uint8_t overpunch = kOverpunches[std::to_integer<std::size_t>(record[last_offset])];
  return encode_fixed_point(field.length, overpunch >= 0x10, start, [&](std::size_t index) {
    const Uint128 digits = load_digits(record, field.offset + index, last_offset);
    const std::size_t last_index = field.length - 1 - index;
    return last_index < kWindowDigitCount ? digits | Uint128{overpunch} << 124 >> (4 * last_index) : digits;
  });
}

// A number with a separate sign is encoded as the overpunched one of the same length.
Uint128 encode_zoned(const KeyField& field, Bytes record, std::size_t start) {
  constexpr char kEbcdicPlus = 0x4E;
  const auto is_minus = [](char byte) { return byte == '-' || byte == 0x60; };
  const std::string_view value = field.view_bytes(record.data());
  const bool is_leading = is_minus(value.front()) || value.front() == '+' || value.front() == kEbcdicPlus;
  // After an ASCII digit, EBCDIC's plus sign is the overpunch N.
  if (value.size() == 1 || !(is_leading || is_minus(value.back()) || value.back() == '+' ||
                             (value.back() == kEbcdicPlus && (value[value.size() - 2] & 0x80) != 0))) {
    return encode_overpunched(field, record, start);
  }
  std::array<char, kMaxDecimalFieldLength + 1> digits{};
  value.copy(digits.data() + 1, value.size() - 1, is_leading ? 1 : 0);
  char& last_digit = digits[value.size() - 1];
  last_digit =
      static_cast<char>((last_digit & 0xF) | (is_minus(is_leading ? value.front() : value.back()) ? 'p' : '0'));
  return encode_overpunched({.length = field.length}, std::as_bytes(std::span(digits)), start);
}

// Bit i of each mask stands for byte i of a decimal field.
struct DecimalMasks {
  std::uint64_t nonzero_digits = 0;
  std::uint64_t digits = 0;
  std::uint64_t points = 0;
  std::uint64_t minus_signs = 0;
};

// Classifies 8 characters at a time, without a branch that depends on them.
DecimalMasks classify_characters(const KeyField& field, Bytes record) {
  constexpr std::uint64_t kOnes = 0x0101010101010101;
  DecimalMasks masks;
  for (std::size_t index = 0; index < field.length; index += sizeof(std::uint64_t)) {
    const auto word = static_cast<std::uint64_t>(load_left_aligned(record, field.offset + index) >> 64) & 0x7F * kOnes;
    const std::uint64_t field_bits = (std::uint64_t{1} << field.length) - 1;
    const auto find_at_least = [=](std::uint64_t character) {
      return (((word + (0x80 - character) * kOnes) >> 7 & kOnes) * 0x8040201008040201 >> 56) << index & field_bits;
    };
    masks.nonzero_digits |= find_at_least('1');
    masks.digits |= find_at_least('0');
    masks.points |= find_at_least('.') & ~masks.digits;
    masks.minus_signs |= find_at_least('-') & ~masks.digits & ~masks.points;
  }
  return masks;
}

// A byte with the sign and the position of the first significant digit, and then the digits from that one on.
Uint128 encode_decimal(const KeyField& field, Bytes record, std::size_t start) {
  const DecimalMasks masks = classify_characters(field, record);
  if (masks.nonzero_digits == 0) return start == 0 ? kTopBit : 0;
  const std::size_t first_index = std::countr_zero(masks.nonzero_digits);
  const std::size_t end_index = std::bit_width(masks.digits);
  const std::size_t point_index = masks.points != 0 ? std::countr_zero(masks.points) : end_index;
  const std::size_t integer_count = subtract_saturating(point_index, first_index);
  const std::size_t skipped_count = start == 0 ? 0 : 2 * (start - 1);
  const std::size_t fraction_index =
      std::max(first_index, point_index + 1) + subtract_saturating(skipped_count, integer_count);
  Uint128 window = load_digits(record, field.offset + first_index + skipped_count, field.offset + point_index);
  if (const std::size_t count = subtract_saturating(integer_count, skipped_count); count < kWindowDigitCount)
    window |= load_digits(record, field.offset + fraction_index, field.offset + end_index) >> (4 * count);
  // It is between 0x81 and 0xFF, since a field has at most 63 characters.
  const std::size_t exponent = 0xC0 + point_index - first_index;
  return invert_if(masks.minus_signs != 0, start == 0 ? Uint128{exponent} << 120 | window >> 8 : window);
}

Uint128 encode_ebcdic(const KeyField& field, Bytes record, std::size_t start) {
  std::array<std::byte, sizeof(Uint128)> bytes{};
  const Bytes text = record.subspan(field.offset + start, std::min(field.length - start, bytes.size()));
  std::ranges::transform(text, bytes.begin(), [](std::byte character) {
    return std::byte{kCodePage037[std::to_integer<std::size_t>(character) % kCodePage037.size()]};
  });
  return load_big_endian(bytes.data());
}

// In a valid field that ends with a blank or a zero byte, only a number can have a different byte.
bool has_no_digit(std::string_view value) {
  const char last = value.back();
  return (last == ' ' || last == 0x40 || last == 0) && value.find_first_not_of(last) == std::string_view::npos;
}

}  // namespace

Uint128 encode_typed_window(const KeyField& field, Bytes record, std::size_t start) {
  // The encoding of a number has both zero bits and one bits.
  if (field.blanks_first && has_no_digit(field.view_bytes(record.data()))) return invert_if(field.descending, 0);
  switch (field.type) {
    case pb::KeyField::uint_le:
      return load_integer(field, record, /*is_little_endian=*/true) << (8 * start);
    case pb::KeyField::int_be:
    case pb::KeyField::int_le:
      return (load_integer(field, record, field.type == pb::KeyField::int_le) ^ kTopBit) << (8 * start);
    case pb::KeyField::float_be:
    case pb::KeyField::float_le:
      return encode_float(load_integer(field, record, field.type == pb::KeyField::float_le), field.length)
             << (8 * start);
    case pb::KeyField::packed:
      return encode_packed(field, record, start);
    case pb::KeyField::zoned:
      return encode_zoned(field, record, start);
    case pb::KeyField::decimal:
      return encode_decimal(field, record, start);
    default:
      return encode_ebcdic(field, record, start);
  }
}

}  // namespace pipesort::record
