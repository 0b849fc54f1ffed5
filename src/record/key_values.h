#pragma once

#include <array>
#include <cmath>

#include "record/key_field.h"
#include "util/buffer.h"
#include "util/error.h"
#include "util/numeric.h"

// The values of key fields, for the proof and for lookups. This code reads the raw bytes of a field, and shares nothing
// with the sorter's encoding, so that a defect there cannot hide itself. docs/keys.md defines the types.
namespace pipesort::record {

// The most digits by which an implied decimal point may be moved, in either direction.
inline constexpr int kMaxScale = 63;

// An exact number, as ASCII digits.
struct Decimal {
  bool is_valid = false;
  // A zero may have either sign.
  bool is_negative = false;
  // Without leading zeros.
  std::string_view integer;
  // Without trailing zeros.
  std::string_view fraction;

  bool is_zero() const { return integer.empty() && fraction.empty(); }
};

// Holds the digits of any number with any scale, and at least 16 bytes after them.
using DigitBuffer = std::array<char, 2 * kMaxScale + 2 * kMaxDecimalFieldLength + 16>;

// Parses a value of the type decimal, of any length. The result points into `text`.
Decimal parse_decimal(std::string_view text);

// Returns the value of an integer field, in two's complement.
Uint128 read_integer(KeyType type, std::string_view value);

// Returns the value of an integer, packed or zoned field, divided by 10^scale, with its digits in `buffer`. A field of
// the type decimal has its own point, so it is only parsed.
Decimal read_decimal(KeyType type, std::string_view value, int scale, DigitBuffer& buffer);

// Compares two valid numbers, like memcmp.
int compare_decimals(const Decimal& left, const Decimal& right);

// Returns the valid `number` times 10^exponent, as a value of the type decimal.
std::string format_decimal(const Decimal& number, int exponent = 0);

inline bool is_float(KeyType type) { return type == pb::KeyField::float_be || type == pb::KeyField::float_le; }
double read_float(KeyType type, std::string_view value);

// Returns the floating-point value of `length` bytes that agrees with `number` up to its last nonzero digit, as the
// nearest one does for 0.1. If there is none, as for 16777217 in four bytes, the result lies between two such values.
std::optional<long double> parse_float(std::string_view number, std::size_t length);

// All NaNs are equal, and above infinity.
template <typename Float>
int compare_floats(Float left, Float right) {
  if (std::isunordered(left, right)) return static_cast<int>(std::isnan(left)) - static_cast<int>(std::isnan(right));
  return static_cast<int>(left > right) - static_cast<int>(left < right);
}

// Compares two values of one type and length in ascending order, like memcmp. The result for an invalid value is
// arbitrary. Values of a text type may also be prefixes, and differ in length.
int compare_values(KeyType type, std::string_view left, std::string_view right);

// The same in the order of `field`: with its direction, and with blank values first if it allows them.
int compare_in_field_order(const KeyField& field, std::string_view left, std::string_view right);

// Returns whether all bytes are ASCII blanks, all are EBCDIC blanks, or all are zero, which COBOL calls low-values.
bool is_blank_value(std::string_view value);

// Compares the value of a numeric field with `number`, for which is_valid_number() must hold, in ascending order. For a
// floating-point field, `number` is first rounded to the field's precision.
int compare_with_number(KeyType type, std::string_view value, std::string_view number);

// Compares two such numbers as values of `field`.
int compare_numbers(const KeyField& field, std::string_view left, std::string_view right);

// Returns whether `number` is a value of type decimal, or for a floating-point field one that std::from_chars() reads.
bool is_valid_number(const KeyField& field, std::string_view number);

bool is_valid_value(KeyType type, std::string_view value);
// For error messages. Returns nothing for a type of which all values are valid.
std::string_view describe_valid_values(KeyType type);
// Also accepts a blank value if `field` does.
bool is_valid_field_value(const KeyField& field, std::string_view value);

// The message continues a sentence that names the record. It names the field, but not its content.
class InvalidKeyError : public InvalidInputError {
 public:
  InvalidKeyError(std::uint64_t ordinal, const std::string& description)
      : InvalidInputError("{}", description), ordinal_(ordinal) {}

  std::uint64_t get_ordinal() const { return ordinal_; }

 private:
  std::uint64_t ordinal_;
};

// Throws InvalidKeyError for the first of the raw `records` that has an invalid value in one of `fields`.
void validate_keys(std::span<const KeyField> fields, Bytes records, std::size_t record_size,
                   std::uint64_t first_ordinal);

}  // namespace pipesort::record
