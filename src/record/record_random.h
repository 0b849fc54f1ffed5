#pragma once

#include <cstring>

#include "util/buffer.h"
#include "util/numeric.h"

namespace pipesort::record {

// The pseudo-random stream of one generated record. Not for cryptography.
class RecordRandom {
 public:
  RecordRandom(std::uint64_t seed, std::uint64_t index) : state_(mix_bits(mix_bits(seed + kIncrement) + index)) {}

  std::uint64_t draw_word() { return mix_bits(state_ += kIncrement); }

  // Returns a value in [0, limit).
  std::uint64_t draw_below(std::uint64_t limit) {
    return static_cast<std::uint64_t>(Uint128{draw_word()} * limit >> 64);
  }

  void fill(MutableBytes output) {
    constexpr std::size_t kWordSize = sizeof(std::uint64_t);
    std::uint64_t word = draw_word();
    if (output.size() < kWordSize) {
      std::memcpy(output.data(), &word, output.size());
      return;
    }
    for (std::size_t offset = 0; offset + kWordSize < output.size(); offset += kWordSize, word = draw_word()) {
      std::memcpy(output.data() + offset, &word, kWordSize);
    }
    std::memcpy(output.last(kWordSize).data(), &word, kWordSize);
  }

 private:
  static constexpr std::uint64_t kIncrement = 0x9e3779b97f4a7c15;
  std::uint64_t state_;
};

// Writes the output.size() most significant bytes of `value`, at most 16, in big-endian order.
inline void store_leading_bytes(MutableBytes output, Uint128 value) {
  const std::uint64_t words[] = {__builtin_bswap64(static_cast<std::uint64_t>(value >> 64)),
                                 __builtin_bswap64(static_cast<std::uint64_t>(value))};
  std::memcpy(output.data(), words, output.size());
}

}  // namespace pipesort::record
