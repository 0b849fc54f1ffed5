#include "record/text_lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "util/numeric.h"
#include "util/utf8.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kManyLinesCount = 12;
// Each random byte passes for text with a probability of about 1/2.
constexpr std::size_t kMinTextSize = 40;

bool is_control_character(unsigned char character) {
  return character < ' ' ? character != '\t' && character != '\n' && character != '\f' && character != '\r'
                         : character == 0x7F;
}

bool is_ascii(unsigned char character) { return character < 0x80; }

bool is_continuation_byte(unsigned char character) { return (character & 0xC0) == 0x80; }

std::string_view remove_end_of_file_characters(std::string_view text) {
  return text.substr(0, text.find_last_not_of(kEndOfFileCharacter) + 1);
}

// Returns the common size if `head` has many lines, most of one size, that are mostly text and otherwise zero bytes.
std::optional<std::size_t> find_size_of_low_values_lines(std::string_view head) {
  const std::string_view terminator = find_line_terminator(head);
  const auto zero_count = std::ranges::count(head, '\0');
  if (terminator.empty() || zero_count == 0 || std::ranges::count_if(head, is_control_character) != zero_count)
    return std::nullopt;
  if (2 * (std::ranges::count_if(head, is_ascii) - zero_count) < std::ssize(head)) return std::nullopt;
  std::vector<std::size_t> sizes;
  for (std::size_t start = 0; head.find(terminator.back(), start) != std::string_view::npos; start += sizes.back()) {
    sizes.push_back(head.find(terminator.back(), start) + 1 - start);
  }
  if (sizes.size() < kManyLinesCount) return std::nullopt;
  const std::size_t common_size = sizes[sizes.size() / 2];
  // Two fields with the integer 10 would give two sizes in equal numbers.
  return 4 * std::ranges::count(sizes, common_size) > 3 * std::ssize(sizes) ? std::optional(common_size) : std::nullopt;
}

bool has_lines_with_low_values(std::string_view head, std::size_t record_size) {
  const std::optional<std::size_t> line_size = find_size_of_low_values_lines(head);
  if (!line_size) return false;
  // A line feed beside a zero, at the same offset of each record, may be the integer 10.
  const std::size_t offset = head.find(find_line_terminator(head).back());
  const bool is_beside_zero = head.substr(0, offset).ends_with('\0') || head[offset + 1] == 0;
  return !is_beside_zero || record_size % *line_size != 0;
}

std::uint64_t get_column_bit(std::size_t column, std::size_t record_size) {
  return std::uint64_t{1} << (column * 64 / record_size);
}

// A field with low-values or high-values in any terminated record of `head` may be binary, and contain `line_break`
// later.
std::uint64_t find_text_columns(std::string_view head, std::size_t record_size, char line_break) {
  constexpr std::size_t kMaxFieldSize = 8;
  std::uint64_t text_columns = InnerBreakRule::kAllColumns;
  for (; head.size() >= record_size; head.remove_prefix(record_size)) {
    if (head[record_size - 1] != line_break) continue;
    for (std::size_t binary_column = 0; binary_column < record_size; ++binary_column) {
      if (head[binary_column] != 0 && head[binary_column] != '\xFF') continue;
      const std::size_t end = std::min(binary_column + kMaxFieldSize, record_size);
      for (std::size_t column = subtract_saturating(binary_column + 1, kMaxFieldSize); column < end; ++column) {
        text_columns &= ~get_column_bit(column, record_size);
      }
    }
  }
  return text_columns;
}

// `part` is a part of one record, and starts at `first_column`.
bool has_inner_break(std::string_view part, std::size_t first_column, std::size_t record_size,
                     const InnerBreakRule& rule) {
  if (rule.line_break == 0) return false;
  if (rule.is_ebcdic() && (first_column + part.size() < record_size || part.back() == rule.line_break)) return false;
  for (std::size_t index = part.find(rule.line_break); index < record_size - 1 - first_column;
       index = part.find(rule.line_break, index + 1)) {
    if ((rule.text_columns & get_column_bit(first_column + index, record_size)) != 0) return true;
  }
  return false;
}

}  // namespace

bool is_plain_text(std::string_view head) {
  std::string_view text = remove_end_of_file_characters(head);
  if (text.size() < kMinTextSize || std::ranges::any_of(text, is_control_character)) return false;
  // The last character may be cut.
  constexpr int kMaxCharacterSize = 4;
  for (int count = 0; count < kMaxCharacterSize && is_continuation_byte(text.back()); ++count) text.remove_suffix(1);
  text.remove_suffix(1);
  return std::ranges::all_of(text, is_ascii) || replace_invalid_utf8(text) == text;
}

bool is_text_with_lines(std::string_view head, std::size_t record_size) {
  if (has_lines_with_low_values(head, record_size)) return true;
  const std::string_view text = remove_end_of_file_characters(head);
  const std::string_view terminator = find_line_terminator(text);
  if (terminator.empty()) return false;
  const std::size_t line_count = std::ranges::count(text, terminator.back());

  // Many lines prove text in any encoding that extends ASCII, even with a stray control character.
  constexpr std::size_t kMinLinesPerControlCharacter = 16;
  const std::size_t control_count = std::ranges::count_if(text, is_control_character);
  const std::size_t ascii_count = std::ranges::count_if(text, is_ascii);
  const bool is_mostly_ascii = 2 * ascii_count >= text.size();
  if (line_count >= kManyLinesCount && control_count * kMinLinesPerControlCharacter <= line_count && is_mostly_ascii) {
    return true;
  }
  // Binary fields have two line feeds before any other control character with a probability of 1/900.
  const bool is_single_byte_text =
      line_count >= 2 && control_count == 0 && text.size() >= kMinTextSize && 8 * ascii_count >= 7 * text.size();
  if (!is_single_byte_text && !is_plain_text(text)) return false;
  // A few short records of text and one binary field can pass for plain text, with a line feed anywhere.
  constexpr std::size_t kFewLinesCount = 4;
  constexpr std::size_t kLongTextSize = 4 * kKiB;
  if (line_count >= kFewLinesCount) return true;
  if (line_count >= 2 && (text.ends_with(terminator) || text.size() >= kLongTextSize)) return true;
  return text.size() >= record_size && !find_unterminated_record(text, 0, record_size, terminator);
}

std::string_view find_line_terminator(std::string_view head) {
  const std::size_t end = head.find('\n');
  if (end == std::string_view::npos) return head.find('\r') == std::string_view::npos ? "" : "\r";
  return end > 0 && head[end - 1] == '\r' ? "\r\n" : "\n";
}

std::optional<std::size_t> find_line_size(std::string_view head) {
  const std::string_view terminator = find_line_terminator(head);
  if (terminator.empty()) return std::nullopt;
  const std::size_t line_size = head.find(terminator.back()) + 1;
  if (line_size == 1 || 2 * line_size > head.size() || find_unterminated_record(head, 0, line_size, terminator)) {
    return std::nullopt;
  }
  return line_size;
}

std::string describe_line_size(std::string_view head, std::size_t line_size) {
  const std::string_view terminator = find_line_terminator(head);
  const std::string_view single_byte_name = terminator == "\n" ? "LF" : "CR";
  return fmt::format("lines of {0} bytes with {1} line ends; use --record-size {0}", line_size,
                     terminator.size() == 2 ? "CRLF" : single_byte_name);
}

InnerBreakRule choose_inner_break_rule(std::string_view head, std::size_t record_size) {
  const std::string_view terminator = find_line_terminator(head);
  const std::string_view first_record = head.substr(0, record_size);
  if (is_text_with_lines(head, record_size) ||
      (find_size_of_low_values_lines(head) == record_size && first_record.ends_with(terminator))) {
    return {terminator.back(), find_text_columns(head, record_size, terminator.back())};
  }
  const char ebcdic_break = find_ebcdic_line_break(head);
  return {.line_break = first_record.ends_with(ebcdic_break) ? ebcdic_break : '\0'};
}

char find_ebcdic_line_break(std::string_view head) {
  constexpr unsigned char kBlank = 0x40;
  const std::size_t offset = head.find_first_of("\x15\x25");
  if (offset == std::string_view::npos) return 0;
  const std::size_t line_count = std::ranges::count(head, head[offset]);
  const std::size_t control_count =
      std::ranges::count_if(head, [](unsigned char byte) { return byte < kBlank && byte != '\r'; });
  const std::size_t text_count =
      std::ranges::count_if(head, [](unsigned char byte) { return byte == kBlank || byte > 0x80; });
  const bool is_text = line_count >= kManyLinesCount && control_count == line_count && 2 * text_count >= head.size();
  return is_text ? head[offset] : '\0';
}

std::optional<std::uint64_t> find_unterminated_record(std::string_view bytes, std::uint64_t offset,
                                                      std::size_t record_size, std::string_view terminator,
                                                      const InnerBreakRule& inner_breaks) {
  for (std::size_t start = 0, last = record_size - 1 - offset % record_size; start < bytes.size();
       start = last + 1, last += record_size) {
    const std::size_t size = last + 1 - start;
    if ((last < bytes.size() && !terminator.empty() && bytes[last] != terminator.back()) ||
        has_inner_break(bytes.substr(start, size), record_size - size, record_size, inner_breaks)) {
      return (offset + last) / record_size;
    }
  }
  return std::nullopt;
}

std::string describe_unterminated_line(std::string_view text, std::size_t record_size, bool is_first_record) {
  if (text.starts_with(kUtf8ByteOrderMark)) return "a UTF-8 byte order mark (BOM) before it";
  if (text.substr(0, record_size).ends_with(kEndOfFileCharacter)) {
    return "a final 0x1A (end-of-file character); remove it, or skip it with --trailer-bytes";
  }
  const std::optional<std::size_t> common_size = is_first_record ? find_line_size(text) : std::nullopt;
  if (common_size) return describe_line_size(text, *common_size);
  const std::string_view terminator = find_line_terminator(text);
  if (terminator.empty()) return fmt::format("its line has more than {} bytes", text.size());
  const std::string_view line = text.substr(0, text.find(terminator.back()) + 1);
  const bool is_width_in_characters = line.size() - std::ranges::count_if(line, is_continuation_byte) == record_size;
  return fmt::format("its line has {} bytes, {}line end included{}", line.size(), terminator.size() == 2 ? "CRLF " : "",
                     is_width_in_characters ? ", because of a multi-byte UTF-8 character" : "");
}

}  // namespace pipesort::record
