#include "record/text_lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "util/numeric.h"
#include "util/utf8.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kManyLinesCount = 12;

bool is_control_character(unsigned char character) {
  return character < ' ' ? character != '\t' && character != '\n' && character != '\f' && character != '\r'
                         : character == 0x7F;
}

bool is_ascii(unsigned char character) { return character < 0x80; }

bool is_continuation_byte(unsigned char character) { return (character & 0xC0) == 0x80; }

std::string_view remove_end_of_file_characters(std::string_view text) {
  return text.substr(0, text.find_last_not_of(kEndOfFileCharacter) + 1);
}

// Returns whether `head` has many lines, most of one size, that are mostly text and otherwise zero bytes.
bool has_lines_with_low_values(std::string_view head, std::size_t record_size) {
  const std::string_view terminator = find_line_terminator(head);
  const auto zero_count = std::ranges::count(head, '\0');
  if (terminator.empty() || zero_count == 0 || std::ranges::count_if(head, is_control_character) != zero_count)
    return false;
  if (2 * (std::ranges::count_if(head, is_ascii) - zero_count) < std::ssize(head)) return false;
  std::vector<std::size_t> sizes;
  for (std::size_t start = 0; head.find(terminator.back(), start) != std::string_view::npos; start += sizes.back()) {
    sizes.push_back(head.find(terminator.back(), start) + 1 - start);
  }
  if (sizes.size() < kManyLinesCount) return false;
  const std::size_t common_size = sizes[sizes.size() / 2];
  // A line feed beside a zero, at the same offset of each record, may be the integer 10.
  const bool is_beside_zero = head.substr(0, sizes.front() - 1).ends_with('\0') || head[sizes.front()] == 0;
  if (is_beside_zero && record_size % common_size == 0) return false;
  // Two such fields would give two sizes in equal numbers.
  return 4 * std::ranges::count(sizes, common_size) > 3 * std::ssize(sizes);
}

}  // namespace

bool is_plain_text(std::string_view head) {
  // Each random byte passes with a probability below 1/2.
  constexpr std::size_t kMinSize = 40;
  std::string_view text = remove_end_of_file_characters(head);
  if (text.size() < kMinSize || std::ranges::any_of(text, is_control_character)) return false;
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
  if (line_count >= kManyLinesCount) {
    const std::size_t control_count = std::ranges::count_if(text, is_control_character);
    const std::size_t ascii_count = std::ranges::count_if(text, is_ascii);
    if (control_count * kMinLinesPerControlCharacter <= line_count && 2 * ascii_count >= text.size()) return true;
  }
  if (!is_plain_text(text)) return false;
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

std::optional<std::uint64_t> find_unterminated_record(std::string_view bytes, std::uint64_t offset,
                                                      std::size_t record_size, std::string_view terminator,
                                                      bool is_text) {
  for (std::size_t start = 0, last = record_size - 1 - offset % record_size; start < bytes.size();
       start = last + 1, last += record_size) {
    if ((last < bytes.size() && bytes[last] != terminator.back()) ||
        (is_text && bytes.find(terminator.back(), start) < last)) {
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
