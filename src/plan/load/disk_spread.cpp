#include "plan/load/disk_spread.h"

#include <algorithm>

#include "util/slowness.h"

namespace pipesort::plan {
namespace {

// With fewer disks, two or three outliers would decide a quartile.
constexpr std::size_t kMinSpreadDiskCount = 16;
// The remedy puts runs on all disks, so a disk that slows during the merge costs another round, five times the gain. We
// expect that in each sort on 1,600 disks. See journal/spread-disk-rates.md.
constexpr std::size_t kMaxSpreadDiskCount = 200;

// Returns a field of the disks that have input.
std::vector<double> list_scan_values(std::span<const pb::MemberCapacity> members,
                                     double (pb::DiskScan::*get_value)() const) {
  std::vector<double> values;
  for (const pb::MemberCapacity& member : members) {
    for (const pb::DiskScan& disk : member.disk_scans()) {
      if (disk.bytes() > 0) values.push_back((disk.*get_value)());
    }
  }
  return values;
}

}  // namespace

bool has_spread_disk_rates(std::span<const pb::MemberCapacity> members) {
  std::vector<double> rates = list_scan_values(members, &pb::DiskScan::bytes_per_second);
  if (rates.size() < kMinSpreadDiskCount || rates.size() > kMaxSpreadDiskCount) return false;
  // A shorter scan has little to gain, and its first reads may have come from a cache.
  if (find_median(list_scan_values(members, &pb::DiskScan::bytes)) < kRateWindowSeconds * find_median(rates))
    return false;
  // If the disks were equal, their quartiles would differ by about this factor.
  const double noise_factor = find_median(list_scan_values(members, &pb::DiskScan::noise_factor));
  std::ranges::sort(rates);
  const std::size_t quartile_index = rates.size() / 4;
  return rates[rates.size() - 1 - quartile_index] >
         std::max(kDiskRateTolerance, noise_factor * noise_factor) * rates[quartile_index];
}

std::vector<double> list_spare_disk_bytes(std::span<const pb::MemberCapacity> members) {
  const double typical_rate = find_typical_rate(list_scan_values(members, &pb::DiskScan::bytes_per_second));
  const auto is_counted = [&](const pb::DiskScan& disk) { return !is_slow(disk.bytes_per_second(), typical_rate); };
  double pass_seconds = 0;
  for (const pb::MemberCapacity& member : members) {
    for (const pb::DiskScan& disk : member.disk_scans()) {
      if (is_counted(disk)) pass_seconds = std::max(pass_seconds, disk.bytes() / disk.bytes_per_second());
    }
  }
  std::vector<double> spare_bytes;
  for (const pb::MemberCapacity& member : members) {
    double& bytes = spare_bytes.emplace_back();
    for (const pb::DiskScan& disk : member.disk_scans()) {
      if (is_counted(disk)) bytes += pass_seconds * disk.bytes_per_second() - disk.bytes();
    }
  }
  return spare_bytes;
}

}  // namespace pipesort::plan
