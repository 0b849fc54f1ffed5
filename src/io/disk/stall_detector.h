#pragma once

#include <cstdint>
#include <optional>

#include "util/clock.h"

namespace pipesort::io {

// A healthy hard disk can need a few seconds for a retry or for flushing its cache.
inline constexpr double kStallSeconds = 5;

// What waits for one disk.
struct DiskBacklog {
  // The running estimate, lowered while a request is overdue. Positive.
  double bytes_per_second = 0;
  // Since the device has started its oldest running request.
  double running_seconds = 0;
  // Of the pending redundant requests: the age of the oldest, their sum, and the size of their largest file.
  double redundant_wait_seconds = 0;
  std::uint64_t redundant_bytes = 0;
  std::uint64_t redundant_file_bytes = 0;
};

// Decides whether a disk is *stalled*: slower than the other disks of its worker, and so much that rebuilding its open
// redundant files takes less time than waiting for them. It does no I/O. Not thread-safe.
class StallDetector {
 public:
  // `typical_rate` is that of the other disks, or zero if there are none.
  bool detect_stall(const DiskBacklog& backlog, double typical_rate, Clock::time_point now);

 private:
  std::optional<Clock::time_point> evidence_time_;
};

// Decides whether many disks of the cluster have slowed at once. If they all stalled, more files would be discarded
// than parity or replicas can restore. It does no I/O. Not thread-safe.
class CorrelatedSlowdownDetector {
 public:
  // `quantile_rate` is a quantile of the cluster's disk rates that single disks do not change, or zero if unknown.
  // `elapsed_seconds` have passed since the previous call.
  bool detect_slowdown(double quantile_rate, double elapsed_seconds);

 private:
  double peak_rate_ = 0;
};

}  // namespace pipesort::io
