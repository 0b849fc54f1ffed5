#include "util/utf8.h"

#include <fmt/format.h>

#include "util/json.h"

namespace pipesort {

std::string replace_invalid_utf8(std::string_view text) { return Json::parse(format_json(Json(text))); }

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const auto code = static_cast<unsigned char>(character);
    // U+0080 to U+009F.
    const bool is_c1_control = code >= 0x80 && code <= 0x9f && escaped.ends_with('\xc2');
    if (is_c1_control) escaped.pop_back();
    if (is_c1_control || code == 0x7f || (code < ' ' && code != '\t' && code != '\n')) {
      escaped += fmt::format("\\x{:02x}", code);
    } else {
      escaped += character;
    }
  }
  return escaped;
}

}  // namespace pipesort
