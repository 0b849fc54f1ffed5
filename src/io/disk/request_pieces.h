#pragma once

#include <vector>

#include "io/disk/device.h"

namespace pipesort::io {

// Another work class waits about this long for a running request.
inline constexpr double kPieceSeconds = 0.05;

// Divides `operation` into contiguous pieces of about kPieceSeconds at `bytes_per_second`. Its callback runs after the
// last of theirs, with the sum of their bytes or the first error.
std::vector<DiskOperation> split_operation(DiskOperation operation, double bytes_per_second);

}  // namespace pipesort::io
