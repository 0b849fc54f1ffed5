#pragma once

#include <algorithm>

#include "proto/sort_round.pb.h"

namespace pipesort::storage {

// Disks that reads should avoid, the slowest first.
using SlowDisks = google::protobuf::RepeatedPtrField<pb::SlowDisk>;
inline constexpr int kMaxSlowDiskCount = 32;

// Returns 0 unless `replica` lies on one of `disks`. A slower disk has a higher rank, up to kMaxSlowDiskCount.
inline int get_slowness_rank(const SlowDisks& disks, const pb::Replica& replica) {
  const auto entry = std::ranges::find_if(disks, [&](const pb::SlowDisk& disk) {
    return disk.disk_index() == replica.disk_index() && disk.worker() == replica.worker();
  });
  return std::min(kMaxSlowDiskCount, static_cast<int>(disks.end() - entry));
}

}  // namespace pipesort::storage
