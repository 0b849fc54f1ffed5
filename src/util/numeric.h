#pragma once

#include <cstddef>
#include <cstdint>

namespace pipesort {

using Uint128 = unsigned __int128;

inline constexpr std::size_t kKiB = 1024;
inline constexpr std::size_t kMiB = 1024 * kKiB;
inline constexpr std::size_t kGiB = 1024 * kMiB;

// Alignment of addresses, offsets and sizes for O_DIRECT.
inline constexpr std::size_t kIoAlignment = 4 * kKiB;
inline constexpr std::size_t kCacheLineSize = 64;

constexpr std::uint64_t divide_rounding_up(std::uint64_t value, std::uint64_t divisor) {
  return value / divisor + (value % divisor != 0 ? 1 : 0);
}

constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t multiple) {
  return divide_rounding_up(value, multiple) * multiple;
}

constexpr std::uint64_t round_down(std::uint64_t value, std::uint64_t multiple) { return value - value % multiple; }

// Returns `value` - `subtrahend`, or zero if that is negative.
constexpr std::uint64_t subtract_saturating(std::uint64_t value, std::uint64_t subtrahend) {
  return value > subtrahend ? value - subtrahend : 0;
}

// A bijection in which each input bit affects all output bits (the SplitMix64 finalizer).
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace pipesort
