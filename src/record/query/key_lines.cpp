#include "record/query/key_lines.h"

#include <algorithm>
#include <array>
#include <locale>
#include <set>
#include <unordered_set>

#include "util/error.h"
#include "util/utf16.h"
#include "util/utf8.h"

namespace pipesort::record {
namespace {

constexpr std::string_view kDigits = "0123456789";

// A separator that is followed by a blank is more likely a part of a name.
bool has_column_separator(std::string_view line) {
  return std::ranges::adjacent_find(line, [](char byte, char next_byte) {
           return (byte == ',' || byte == ';') && next_byte != ' ';
         }) != line.end();
}

// Knows the spaces and format characters of Unicode's punctuation, and the no-break space of Windows-1252.
bool has_invisible_character(std::string_view line) {
  using Range = std::pair<std::string_view, std::string_view>;
  constexpr std::array kRanges = {Range("\x7F", "\x7F"),
                                  Range("\u00A0", "\u00A0"),
                                  Range("\u00AD", "\u00AD"),
                                  Range("\u2000", "\u200F"),
                                  Range("\u2028", "\u202F"),
                                  Range("\u205F", "\u206F"),
                                  Range(kByteOrderMark, kByteOrderMark)};
  for (std::size_t offset = 0; offset < line.size(); ++offset) {
    for (const auto& [first, last] : kRanges) {
      const std::string_view character = line.substr(offset, first.size());
      if (first <= character && character <= last) return true;
    }
  }
  return line.find('\xA0') != std::string_view::npos && replace_invalid_utf8(line) != line;
}

bool has_control_character(std::string_view line) {
  return std::ranges::any_of(line, [](unsigned char byte) { return byte < ' ' && byte != '\t'; });
}

std::string_view trim_characters(std::string_view text, std::string_view characters) {
  text.remove_prefix(std::min(text.find_first_not_of(characters), text.size()));
  return text.substr(0, text.find_last_not_of(characters) + 1);
}

bool consists_of(std::string_view text, std::string_view characters) {
  return !text.empty() && text.find_first_not_of(characters) == std::string_view::npos;
}

// Without a fraction, a negative exponent is more likely a part of an identifier.
bool is_scientific_notation(std::string_view value) {
  const std::size_t offset = value.find_first_of("Ee");
  if (offset == std::string_view::npos || offset + 2 >= value.size()) return false;
  const std::string_view mantissa = value.substr(0, offset);
  const bool has_fraction = mantissa.find_first_of(".,") != std::string_view::npos;
  return consists_of(mantissa, "-0123456789.,") && consists_of(value.substr(offset + 2), kDigits) &&
         (value[offset + 1] == '+' || (value[offset + 1] == '-' && has_fraction));
}

// Returns nothing unless `value` is a whole number, such as 1,200.00.
std::optional<std::string> extract_digits(std::string_view value) {
  const std::size_t point_offset = value.find('.');
  if (point_offset != std::string_view::npos && !consists_of(value.substr(point_offset + 1), "0")) return std::nullopt;
  std::string digits(value.substr(0, point_offset));
  std::erase(digits, ',');
  return consists_of(digits, kDigits) ? std::optional(digits) : std::nullopt;
}

}  // namespace

std::vector<KeyLine> split_key_lines(std::string_view option, std::string_view bytes) {
  const std::string converted_text = convert_marked_utf16(option, bytes);
  std::string_view text = converted_text;
  const char terminator = text.find('\n') == std::string_view::npos ? '\r' : '\n';
  std::vector<KeyLine> lines;
  std::unordered_set<std::string_view> known_lines;
  for (std::size_t number = 1; !text.empty(); ++number) {
    std::string_view line = text.substr(0, text.find(terminator));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    // Each of several concatenated files may have a mark.
    while (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (!line.empty() && known_lines.insert(line).second) lines.push_back({number, std::string(line)});
  }
  return lines;
}

std::optional<std::string_view> find_stray_characters(std::string_view line, int field_count) {
  const auto tab_count = std::ranges::count(line, '\t');
  if (tab_count >= field_count) return "more tab-separated values than the key has fields";
  if (line.starts_with('"') || line.ends_with('"') || line.starts_with('\'')) return "quotation marks";
  if (line.ends_with(',') || line.ends_with(';') || line.ends_with('\t')) return "a trailing column separator";
  if (field_count > 1 && tab_count == 0 && has_column_separator(line)) return "a comma or semicolon in place of a tab";
  if (has_invisible_character(line)) return "an invisible character";
  if (has_control_character(line)) return "a control character, as from UTF-16 without a byte order mark";
  return std::nullopt;
}

std::vector<std::string> list_first_values(std::string_view line, int field_count) {
  constexpr std::string_view kSeparators = "\t,;";
  const auto is_alphanumeric = [](char character) { return std::isalnum(character, std::locale::classic()); };
  const std::string_view text = line.substr(line.starts_with('\'') ? 1 : 0);
  if (std::ranges::count(line, '\t') >= field_count || text.empty() || !is_alphanumeric(text.front())) return {};
  for (std::size_t offset = 1; offset < text.size(); ++offset) {
    const char character = text[offset];
    const bool is_inner_apostrophe = character == '\'' && offset + 1 < text.size() &&
                                     is_alphanumeric(text[offset - 1]) && is_alphanumeric(text[offset + 1]);
    const bool is_plain = is_alphanumeric(character) || character == ' ' || character == '-' ||
                          kSeparators.find(character) != std::string_view::npos;
    if (!is_plain && !is_inner_apostrophe) return {};
  }
  std::set<std::string> values;
  for (std::size_t start = 0; start < text.size();) {
    const std::size_t end = std::min(text.find_first_of(kSeparators, start), text.size());
    for (const std::string_view value : {line.substr(0, line.size() - text.size() + end), text.substr(0, end),
                                         trim_characters(text.substr(start, end - start), " ")}) {
      if (!value.empty()) values.emplace(value);
    }
    start = end + 1;
  }
  return {values.begin(), values.end()};
}

std::vector<std::string> split_key_values(std::string_view line, std::size_t field_count) {
  std::vector<std::string> values;
  while (values.size() + 1 < field_count && line.find('\t') != std::string_view::npos) {
    values.emplace_back(line.substr(0, line.find('\t')));
    line.remove_prefix(values.back().size() + 1);
  }
  values.emplace_back(line);
  return values;
}

std::vector<std::string> remove_enclosing_quotes(std::vector<std::string> values) {
  // The last five are those of Windows-1252.
  constexpr auto kQuotes =
      std::to_array<std::string_view>({"\"", "'", "`", "\u2018", "\u2019", "\u201A", "\u201C", "\u201D", "\u201E",
                                       "\u00AB", "\u00BB", "\x84", "\x91", "\x92", "\x93", "\x94"});
  for (std::string& value : values) {
    const std::string_view text = trim_characters(value, " ()[],;");
    const auto opening = std::ranges::find_if(kQuotes, [&](std::string_view quote) { return text.starts_with(quote); });
    if (opening == kQuotes.end()) continue;
    const std::string_view rest = text.substr(opening->size());
    const auto closing = std::ranges::find_if(kQuotes, [&](std::string_view quote) { return rest.ends_with(quote); });
    if (closing != kQuotes.end()) value = std::string(rest.substr(0, rest.size() - closing->size()));
  }
  return values;
}

bool has_scientific_notation(const std::vector<std::string>& values, std::span<const KeyField> fields) {
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (fields[index].is_text() && is_scientific_notation(trim_characters(values[index], " ',;"))) return true;
  }
  return false;
}

std::vector<std::vector<std::string>> list_original_spellings(const std::vector<std::string>& values,
                                                              std::span<const KeyField> fields) {
  std::vector<std::string> plain_values = values;
  std::vector<std::string> padded_values = values;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const std::optional<std::string> digits = extract_digits(values[index]);
    if (!digits || !fields[index].is_text() || digits->size() > fields[index].length) continue;
    plain_values[index] = *digits;
    padded_values[index] = std::string(fields[index].length - digits->size(), '0') + *digits;
  }
  std::vector<std::vector<std::string>> spellings;
  if (plain_values != values) spellings.push_back(plain_values);
  if (padded_values != plain_values) spellings.push_back(padded_values);
  return spellings;
}

}  // namespace pipesort::record
