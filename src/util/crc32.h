#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "util/buffer.h"
#include "util/numeric.h"

namespace pipesort {

// The CRC-32 of consecutive blocks of one size, for the blocks where it has been computed already.
struct KnownCrcs : std::span<const std::optional<std::uint32_t>> {
  using span::span;
  // Implicit, so that subspan() yields KnownCrcs, without `crc32c_values`.
  KnownCrcs(span crc32_values, std::span<const std::uint32_t> crc32c = {})  // NOLINT(google-explicit-constructor)
      : span(crc32_values), crc32c_values(crc32c) {}

  // The CRC-32C of each of those blocks, or empty.
  std::span<const std::uint32_t> crc32c_values;
};

// Returns the CRC-32 (gzip's) of `bytes`, continuing from the `previous_crc` of the bytes before them. Thread-safe.
std::uint32_t compute_crc32(Bytes bytes, std::uint32_t previous_crc = 0);

// The x86-64 kernel that compute_crc32() chooses on CPUs without AVX-512, declared for tests. Requires has_clmul256().
std::uint32_t compute_crc32_avx2(Bytes bytes, std::uint32_t previous_crc);

// Like compute_crc32(), and faster for bytes that are not in the CPU cache, such as those that a disk has just read.
inline std::uint32_t compute_uncached_crc32(Bytes bytes) {
  // The CPU's own prefetcher stops at each 4 KiB page.
  constexpr std::size_t kStepSize = 4 * kKiB;
  std::uint32_t crc = 0;
  std::size_t prefetch_offset = 0;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kStepSize) {
    for (; prefetch_offset < std::min(offset + 2 * kStepSize, bytes.size()); prefetch_offset += kCacheLineSize) {
      __builtin_prefetch(&bytes[prefetch_offset]);
    }
    crc = compute_crc32(bytes.subspan(offset, std::min(kStepSize, bytes.size() - offset)), crc);
  }
  return crc;
}

// The XOR of the CRC-32 and the CRC-32C. Records that end with their own CRC all have the same CRC of that polynomial,
// so one polynomial alone does not notice if such records replace each other.
struct DualCrc {
  std::uint32_t crc32 = 0;
  std::uint32_t crc32c = 0;

  // `known_crc32` saves computing the CRC-32 of all bytes so far, including `bytes`.
  void add_bytes(Bytes bytes, std::optional<std::uint32_t> known_crc32 = std::nullopt);
  std::uint32_t get_value() const { return crc32 ^ crc32c; }
};

// Returns the DualCrc value of `bytes`, whose CRC-32 is `crc32`.
std::uint32_t compute_dual_crc(Bytes bytes, std::uint32_t crc32);

}  // namespace pipesort
