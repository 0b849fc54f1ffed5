#pragma once

#include <span>
#include <vector>

#include "proto/sort_round.pb.h"

// Disks that differ too little to count as slow. Nothing replaces the slowest of them, so it sets the time of the first
// pass. See journal/spread-disk-rates.md.
namespace pipesort::plan {

// Measured disk rates differ by this factor through noise alone.
inline constexpr double kDiskRateTolerance = 1.15;

// Returns whether the quartiles of the rates in `disk_scans` differ by more than kDiskRateTolerance, and by far more
// than consecutive requests of one disk. Outliers do not affect that. Returns false for a large cluster.
bool has_spread_disk_rates(std::span<const pb::MemberCapacity> members);

// Returns the bytes that each member's disks can transfer beside their input, until the last disk has read its own.
// Slow disks do not count.
std::vector<double> list_spare_disk_bytes(std::span<const pb::MemberCapacity> members);

}  // namespace pipesort::plan
