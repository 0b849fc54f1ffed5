#include "plan/load/read_balance.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace pipesort::plan {

// At the result, the bytes that the late disks leave, times their cost, equal what the others can read in their spare
// time. That is a quotient of bytes and rates in which the late disks have more weight, and each of them raises it.
double predict_read_seconds(std::span<const DiskLoad> disks, double reads_per_moved_byte) {
  const auto get_seconds = [](const DiskLoad& disk) { return disk.bytes / disk.bytes_per_second; };
  std::vector<DiskLoad> sorted_disks(disks.begin(), disks.end());
  std::erase_if(sorted_disks, [](const DiskLoad& disk) { return disk.bytes_per_second <= 0; });
  if (sorted_disks.empty()) return 0;
  std::ranges::sort(sorted_disks, std::greater(), get_seconds);
  if (std::isinf(reads_per_moved_byte)) return get_seconds(sorted_disks.front());

  DiskLoad total;
  const auto add_load = [&](const DiskLoad& disk, double weight) {
    total = {total.bytes + weight * disk.bytes, total.bytes_per_second + weight * disk.bytes_per_second};
  };
  for (const DiskLoad& disk : sorted_disks) add_load(disk, 1);
  for (const DiskLoad& disk : sorted_disks) {
    if (get_seconds(disk) <= get_seconds(total)) break;
    add_load(disk, reads_per_moved_byte - 1);
  }
  return get_seconds(total);
}

}  // namespace pipesort::plan
