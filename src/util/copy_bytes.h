#pragma once

#include <algorithm>

#include "util/buffer.h"

namespace pipesort {

// Returns the end of the copy, which may overlap `source` if it starts before it. GCC 12 compiles std::ranges::copy()
// of constant bytes to a loop that takes ten times as long.
inline std::byte* copy_bytes(Bytes source, std::byte* destination) {
  return std::copy(source.data(), source.data() + source.size(), destination);
}

}  // namespace pipesort
