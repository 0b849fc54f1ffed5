#include "storage/parity/codec.h"

#include <isa-l/erasure_code.h>

#include <bit>
#include <cstring>

#include "util/error.h"

namespace pipesort::storage {
namespace {

static_assert(std::endian::native == std::endian::little, "parity cells store checksums in little-endian order");

// ISA-L expands each coefficient to a table of this size.
constexpr std::size_t kTableSize = 32;

// ISA-L's parameters are not const.
template <typename Byte>
unsigned char* to_isal_pointer(const Byte* pointer) {
  return const_cast<unsigned char*>(reinterpret_cast<const unsigned char*>(pointer));
}

}  // namespace

ParityCodec::ParityCodec(std::uint32_t data_count, std::uint32_t parity_count)
    : data_count_(data_count),
      parity_count_(parity_count),
      matrix_(std::size_t{data_count + parity_count} * data_count),
      tables_(kTableSize * data_count * parity_count) {
  // With at most two parity rows, any data_count rows of this matrix are independent.
  static_assert(kMaxParityCount <= 2);
  gf_gen_rs_matrix(matrix_.data(), static_cast<int>(data_count + parity_count), static_cast<int>(data_count));
  ec_init_tables(static_cast<int>(data_count), static_cast<int>(parity_count),
                 &matrix_[std::size_t{data_count} * data_count], tables_.data());
}

void ParityCodec::add_data(std::uint32_t column_index, std::size_t offset, Bytes data,
                           std::span<const MutableBytes> parity, KnownCrcs cell_crcs) const {
  if (offset % kCellSize != 0) cell_crcs = {};
  for (std::size_t index = 0; !data.empty(); ++index) {
    const Bytes part = data.first(std::min(data.size(), kCellSize - offset % kCellSize));
    const std::size_t cell_offset = offset / kCellSize * kParityCellSize;
    const std::optional<std::uint32_t> known_crc = index < cell_crcs.size() ? cell_crcs[index] : std::nullopt;
    const std::uint32_t crc =
        known_crc ? *known_crc : compute_crc32(part, get_cell_crcs(parity[0].subspan(cell_offset))[column_index]);
    std::array<unsigned char*, kMaxParityCount> destinations{};
    for (std::size_t parity_index = 0; parity_index < parity_count_; ++parity_index) {
      std::byte* cell = &parity[parity_index][cell_offset];
      destinations[parity_index] = to_isal_pointer(cell + offset % kCellSize);
      std::memcpy(cell + kCellSize + column_index * sizeof(crc), &crc, sizeof(crc));
    }
    ec_encode_data_update(static_cast<int>(part.size()), static_cast<int>(data_count_), static_cast<int>(parity_count_),
                          static_cast<int>(column_index), to_isal_pointer(tables_.data()), to_isal_pointer(part.data()),
                          destinations.data());
    offset += part.size();
    data = data.subspan(part.size());
  }
}

bool ParityCodec::add_unit(std::uint32_t column_index, Bytes unit, std::uint32_t checksum,
                           std::span<const MutableBytes> parity) const {
  // Checking afterwards saves a pass over the unit.
  add_data(column_index, 0, unit, parity);
  std::vector<std::optional<std::uint32_t>> cell_crcs;
  for (std::size_t offset = 0; offset < unit.size(); offset += kCellSize) {
    cell_crcs.emplace_back(get_cell_crcs(parity[0].subspan(get_parity_size(offset)))[column_index]);
  }
  if (compute_unit_checksum(unit, cell_crcs) == checksum) return true;
  // Addition is its own inverse.
  std::ranges::fill(cell_crcs, 0U);
  add_data(column_index, 0, unit, parity, cell_crcs);
  return false;
}

std::uint32_t compute_unit_checksum(Bytes unit, KnownCrcs cell_crcs) {
  std::uint32_t checksum = 0;
  for (std::size_t index = 0; !unit.empty(); ++index) {
    const Bytes cell = unit.first(std::min<std::size_t>(kCellSize, unit.size()));
    const std::optional<std::uint32_t> known_crc = index < cell_crcs.size() ? cell_crcs[index] : std::nullopt;
    const std::uint32_t crc = known_crc ? *known_crc : compute_crc32(cell);
    checksum = compute_crc32(std::as_bytes(std::span(&crc, 1)), checksum);
    unit = unit.subspan(cell.size());
  }
  return checksum;
}

std::vector<std::uint8_t> ParityCodec::get_decoding_coefficients(
    std::uint32_t column_index, std::span<const std::uint32_t> source_column_indexes) const {
  const std::size_t size = data_count_;
  std::vector<std::uint8_t> rows;
  for (const std::uint32_t index : source_column_indexes) {
    const auto row = std::span(matrix_).subspan(index * size, size);
    rows.insert(rows.end(), row.begin(), row.end());
  }
  std::vector<std::uint8_t> inverse(rows.size());
  if (source_column_indexes.size() != size ||
      gf_invert_matrix(rows.data(), inverse.data(), static_cast<int>(size)) != 0) {
    throw CorruptionError("columns [{}] do not determine a row with data_count={}",
                          fmt::join(source_column_indexes, ", "), size);
  }
  const auto coefficients = std::span(inverse).subspan(column_index * size, size);
  return {coefficients.begin(), coefficients.end()};
}

void multiply_and_add(std::uint8_t coefficient, Bytes source, MutableBytes destination) {
  std::array<unsigned char, kTableSize> table{};
  ec_init_tables(1, 1, &coefficient, table.data());
  unsigned char* pointer = to_isal_pointer(destination.data());
  ec_encode_data_update(static_cast<int>(source.size()), 1, 1, 0, table.data(), to_isal_pointer(source.data()),
                        &pointer);
}

CellCrcs get_cell_crcs(Bytes parity_cell) {
  CellCrcs crcs;
  std::memcpy(crcs.data(), &parity_cell[kCellSize], sizeof(crcs));
  return crcs;
}

}  // namespace pipesort::storage
