#pragma once

#include <string>
#include <string_view>

namespace pipesort {

// Replaces each invalid UTF-8 sequence with U+FFFD. A protobuf whose string field is not UTF-8 cannot be parsed, so
// text that may contain a file name must pass through here. Thread-safe.
std::string replace_invalid_utf8(std::string_view text);

bool is_ascii_text(std::string_view text);

// Replaces each control character except tab and line feed by \xNN, so that a terminal does not interpret it.
std::string escape_control_characters(std::string_view text);

}  // namespace pipesort
