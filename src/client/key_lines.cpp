#include "client/key_lines.h"

#include <algorithm>
#include <array>
#include <locale>
#include <unordered_set>

#include "util/error.h"
#include "util/utf8.h"

namespace pipesort::client {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

std::string convert_utf16(std::string_view bytes) {
  constexpr std::size_t kMaxBytesPerUnit = 3;
  const std::size_t high_index = bytes.starts_with("\xFF") ? 1 : 0;
  std::u16string units;
  for (std::size_t offset = 0; offset + 1 < bytes.size(); offset += 2) {
    units += static_cast<char16_t>(static_cast<unsigned char>(bytes[offset + high_index]) << 8 |
                                   static_cast<unsigned char>(bytes[offset + 1 - high_index]));
  }
  std::u8string text(units.size() * kMaxBytesPerUnit, 0);
  std::mbstate_t state{};
  const char16_t* units_end = nullptr;
  char8_t* text_end = nullptr;
  std::use_facet<std::codecvt<char16_t, char8_t, std::mbstate_t>>(std::locale::classic())
      .out(state, units.data(), units.data() + units.size(), units_end, text.data(), text.data() + text.size(),
           text_end);
  if (const std::size_t offset = 2 * (units_end - units.data()); offset != bytes.size()) {
    throw InvalidInputError("--keys-from: the file begins as UTF-16, but is invalid at offset={}", offset);
  }
  return {text.data(), text_end};
}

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

}  // namespace

std::vector<KeyLine> split_key_lines(std::string_view bytes) {
  const bool is_utf16 = bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF");
  const std::string converted_text = is_utf16 ? convert_utf16(bytes) : "";
  std::string_view text = is_utf16 ? converted_text : bytes;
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
  if (std::ranges::any_of(line, [](unsigned char byte) { return byte < ' ' && byte != '\t'; })) {
    return "a control character, as from UTF-16 without a byte order mark";
  }
  return std::nullopt;
}

}  // namespace pipesort::client
