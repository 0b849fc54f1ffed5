#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <optional>
#include <vector>

#include "record/sort_key.h"

namespace pipesort::record {

// Computes SortKeyFormat::load_tagged_window() for one `start` with a few loads, rotations and masks. That is possible
// if each byte of the window is a byte of the tagged record with some bits inverted, as for text and integers.
// Immutable.
class WindowLoader {
 public:
  // Returns nothing if the window overlaps a field of another type, or a tagged record is shorter than a word.
  static std::optional<WindowLoader> try_create(const SortKeyFormat& format, std::size_t start);

  Uint128 operator()(const std::byte* tagged_record) const {
    return Uint128{words_[0].load(tagged_record)} << 64 | words_[1].load(tagged_record);
  }

 private:
  // The bytes that one load contributes to a word.
  struct Segment {
    std::uint64_t mask = 0;
    std::uint32_t offset = 0;
    std::uint8_t rotation = 0;
    bool is_little_endian = false;
  };

  struct Word {
    std::uint64_t load(const std::byte* tagged_record) const {
      std::uint64_t word = inverted_bits;
      for (const Segment& segment : segments) {
        std::uint64_t bits = 0;
        std::memcpy(&bits, tagged_record + segment.offset, sizeof bits);
        word ^= std::rotl(segment.is_little_endian ? bits : __builtin_bswap64(bits), segment.rotation) & segment.mask;
      }
      return word;
    }

    std::vector<Segment> segments;
    std::uint64_t inverted_bits = 0;
  };

  // Stores the bytes of `field` from `field_index` on at `window_index` of the window, up to the end of the field or of
  // that word. Returns their number.
  std::size_t add_segment(const KeyField& field, std::size_t field_index, std::size_t window_index,
                          std::size_t tagged_size);

  // The more significant one first.
  std::array<Word, 2> words_;
};

}  // namespace pipesort::record
