#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace pipesort::client {

struct KeyLine {
  // Counted from 1.
  std::size_t number = 0;
  std::string text;
};

// Returns the distinct nonempty lines of a file of keys. Lines end with LF or CRLF, or with CR if there is no LF. A
// file that begins with a UTF-16 byte order mark is converted to UTF-8. Throws InvalidInputError.
std::vector<KeyLine> split_key_lines(std::string_view bytes);

// Describes what suggests that `line` has more than a key, such as the quotes of a CSV file.
std::optional<std::string_view> find_stray_characters(std::string_view line, int field_count);

}  // namespace pipesort::client
