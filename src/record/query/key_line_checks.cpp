#include "record/query/key_line_checks.h"

#include <algorithm>

#include "util/error.h"

namespace pipesort::record {
namespace {

[[noreturn]] void refuse_unmatched_line(std::string_view option, const KeyLine& line, std::string_view description) {
  throw InvalidInputError("{}: line {} matches no record, and has {}; if that is part of the key, use --hex", option,
                          line.number, description);
}

}  // namespace

bool is_blank_line(const KeyLine& line) { return line.text.find_first_not_of(" \t") == std::string::npos; }

void refuse_invalid_line(std::string_view option, const KeyLine& line, int field_count, std::string_view message) {
  const std::optional<std::string_view> cause = find_stray_characters(line.text, field_count);
  throw InvalidInputError("{}: line {}: {}{}{}", option, line.number, message, cause ? "; the line has " : "",
                          cause.value_or(""));
}

void check_matched_line(std::string_view option, const KeyLine& line) {
  if (!is_blank_line(line)) return;
  throw InvalidInputError(
      "{}: line {} has only blanks or tabs, and matches records with a blank key; remove it, or use --hex", option,
      line.number);
}

void check_unmatched_line(std::string_view option, const KeyLine& line, const std::vector<KeyField>& fields,
                          const KeyProbe& has_records) {
  if (is_blank_line(line)) return;
  const int field_count = static_cast<int>(fields.size());
  const std::vector<std::string> values = split_key_values(line.text, fields.size());
  if (const std::optional<std::string_view> description = find_stray_characters(line.text, field_count)) {
    const std::vector<std::string> first_values = list_first_values(line.text, field_count);
    const auto may_have_records = [&](const std::string& value) {
      return has_records({value}) || has_scientific_notation({value}, fields) ||
             std::ranges::any_of(list_original_spellings({value}, fields), has_records);
    };
    if (first_values.empty() || std::ranges::any_of(first_values, may_have_records)) {
      refuse_unmatched_line(option, line, *description);
    }
  }
  if (const auto unquoted_values = remove_enclosing_quotes(values);
      unquoted_values != values && has_records(unquoted_values)) {
    refuse_unmatched_line(option, line, "quotation marks");
  }
  if (has_scientific_notation(values, fields)) refuse_unmatched_line(option, line, "a number in scientific notation");
  if (std::ranges::any_of(list_original_spellings(values, fields), has_records)) {
    refuse_unmatched_line(option, line,
                          "a number that the dataset has with leading zeros, or without separators or a fraction");
  }
}

void check_unmatched_file(std::string_view option, const std::vector<KeyLine>& lines, int field_count) {
  for (const KeyLine& line : lines) {
    if (line.text.find_first_of(",;") == std::string::npos) continue;
    if (const auto description = find_stray_characters(line.text, field_count))
      refuse_unmatched_line(option, line, *description);
  }
}

}  // namespace pipesort::record
