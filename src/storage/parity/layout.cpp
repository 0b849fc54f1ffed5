#include "storage/parity/layout.h"

#include <algorithm>

#include "util/error.h"

namespace pipesort::storage {

ParityLayout::ParityLayout(std::uint32_t stream_count, std::uint32_t parity_count, std::uint64_t unit_size)
    : stream_count_(stream_count), parity_count_(parity_count), unit_size_(unit_size) {
  if (parity_count == 0 || parity_count > kMaxParityCount || stream_count <= parity_count ||
      stream_count > kMaxParityStreamCount || unit_size == 0 || unit_size % kCellSize != 0 || unit_size > kGiB) {
    throw CorruptionError("parity group with stream_count={} parity_count={} unit_size={} is invalid", stream_count,
                          parity_count, unit_size);
  }
}

ParityLayout::Position ParityLayout::locate(std::uint32_t stream_index, std::uint64_t stream_offset) const {
  const std::uint64_t unit_index = stream_offset / unit_size_;
  const auto column_index = static_cast<std::uint32_t>(unit_index % get_data_count());
  return {.row_index = (stream_index + stream_count_ - parity_count_ - column_index) % stream_count_,
          .column_index = column_index,
          .column_offset = unit_index / get_data_count() * unit_size_ + stream_offset % unit_size_};
}

std::uint64_t ParityLayout::get_stream_offset(std::uint32_t column_index, std::uint64_t column_offset) const {
  return (column_offset / unit_size_ * get_data_count() + column_index) * unit_size_ + column_offset % unit_size_;
}

std::uint64_t ParityLayout::get_column_size(std::uint32_t column_index, std::uint64_t stream_size) const {
  const std::uint64_t cycle_size = get_data_count() * unit_size_;
  const std::uint64_t start = column_index * unit_size_;
  return stream_size / cycle_size * unit_size_ + std::clamp(stream_size % cycle_size, start, start + unit_size_) -
         start;
}

}  // namespace pipesort::storage
