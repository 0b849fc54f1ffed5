#pragma once

#include <span>
#include <vector>

namespace pipesort::plan {

struct RereadingDisk {
  double bytes_per_second = 0;
  // The input that the disk could read twice.
  double input_bytes = 0;
};

struct RereadingMember {
  std::vector<RereadingDisk> disks;
  // What its disks transfer besides, while second reads pace the merges. Each does that in the time that it has left.
  double other_bytes = 0;
};

// Divides `total_bytes` of second reads so that all members need the same time, and returns the bytes by member and
// disk. No disk reads more than `max_fraction` of its input. If few disks have input, the sum is below `total_bytes`,
// because spilling the rest is then faster.
std::vector<std::vector<double>> divide_second_reads(std::span<const RereadingMember> members, double total_bytes,
                                                     double max_fraction);

}  // namespace pipesort::plan
