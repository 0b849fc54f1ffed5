#pragma once

#include <string>
#include <string_view>

namespace pipesort {

// In UTF-8.
inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Converts a text file that begins with a UTF-16 byte order mark to UTF-8, with that mark. Returns any other file
// unchanged. Throws InvalidInputError, whose message begins with `subject`.
std::string convert_marked_utf16(std::string_view subject, std::string_view bytes);

}  // namespace pipesort
