#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace pipesort::record {

// Which columns of a copybook's lines hold code.
enum class SourceFormat : std::uint8_t {
  // All.
  kFree,
  // 8 to 72. Columns 1 to 6 are ignored, and column 7 marks comments and continuations.
  kFixed,
  // Like kFixed, but to the end of the line.
  kVariable,
};

// Returns the text of a copybook. If it has come from a mainframe unconverted, in EBCDIC and perhaps as records of 80
// bytes, the result is in UTF-8 and has line feeds.
std::string decode_ebcdic_source(std::string_view contents);

// Returns the code of `text` without comment lines and listing directives. A continuation is appended to the line that
// it continues, and each line keeps its number. A line that does not fit `format` begins with a zero byte.
std::string extract_copybook_code(std::string_view text, SourceFormat format);

}  // namespace pipesort::record
