#pragma once

#include <cstdint>

#include "storage/manifest_layout.h"

namespace pipesort::storage {

inline constexpr std::uint32_t kMaxParityCount = 2;
inline constexpr std::uint32_t kMaxParityStreamCount = 16;

// A parity file is a sequence of parity cells. Each has the parity of one cell of each data column, followed by the
// CRC-32s of those cells.
inline constexpr std::size_t kCellSize = kChecksumBlockSize;
inline constexpr std::size_t kParityCellSize = kCellSize + kMaxParityStreamCount * sizeof(std::uint32_t);

// Returns the size of the parity cells for `column_size` bytes. It also maps a multiple of kCellSize to a file offset.
constexpr std::uint64_t get_parity_size(std::uint64_t column_size) {
  return divide_rounding_up(column_size, kCellSize) * kParityCellSize;
}

// Maps the streams of a parity group to the data columns of its rows. There are as many rows as streams.
//
// Unit u of stream j belongs to column c = u mod k of row (j - m - c) mod n, for n streams, m parity files per row and
// k = n - m. Streams that are written at the same rate are therefore in different rows at all times.
class ParityLayout {
 public:
  struct Position {
    std::uint32_t row_index = 0;
    std::uint32_t column_index = 0;
    std::uint64_t column_offset = 0;

    bool operator==(const Position&) const = default;
  };

  // Throws CorruptionError unless `unit_size` is a positive multiple of kCellSize and the counts are in range.
  ParityLayout(std::uint32_t stream_count, std::uint32_t parity_count, std::uint64_t unit_size);
  // For pb::ParityGroup and pb::ResolvedParityGroup.
  template <typename Group>
  requires requires(Group group) { group.rows(); }
  explicit ParityLayout(const Group& group)
      : ParityLayout(group.streams_size(), group.parity_count(), group.unit_size()) {}

  std::uint32_t get_stream_count() const { return stream_count_; }
  std::uint32_t get_parity_count() const { return parity_count_; }
  std::uint32_t get_data_count() const { return stream_count_ - parity_count_; }
  std::uint64_t get_unit_size() const { return unit_size_; }

  // The bytes up to the next multiple of the unit size follow in the same column.
  Position locate(std::uint32_t stream_index, std::uint64_t stream_offset) const;

  // These two invert locate().
  std::uint32_t get_stream_index(std::uint32_t row_index, std::uint32_t column_index) const {
    return (row_index + parity_count_ + column_index) % stream_count_;
  }
  std::uint64_t get_stream_offset(std::uint32_t column_index, std::uint64_t column_offset) const;

  // Returns the size of a column whose stream has `stream_size` bytes. Beyond that size it counts as zeros.
  std::uint64_t get_column_size(std::uint32_t column_index, std::uint64_t stream_size) const;

  // Returns a stream that has no column in the row, so that its failure domain can hold this parity file.
  std::uint32_t get_holder_index(std::uint32_t row_index, std::uint32_t parity_index) const {
    return (row_index + parity_index) % stream_count_;
  }

 private:
  std::uint32_t stream_count_;
  std::uint32_t parity_count_;
  std::uint64_t unit_size_;
};

}  // namespace pipesort::storage
