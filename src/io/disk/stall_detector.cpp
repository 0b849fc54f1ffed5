#include "io/disk/stall_detector.h"

#include <algorithm>

#include "util/slowness.h"

namespace pipesort::io {
namespace {

// A stalled disk gets no writes, so its rate may not be measured again. It is tried again after this time.
constexpr Seconds kRetryInterval{60};
// Rebuilding a file takes about this many times as long as writing it.
constexpr double kRebuildTimeFactor = 2;

}  // namespace

bool StallDetector::detect_stall(const DiskBacklog& backlog, double typical_rate, Clock::time_point now) {
  if (!is_slow(backlog.bytes_per_second, typical_rate)) {
    evidence_time_.reset();
    return false;
  }
  const double remaining_seconds = static_cast<double>(backlog.redundant_bytes) / backlog.bytes_per_second;
  const double rebuild_seconds =
      kStallSeconds + kRebuildTimeFactor * static_cast<double>(backlog.redundant_file_bytes) / typical_rate;
  if (backlog.running_seconds >= kStallSeconds ||
      (backlog.redundant_wait_seconds >= kStallSeconds && remaining_seconds > rebuild_seconds)) {
    evidence_time_ = now;
  }
  return evidence_time_ && now - *evidence_time_ < kRetryInterval;
}

}  // namespace pipesort::io
