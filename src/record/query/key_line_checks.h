#pragma once

#include <functional>

#include "record/query/key_lines.h"

// A key without records is no error, unless its spelling may have hidden them. These checks throw InvalidInputError for
// such a line of the file of the command-line option `option`, and name it only by its number.
namespace pipesort::record {

// The distinct lines of a file of keys that match no record.
struct UnmatchedKeys {
  std::size_t unmatched_count = 0;
  std::size_t key_count = 0;
  // Counted from 1.
  std::size_t first_line_number = 0;
};

// Returns whether any record has these values in its first key fields.
using KeyProbe = std::function<bool(const std::vector<std::string>& values)>;

bool is_blank_line(const KeyLine& line);

// For a line whose values do not suit the key, for the reason in `message`.
[[noreturn]] void refuse_invalid_line(std::string_view option, const KeyLine& line, int field_count,
                                      std::string_view message);
void check_matched_line(std::string_view option, const KeyLine& line);
void check_unmatched_line(std::string_view option, const KeyLine& line, const std::vector<KeyField>& fields,
                          const KeyProbe& has_records);
// For a file of which no line matches. It may be a CSV file whose keys are in later columns.
void check_unmatched_file(std::string_view option, const std::vector<KeyLine>& lines, int field_count);

}  // namespace pipesort::record
