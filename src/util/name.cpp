#include "util/name.h"

#include <algorithm>

#include "util/error.h"

namespace pipesort {
namespace {

constexpr std::string_view kNamePunctuation = "._-+=:@,";

bool is_name_byte(char byte) {
  return (byte >= 'a' && byte <= 'z') || (byte >= 'A' && byte <= 'Z') || (byte >= '0' && byte <= '9') ||
         static_cast<unsigned char>(byte) >= 0x80 || kNamePunctuation.find(byte) != std::string_view::npos;
}

}  // namespace

void validate_name(std::string_view parameter, std::string_view name) {
  if (name.empty() || name.size() > kMaxNameSize) {
    throw InvalidInputError("{} has size={} bytes, expected 1 to {}", parameter, name.size(), kMaxNameSize);
  }
  if (!std::ranges::all_of(name, is_name_byte) || name.front() == '.' || name.front() == '-') {
    throw InvalidInputError("{}={:?} must consist of letters, digits and \"{}\", and not start with '.' or '-'",
                            parameter, name, kNamePunctuation);
  }
}

}  // namespace pipesort
