#include "record/frames/transpose.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace pipesort::record {
namespace {

constexpr std::size_t kTileSize = 16;
// Compiles to SSE2 or NEON, which every supported processor has.
using TileRow = unsigned char __attribute__((vector_size(kTileSize)));
using Tile = std::array<TileRow, kTileSize>;

// Rotates the 8 bits of each byte's (row, column) address by one, so that four calls transpose the tile.
[[gnu::always_inline]] inline Tile interleave_rows(const Tile& tile) {
  Tile result;
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kTileSize / 2; ++row) {
    const TileRow top = tile[row];
    const TileRow bottom = tile[row + kTileSize / 2];
    result[2 * row] = __builtin_shufflevector(top, bottom, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    result[2 * row + 1] =
        __builtin_shufflevector(top, bottom, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
  }
  return result;
}

void transpose_tile(const std::byte* source, std::size_t source_stride, std::byte* destination,
                    std::size_t destination_stride) {
  Tile tile;
#pragma GCC unroll 16
  for (std::size_t row = 0; row < kTileSize; ++row) std::memcpy(&tile[row], source + row * source_stride, kTileSize);
  const Tile result = interleave_rows(interleave_rows(interleave_rows(interleave_rows(tile))));
#pragma GCC unroll 16
  for (std::size_t row = 0; row < kTileSize; ++row) {
    std::memcpy(destination + row * destination_stride, &result[row], kTileSize);
  }
}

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
  for (std::size_t row_start = 0; row_start < row_count; row_start += kTileSize) {
    for (std::size_t column_start = 0; column_start < column_count; column_start += kTileSize) {
      // The last tile in each direction overlaps its neighbour.
      const std::size_t row = std::min(row_start, row_count - kTileSize);
      const std::size_t column = std::min(column_start, column_count - kTileSize);
      transpose_tile(source + row * source_stride + column, source_stride,
                     destination + column * destination_stride + row, destination_stride);
    }
  }
}

}  // namespace pipesort::record
