#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "util/crc32.h"

namespace pipesort::storage {

inline constexpr std::uint32_t kMaxParityCount = 2;
inline constexpr std::uint32_t kMaxColumnCount = 16;

// A row of a parity file is a sequence of parity cells. Each has the parity of one cell of each unit of the row,
// followed by the CRC-32s of those cells. Cells start at the start of a unit.
inline constexpr std::size_t kCellSize = 16 * kKiB;
inline constexpr std::size_t kParityCellSize = kCellSize + kMaxColumnCount * sizeof(std::uint32_t);

// Returns the size of the parity cells for `size` bytes of a unit. It also maps a multiple of kCellSize to an offset.
constexpr std::uint64_t get_parity_size(std::uint64_t size) {
  return divide_rounding_up(size, kCellSize) * kParityCellSize;
}

// The Reed-Solomon code of one row: parity 0 is the sum of the data columns in GF(2^8), and parity 1 weights column c
// by 2^c, as in RAID-6. Parity file p is column data_count + p. Thread-safe.
class ParityCodec {
 public:
  ParityCodec(std::uint32_t data_count, std::uint32_t parity_count);

  // Adds bytes of a data column to `parity`, which has one range of parity cells per parity index, initially zeroed.
  // `offset` is relative to the data of their first cell. Calls may come in any order, except that the parts of one
  // cell of one column must come in order. `cell_crcs` saves computing the CRC-32 of the cells of `data` if `offset` is
  // a multiple of kCellSize.
  void add_data(std::uint32_t column_index, std::size_t offset, Bytes data, std::span<const MutableBytes> parity,
                KnownCrcs cell_crcs = {}) const;

  // Adds a whole unit to a column that is empty so far. Returns false, and leaves `parity` as it was, unless the unit
  // has `checksum`, which is from compute_unit_checksum().
  bool add_unit(std::uint32_t column_index, Bytes unit, std::uint32_t checksum,
                std::span<const MutableBytes> parity) const;

  // Returns a coefficient for each of `source_column_indexes`, which are data_count distinct columns. The sum of those
  // columns, weighted by them, is data column `column_index`.
  std::vector<std::uint8_t> get_decoding_coefficients(std::uint32_t column_index,
                                                      std::span<const std::uint32_t> source_column_indexes) const;

 private:
  std::uint32_t data_count_;
  std::uint32_t parity_count_;
  // One row of data_count_ coefficients per column.
  std::vector<std::uint8_t> matrix_;
  // ISA-L's expansion of the parity rows of matrix_.
  std::vector<std::uint8_t> tables_;
};

// Returns the CRC-32 of the CRC-32s of the cells of `unit`. Those that `cell_crcs` lacks are computed.
std::uint32_t compute_unit_checksum(Bytes unit, KnownCrcs cell_crcs = {});

// Adds `coefficient` times `source` to the first bytes of `destination`.
void multiply_and_add(std::uint8_t coefficient, Bytes source, MutableBytes destination);

// The CRC-32 of the cell of each data column. A column that does not reach the cell has 0.
using CellCrcs = std::array<std::uint32_t, kMaxColumnCount>;

// Returns the checksums in the parity cell that `parity_cell` starts with.
CellCrcs get_cell_crcs(Bytes parity_cell);

}  // namespace pipesort::storage
