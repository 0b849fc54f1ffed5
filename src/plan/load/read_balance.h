#pragma once

#include <span>

namespace pipesort::plan {

// The input that one disk has to read.
struct DiskLoad {
  double bytes = 0;
  double bytes_per_second = 0;
};

// Returns the earliest time at which all bytes of `disks` can have been read. Disks that finish their own bytes take
// over those of slower ones, and have to read `reads_per_moved_byte` for each: 1 from a replica, or the columns of a
// parity row. It is infinite for input that has one source, and the result is then the time of the slowest disk.
// A disk without a rate does not count.
double predict_read_seconds(std::span<const DiskLoad> disks, double reads_per_moved_byte);

}  // namespace pipesort::plan
