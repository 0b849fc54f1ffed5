#include "worker/round/disk_scan.h"

#include <algorithm>
#include <cmath>

#include "util/slowness.h"

namespace pipesort::worker {
namespace {

// The means of equal disks differ by about this factor, because their requests have different sizes.
constexpr double kMeanRateNoiseFactor = 1.02;

}  // namespace

DiskRateEvidence collect_rate_evidence(const io::Disk& disk, const pb::DiskUsage* job_start) {
  DiskRateEvidence evidence{disk.get_bytes_per_second(), disk.get_recent_rates()};
  if (job_start == nullptr) return evidence;
  const pb::DiskUsage usage = disk.get_usage();
  const double busy_seconds = usage.busy_seconds() - job_start->busy_seconds();
  const double seek_seconds =
      static_cast<double>(usage.seek_count() - job_start->seek_count()) * disk.get_rates().seek_seconds();
  // The time of the seeks is only an estimate.
  if (busy_seconds < 2 * std::max(kRateWindowSeconds, seek_seconds)) return evidence;
  const std::uint64_t bytes =
      usage.bytes_read() + usage.bytes_written() - job_start->bytes_read() - job_start->bytes_written();
  evidence.mean_rate = static_cast<double>(bytes) / (busy_seconds - seek_seconds);
  return evidence;
}

pb::DiskScan describe_disk_scan(const DiskRateEvidence& evidence, double bytes) {
  const auto [lower_rate, higher_rate] = std::ranges::minmax(evidence.recent_rates);
  pb::DiskScan scan;
  scan.set_bytes(bytes);
  scan.set_noise_factor(lower_rate > 0 ? higher_rate / lower_rate : HUGE_VAL);
  // The estimate follows the last request, so only an overdue one takes it far below both.
  if (higher_rate == 0 || is_slow(evidence.estimate, lower_rate > 0 ? lower_rate : higher_rate)) {
    scan.set_bytes_per_second(evidence.estimate);
    return scan;
  }
  const double mean_rate = evidence.mean_rate.value_or(0);
  const bool has_changed = is_slow(higher_rate, mean_rate) || is_slow(mean_rate, lower_rate);
  const bool uses_mean = mean_rate > 0 && !has_changed;
  scan.set_bytes_per_second(uses_mean ? mean_rate : higher_rate);
  if (uses_mean) scan.set_noise_factor(kMeanRateNoiseFactor);
  return scan;
}

}  // namespace pipesort::worker
