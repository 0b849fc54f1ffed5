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

// Returns the index of the first record whose last byte lies in `bytes` and is not that of `terminator`, or, if
// `is_text`, that has that byte before its end. `bytes` start `offset` bytes after the start of record 0.
std::optional<std::uint64_t> find_unterminated_record(std::string_view bytes, std::uint64_t offset,
                                                      std::size_t record_size, std::string_view terminator,
                                                      bool is_text = false);

// Returns the likely reason for which a record lacks its terminator. `text` starts at that record.
std::string describe_unterminated_line(std::string_view text, std::size_t record_size, bool is_first_record);

}  // namespace pipesort::record
