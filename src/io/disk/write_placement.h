#pragma once

#include <cstdint>
#include <vector>

namespace pipesort::io {

enum class DiskPolicy : std::uint8_t {
  // Every disk reads and writes, in time slices.
  kTimeSliced,
  // Writes go only to the half of the disks that has the least to read. At best it gains 0.2%, with input on exactly
  // half of the disks, and it loses up to 21% otherwise. Use it only for comparison; see journal/disk-policy.md.
  kSeparateRoles,
};

// The remaining work of a disk that has space for a write.
struct DiskLoad {
  std::size_t disk_index = 0;
  double bytes_per_second = 0;
  // Declared and queued.
  std::uint64_t read_bytes = 0;
  std::uint64_t queued_write_bytes = 0;
};

// Returns the disk_index for a write of `bytes`, the next of `future_write_bytes`. The future writes are divided so
// that the disks finish together; a disk whose reads alone take longer gets none. The write goes to an idle disk whose
// share it fits, or else to the disk whose write queue is shortest relative to its share, or to the first of equal
// ones. `loads` must not be empty.
std::size_t choose_write_target(std::vector<DiskLoad> loads, std::uint64_t bytes, std::uint64_t future_write_bytes,
                                DiskPolicy policy);

}  // namespace pipesort::io
