#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// Records that are lines of text. No result quotes the data.
namespace pipesort::record {

inline constexpr std::string_view kUtf8ByteOrderMark = "\xEF\xBB\xBF";
// Some DOS and mainframe tools append it to a text file.
inline constexpr char kEndOfFileCharacter = '\x1A';

// Returns whether `head` is UTF-8 without control characters, and too long to be so by chance.
bool is_plain_text(std::string_view head);

// Returns whether `head`, the first bytes of a file's records, is text with line breaks. Binary fields have other
// control characters 29 times as often as line feeds, so they do not qualify by chance. Fields may hold low-values.
bool is_text_with_lines(std::string_view head, std::size_t record_size);

// Returns the terminator of the first line of `head`: LF, CRLF or CR. Empty if it has none.
std::string_view find_line_terminator(std::string_view head);

// Returns the size of the lines of `head`, terminator included, if there are several and all have the same size.
std::optional<std::size_t> find_line_size(std::string_view head);

// Describes the lines of `head`, which have `line_size` bytes, and the option that fits them.
std::string describe_line_size(std::string_view head, std::size_t line_size);

// Says where a line break before the end of a record shows a line of another size, and is no part of a binary field.
struct InnerBreakRule {
  static constexpr std::uint64_t kAllColumns = UINT64_MAX;

  // Zero if there is no such rule. A line break of EBCDIC is also a packed number, so it counts only in a record that
  // does not end with one.
  char line_break = 0;
  // A bit for each 64th of a record.
  std::uint64_t text_columns = kAllColumns;

  bool is_ebcdic() const { return line_break != 0 && line_break != '\n' && line_break != '\r'; }
};

// Returns the rule for the records that follow `head`.
InnerBreakRule choose_inner_break_rule(std::string_view head, std::size_t record_size);

// Returns the line break of `head` if it has many lines of EBCDIC text, and otherwise zero.
char find_ebcdic_line_break(std::string_view head);

// Returns the index of the first record whose last byte lies in `bytes` and is not that of a nonempty `terminator`, or
// that violates `inner_breaks`. `bytes` start `offset` bytes after the start of record 0.
std::optional<std::uint64_t> find_unterminated_record(std::string_view bytes, std::uint64_t offset,
                                                      std::size_t record_size, std::string_view terminator,
                                                      const InnerBreakRule& inner_breaks = {});

// Returns the likely reason for which a record lacks its terminator. `text` starts at that record.
std::string describe_unterminated_line(std::string_view text, std::size_t record_size, bool is_first_record);

}  // namespace pipesort::record
