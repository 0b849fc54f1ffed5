#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "record/key_field.h"

namespace pipesort::record {

struct KeyLine {
  // Counted from 1.
  std::size_t number = 0;
  std::string text;
};

// Returns the distinct nonempty lines of a file of keys. Lines end with LF or CRLF, or with CR if there is no LF. A
// file that begins with a UTF-16 byte order mark is converted to UTF-8. Throws InvalidInputError, which names the
// command-line option `option`.
std::vector<KeyLine> split_key_lines(std::string_view option, std::string_view bytes);

// Describes what suggests that `line` has more than a key, such as the quotes of a CSV file.
std::optional<std::string_view> find_stray_characters(std::string_view line, int field_count);

// For a line with stray characters, returns each value that its first key field can have without them. Returns none
// unless the line has only ASCII letters, digits, blanks, hyphens, column separators, and apostrophes at its start
// or within a word.
std::vector<std::string> list_first_values(std::string_view line, int field_count);

// Returns the values of `line` for the first key fields. A tab in the last key field is part of its value.
std::vector<std::string> split_key_values(std::string_view line, std::size_t field_count);

// Removes a pair of ASCII or typographic quotes from each value that has only blanks, brackets, commas and semicolons
// outside them.
std::vector<std::string> remove_enclosing_quotes(std::vector<std::string> values);

// Returns whether the value of a text field looks like 4.1E+07, whose digits a spreadsheet has dropped.
bool has_scientific_notation(const std::vector<std::string>& values, std::span<const KeyField> fields);

// Returns what `values` were if a program has taken text fields for numbers, and so has added thousands separators or
// ".0", or dropped leading zeros. The result does not include `values`.
std::vector<std::vector<std::string>> list_original_spellings(const std::vector<std::string>& values,
                                                              std::span<const KeyField> fields);

}  // namespace pipesort::record
