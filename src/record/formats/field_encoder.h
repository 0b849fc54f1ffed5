#pragma once

#include <array>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>

#include "proto/schema.pb.h"
#include "record/key_values.h"
#include "record/parquet/short_copy.h"
#include "record/schema/text_encoding.h"

namespace pipesort::record {

inline constexpr auto kPowersOfTen = [] {
  std::array<std::uint64_t, 20> powers{1};
  for (std::size_t index = 1; index < powers.size(); ++index) powers[index] = 10 * powers[index - 1];
  return powers;
}();

// The number magnitude / 10^scale, with its sign.
struct ScaledNumber {
  Uint128 magnitude = 0;
  bool is_negative = false;
  std::uint32_t scale = 0;
};

// Returns its text, with `scale` digits behind the point. Throws InvalidInputError if `buffer` is too small.
std::string_view format_scaled_number(const ScaledNumber& number, std::span<char> buffer);

// Returns the valid `number` without leading and trailing zeros.
std::string format_shortest_decimal(const Decimal& number);

// The number mantissa x 10^exponent.
struct ScientificNumber {
  Decimal mantissa;
  int exponent = 0;
  // Those of the mantissa as it is written, with trailing zeros.
  int fraction_digit_count = 0;
};

// Returns nothing unless `text` has the form of 1.5e-07. The result points into it.
std::optional<ScientificNumber> parse_scientific(std::string_view text);

// The inverse of an encoding. Immutable.
class CharacterCodes {
 public:
  explicit CharacterCodes(const TextEncoding& encoding);

  const TextEncoding& get_encoding() const { return encoding_; }
  // Removes the first character from the UTF-8 `text`, and returns its byte, or -1 if the code page lacks it.
  int take_character(std::string_view& text) const;

 private:
  const TextEncoding& encoding_;
  std::array<int, 128> ascii_codes_{};
  std::unordered_map<std::string_view, int> other_codes_;
};

// Converts text, as CsvFormatter prints it, to the bytes of a field. It never cuts or rounds a value. Immutable.
class FieldEncoder {
 public:
  // `codes` are those of the field's encoding, and must outlive the object.
  FieldEncoder(const pb::SchemaField& field, const CharacterCodes& codes);

  // Returns the byte with which the caller must fill the field before encode_value().
  char get_padding() const { return type_ == pb::SchemaField::decimal ? ' ' : codes_->get_encoding().get_blank(); }

  bool has_decimal_digits() const {
    return is_zoned() || type_ == pb::SchemaField::packed || type_ == pb::SchemaField::decimal;
  }
  // `value` is UTF-8, and known to be ASCII if `is_ascii`. Throws InvalidInputError, whose message continues a sentence
  // about the value, and does not contain it.
  void encode_value(std::string_view value, bool is_ascii, char* field) const {
    if (!(copies_ascii_ && is_ascii && value.size() <= length_)) return convert_value(value, field);
    copy_short(value, field);
  }

  // The same for a numeric field, and mostly without the detour of text.
  void encode_number(const ScaledNumber& number, char* field) const;
  // Returns false unless the field is floating-point, and holds exactly `number`.
  bool try_encode_exact_float(double number, char* field) const;

 private:
  bool is_zoned() const { return type_ == pb::SchemaField::zoned || type_ == pb::SchemaField::zoned_leading; }
  bool is_floating_point() const { return type_ == pb::SchemaField::float_be || type_ == pb::SchemaField::float_le; }
  template <typename Float>
  void store_float(Float number, char* field) const;
  void convert_value(std::string_view value, char* field) const;
  void encode_text(std::string_view value, char* field) const;
  void encode_hex(std::string_view value, char* field) const;
  template <typename Float>
  void encode_float(std::string_view value, char* field) const;
  void encode_decimal_text(std::string_view value, const Decimal& number, char* field) const;
  // Returns the digits of `number` times 10^scale, possibly with leading zeros.
  std::string_view scale_number(const Decimal& number, DigitBuffer& buffer) const;
  // These return false if the number is out of range.
  bool try_encode_integer(std::string_view digits, bool is_negative, char* field) const;
  bool try_store_integer(Uint128 magnitude, bool is_negative, char* field) const;
  bool try_encode_packed(std::string_view digits, bool is_negative, char* field) const;
  bool try_encode_zoned(std::string_view digits, bool is_negative, char* field) const;
  [[noreturn]] void throw_out_of_range() const;

  pb::SchemaField::Type type_;
  std::size_t length_;
  int scale_;
  const CharacterCodes* codes_;
  bool copies_ascii_;
};

}  // namespace pipesort::record
