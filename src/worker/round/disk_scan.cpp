#include "worker/round/disk_scan.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pipesort::worker {
namespace {

// The means of equal disks differ by about this factor, because their requests have different sizes.
constexpr double kMeanRateNoiseFactor = 1.02;
// It covers dozens of requests, and follows a mild slowdown in about the time that the coordinator needs to find one.
constexpr double kMeanRateWindowSeconds = 60;

}  // namespace

void MeanDiskRates::add_usage(const io::DiskSet& disks) {
  const MutexLock lock(mutex_);
  for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
    const io::Disk& disk = disks.get_disk(index);
    const pb::DiskUsage usage = disk.get_usage();
    if (index == means_.size()) means_.push_back({usage, RateMeter(kMeanRateWindowSeconds)});
    DiskMean& mean = means_[index];
    const pb::DiskUsage start = std::exchange(mean.usage, usage);
    const double seek_seconds =
        static_cast<double>(usage.seek_count() - start.seek_count()) * disk.get_rates().seek_seconds();
    const double seconds = usage.busy_seconds() - start.busy_seconds() - seek_seconds;
    mean.meter.add_sample(
        static_cast<double>(usage.bytes_read() + usage.bytes_written() - start.bytes_read() - start.bytes_written()),
        seconds);
    mean.transfer_seconds += seconds;
    mean.seek_seconds += seek_seconds;
  }
}

// The time of the seeks is only an estimate, so it must be the smaller part.
std::optional<double> MeanDiskRates::find_rate(std::size_t disk_index) const {
  const MutexLock lock(mutex_);
  if (disk_index >= means_.size()) return std::nullopt;
  const DiskMean& mean = means_[disk_index];
  if (mean.transfer_seconds < std::max(2 * kRateWindowSeconds, mean.seek_seconds)) return std::nullopt;
  return mean.meter.get_rate();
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
