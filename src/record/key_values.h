#pragma once

#include "record/key_field.h"
#include "util/buffer.h"
#include "util/error.h"

// The values of key fields, for the proof and for lookups. This code reads the raw bytes of a field, and shares nothing
// with the sorter's encoding, so that a defect there cannot hide itself. docs/keys.md defines the types.
namespace pipesort::record {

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
