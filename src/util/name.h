#pragma once

#include <cstddef>
#include <string_view>

namespace pipesort {

inline constexpr std::size_t kMaxNameSize = 200;

// Throws InvalidInputError unless `name` is 1 to kMaxNameSize bytes of letters, digits, non-ASCII characters and
// "._-+=:@,", and starts with neither '.' nor '-'. `parameter` says what is named, for the message.
void validate_name(std::string_view parameter, std::string_view name);

}  // namespace pipesort
