#include "record/frames/transpose.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "util/cpu_dispatch.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kTileSize = 16;

// Transposes kWidth / kTileSize adjacent tiles at once. Each has one lane of the vectors, which no instruction crosses.
template <std::size_t kWidth>
struct TileKernel {
  using Row [[gnu::vector_size(kWidth)]] = unsigned char;
  struct Tile {
    Row rows[kTileSize];
  };

  // Returns the index, in two concatenated rows, of byte `index` of their interleaving from `offset` of each lane on.
  static constexpr std::size_t locate_source_byte(std::size_t index, std::size_t offset) {
    return index % 2 * kWidth + index / kTileSize * kTileSize + offset + index % kTileSize / 2;
  }

  // Rotates the 8 bits of each byte's (row, column) address by one, so that four calls transpose the tile.
  template <std::size_t... kIndexes>
  [[gnu::always_inline]] static Tile interleave_rows(const Tile& tile, std::index_sequence<kIndexes...> /*indexes*/) {
    Tile result;
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kTileSize / 2; ++row) {
      const Row top = tile.rows[row];
      const Row bottom = tile.rows[row + kTileSize / 2];
      result.rows[2 * row] = __builtin_shufflevector(top, bottom, locate_source_byte(kIndexes, 0)...);
      result.rows[2 * row + 1] = __builtin_shufflevector(top, bottom, locate_source_byte(kIndexes, kTileSize / 2)...);
    }
    return result;
  }

  static void transpose_tiles(const std::byte* source, std::size_t source_stride, std::byte* destination,
                              std::size_t destination_stride) {
    Tile tile;
#pragma GCC unroll 16
    for (std::size_t row = 0; row < kTileSize; ++row)
      std::memcpy(&tile.rows[row], source + row * source_stride, kWidth);
#pragma GCC unroll 4
    for (int step = 0; step < 4; ++step) tile = interleave_rows(tile, std::make_index_sequence<kWidth>());
#pragma GCC unroll 16
    for (std::size_t row = 0; row < kTileSize; ++row) {
      store_lane<0>(tile.rows[row], destination + row * destination_stride, std::make_index_sequence<kTileSize>());
      if constexpr (kWidth > kTileSize) {
        store_lane<kTileSize>(tile.rows[row], destination + (kTileSize + row) * destination_stride,
                              std::make_index_sequence<kTileSize>());
      }
    }
  }

  template <std::size_t kOffset, std::size_t... kIndexes>
  [[gnu::always_inline]] static void store_lane(const Row& row, std::byte* destination,
                                                std::index_sequence<kIndexes...> /*indexes*/) {
    const auto lane = __builtin_shufflevector(row, row, (kOffset + kIndexes)...);
    std::memcpy(destination, &lane, kTileSize);
  }

  static void transpose_matrix(const std::byte* source, std::size_t source_stride, std::byte* destination,
                               std::size_t destination_stride, std::size_t row_count, std::size_t column_count) {
    // The last tile in each direction overlaps its neighbor.
    const auto transpose_at = [=](std::size_t row_start, std::size_t column_start) {
      const std::size_t row = std::min(row_start, row_count - kTileSize);
      const std::size_t column = std::min(column_start, column_count - kWidth);
      transpose_tiles(source + row * source_stride + column, source_stride,
                      destination + column * destination_stride + row, destination_stride);
    };
    // A block is short in both directions, so that its cache lines stay in L1 until they are complete.
    constexpr std::size_t kBlockSize = 128;
    for (std::size_t block_start = 0; block_start < column_count; block_start += kBlockSize) {
      for (std::size_t row = 0; row < row_count; row += kTileSize) {
        for (std::size_t column = block_start; column < std::min(column_count, block_start + kBlockSize);
             column += kWidth)
          transpose_at(row, column);
      }
    }
  }
};

}  // namespace

void transpose_bytes(const std::byte* source, std::size_t source_stride, std::byte* destination,
                     std::size_t destination_stride, std::size_t row_count, std::size_t column_count) {
  if (row_count < kTileSize || column_count < kTileSize) {
    for (std::size_t row = 0; row < row_count; ++row) {
      for (std::size_t column = 0; column < column_count; ++column) {
        destination[column * destination_stride + row] = source[row * source_stride + column];
      }
    }
    return;
  }
#if defined(__x86_64__)
  if (column_count >= 2 * kTileSize && has_avx2()) {
    return run_with_avx2([=] {
      TileKernel<2 * kTileSize>::transpose_matrix(source, source_stride, destination, destination_stride, row_count,
                                                  column_count);
    });
  }
#endif
  // Compiles to SSE2 or NEON, which every supported processor has.
  TileKernel<kTileSize>::transpose_matrix(source, source_stride, destination, destination_stride, row_count,
                                          column_count);
}

}  // namespace pipesort::record
