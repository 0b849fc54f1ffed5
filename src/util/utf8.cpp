#include "util/utf8.h"

#include <cstdint>
#include <cstring>

#include <fmt/format.h>

#include "util/json.h"

namespace pipesort {

std::string replace_invalid_utf8(std::string_view text) { return Json::parse(format_json(Json(text))); }

bool is_ascii_text(std::string_view text) {
  using Vector = std::uint64_t __attribute__((vector_size(16)));
  Vector all_bits{};
  for (Vector bytes{}; text.size() >= sizeof bytes; text.remove_prefix(sizeof bytes)) {
    std::memcpy(&bytes, text.data(), sizeof bytes);
    all_bits |= bytes;
  }
  for (const unsigned char byte : text) all_bits[0] |= byte;
  return ((all_bits[0] | all_bits[1]) & 0x8080808080808080) == 0;
}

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
