#include "storage/write_streams.h"

#include <algorithm>

namespace pipesort::storage {

std::size_t count_write_streams(const pb::NodeHardware& hardware, std::uint32_t disk_index, std::size_t disk_count) {
  // Bytes per second that one stream reads, checks and writes, with slack for slow processors.
  constexpr double kStreamRate = 400e6;
  if (disk_index >= static_cast<std::uint32_t>(hardware.disks_size())) return 1;
  const pb::DiskRates& disk = hardware.disks(static_cast<int>(disk_index));
  const auto count = static_cast<std::size_t>(disk.write_bytes_per_second() / kStreamRate);
  return disk.is_hard_disk() ? 1 : std::max<std::size_t>(std::min(count, hardware.thread_count() / disk_count), 1);
}

}  // namespace pipesort::storage
