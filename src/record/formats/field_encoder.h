#pragma once

#include <array>
#include <cstring>
#include <string>
#include <string_view>
#include <unordered_map>

#include "proto/schema.pb.h"
#include "record/key_values.h"
#include "record/schema/text_encoding.h"

namespace pipesort::record {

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

  // `value` is UTF-8, and known to be ASCII if `is_ascii`. Throws InvalidInputError, whose message continues a sentence
  // about the value, and does not contain it.
  void encode_value(std::string_view value, bool is_ascii, char* field) const {
    if (!(copies_ascii_ && is_ascii && value.size() <= length_)) return convert_value(value, field);
    std::memcpy(field, value.data(), value.size());
  }

 private:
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
