#include "util/utf16.h"

#include <locale>

#include "util/error.h"

namespace pipesort {

std::string convert_marked_utf16(std::string_view subject, std::string_view bytes) {
  if (!bytes.starts_with("\xFF\xFE") && !bytes.starts_with("\xFE\xFF")) return std::string(bytes);
  constexpr std::size_t kMaxBytesPerUnit = 3;
  const std::size_t high_index = bytes.starts_with("\xFF") ? 1 : 0;
  std::u16string units;
  for (std::size_t offset = 0; offset + 1 < bytes.size(); offset += 2) {
    units += static_cast<char16_t>(static_cast<unsigned char>(bytes[offset + high_index]) << 8 |
                                   static_cast<unsigned char>(bytes[offset + 1 - high_index]));
  }
  std::u8string text(units.size() * kMaxBytesPerUnit, 0);
  std::mbstate_t state{};
  const char16_t* units_end = nullptr;
  char8_t* text_end = nullptr;
  std::use_facet<std::codecvt<char16_t, char8_t, std::mbstate_t>>(std::locale::classic())
      .out(state, units.data(), units.data() + units.size(), units_end, text.data(), text.data() + text.size(),
           text_end);
  if (const std::size_t offset = 2 * (units_end - units.data()); offset != bytes.size()) {
    throw InvalidInputError("{}: the file begins as UTF-16, but is invalid at offset={}", subject, offset);
  }
  return {text.data(), text_end};
}

}  // namespace pipesort
