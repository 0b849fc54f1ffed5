#include "io/disk/stall_detector.h"

#include <algorithm>
#include <cmath>

#include "util/slowness.h"

namespace pipesort::io {
namespace {

// A stalled disk gets no writes, so its rate may not be measured again. It is tried again after this time.
constexpr Seconds kRetryInterval{60};
// Rebuilding a file takes about this many times as long as writing it.
constexpr double kRebuildTimeFactor = 2;
// The time constant with which a lasting slowdown becomes the normal rate.
constexpr double kPeakDecaySeconds = 5;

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

bool CorrelatedSlowdownDetector::detect_slowdown(double quantile_rate, double elapsed_seconds) {
  peak_rate_ = std::max(quantile_rate, peak_rate_ * std::exp(-elapsed_seconds / kPeakDecaySeconds));
  return quantile_rate > 0 && is_slow(quantile_rate, peak_rate_);
}

}  // namespace pipesort::io
