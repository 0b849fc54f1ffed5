#pragma once

#include <fmt/format.h>

#include <charconv>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace pipesort {

// Returns two lowercase hex digits for each of `bytes`.
inline std::string encode_hex(std::string_view bytes) {
  return fmt::format("{:02x}",
                     fmt::join(std::span(reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()), ""));
}

// Returns nothing unless all of `text` is a hex number that fits 64 bits.
inline std::optional<std::uint64_t> parse_hex_number(std::string_view text) {
  std::uint64_t value = 0;
  const std::from_chars_result result = std::from_chars(text.begin(), text.end(), value, 16);
  if (result.ec != std::errc() || result.ptr != text.end()) return std::nullopt;
  return value;
}

// Returns nothing unless `text` is an even number of hex digits.
inline std::optional<std::string> decode_hex(std::string_view text) {
  if (text.size() % 2 != 0) return std::nullopt;
  std::string bytes;
  for (std::size_t offset = 0; offset < text.size(); offset += 2) {
    const std::optional<std::uint64_t> value = parse_hex_number(text.substr(offset, 2));
    if (!value) return std::nullopt;
    bytes += static_cast<char>(*value);
  }
  return bytes;
}

}  // namespace pipesort
