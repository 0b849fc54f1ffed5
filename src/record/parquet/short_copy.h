#pragma once

#include <cstring>
#include <string_view>

// The helper uses this header too, so it may include only the standard library.
namespace pipesort::record {

// Like memcpy, but without a call for the few bytes of a usual field. Returns the end of the copy.
inline char* copy_short(std::string_view bytes, char* output) {
  const std::size_t size = bytes.size();
  // Two moves of `width` bytes cover any size up to twice that.
  const auto copy_ends = [&](std::size_t width) {
    std::memcpy(output, bytes.data(), width);
    std::memcpy(output + size - width, bytes.data() + size - width, width);
  };
  if (size > 16) {
    std::memcpy(output, bytes.data(), size);
  } else if (size >= 8) {
    copy_ends(8);
  } else if (size >= 4) {
    copy_ends(4);
  } else if (size >= 2) {
    copy_ends(2);
  } else if (size == 1) {
    *output = bytes.front();
  }
  return output + size;
}

}  // namespace pipesort::record
