#include "plan/groups/disk_shares.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "util/median.h"
#include "util/slowness.h"

namespace pipesort::plan {
namespace {

// In a shorter round, unequal shares cannot gain what a wrong rate would cost.
constexpr double kMinWeightedRoundSeconds = 10;
constexpr double kShortRoundRateTolerance = 4;
// Rates that differ by less count as equal, however exact their measurements are.
constexpr double kMinRateTolerance = 1.02;

constexpr int kTimeBisectionCount = 50;
// No round moves more bytes on a member's disks for each byte that its link sends, unless it has few peers.
constexpr double kMaxDiskBytesPerLinkByte = 4;

// Returns the rate above which the disks of a member only wait for a typical link.
double find_max_useful_rate(std::span<const pb::MemberCapacity> capacities) {
  std::vector<double> link_rates;
  for (const pb::MemberCapacity& capacity : capacities) link_rates.push_back(capacity.link_bytes_per_second());
  const double link_rate = find_typical_rate(std::move(link_rates));
  return link_rate > 0 ? kMaxDiskBytesPerLinkByte * link_rate : HUGE_VAL;
}

}  // namespace

double MemberDisks::get_bytes_per_second() const {
  return std::transform_reduce(disks.begin(), disks.end(), 0.0, std::plus(), std::mem_fn(&DiskLoad::bytes_per_second));
}

std::vector<MemberDisks> list_member_disks(std::span<const pb::MemberCapacity> capacities, double total_bytes) {
  std::vector<double> rates;
  std::vector<double> noise_factors;
  for (const pb::MemberCapacity& capacity : capacities) {
    for (const pb::DiskScan& disk : capacity.disk_scans()) {
      rates.push_back(disk.bytes_per_second());
      noise_factors.push_back(disk.noise_factor());
    }
  }
  const double typical_rate = std::max(1.0, find_typical_rate(rates));
  const bool is_short = total_bytes < kMinWeightedRoundSeconds * typical_rate * static_cast<double>(rates.size());
  const double noise_factor = find_median(std::move(noise_factors));
  const double tolerance =
      is_short ? kShortRoundRateTolerance : std::clamp(noise_factor * noise_factor, kMinRateTolerance, kSlowFactor);
  const double max_member_rate = find_max_useful_rate(capacities);
  std::vector<MemberDisks> members;
  for (const pb::MemberCapacity& capacity : capacities) {
    MemberDisks& member =
        members.emplace_back(MemberDisks{.free_bytes = static_cast<double>(capacity.retained_bytes())});
    for (const pb::DiskScan& disk : capacity.disk_scans()) {
      double rate = std::max(1.0, disk.bytes_per_second());
      // Too large a share delays the whole group, so a high rate counts only as far as both requests have shown it.
      if (rate > typical_rate && disk.noise_factor() > kMinRateTolerance)
        rate = std::max(typical_rate, rate / std::max(1.0, disk.noise_factor()));
      const bool is_typical = rate < tolerance * typical_rate && typical_rate < tolerance * rate;
      member.disks.push_back(
          {disk.bytes(), std::min(is_typical ? typical_rate : rate, max_member_rate / capacity.disk_scans_size())});
    }
    // Its task will fail.
    if (member.disks.empty()) member.disks.push_back({0, 1});
  }
  return members;
}

std::vector<double> divide_by_disk_time(std::span<const MemberDisks> members, double total_bytes, double max_bytes) {
  const auto member_count = static_cast<double>(members.size());
  double total_rate = 0;
  double max_read_seconds = 0;
  double min_rate = HUGE_VAL;
  for (const MemberDisks& member : members) {
    total_rate += member.get_bytes_per_second();
    min_rate = std::min(min_rate, member.get_bytes_per_second());
    for (const DiskLoad& disk : member.disks)
      max_read_seconds = std::max(max_read_seconds, disk.bytes / disk.bytes_per_second);
  }
  std::vector<double> shares(members.size());
  const auto fill_shares = [&](double seconds) {
    for (std::size_t index = 0; index < members.size(); ++index) {
      double bytes = members[index].free_bytes;
      for (const DiskLoad& disk : members[index].disks)
        bytes += std::max(0.0, seconds * disk.bytes_per_second - disk.bytes);
      const double rate_share = kMaxShareFactor * total_bytes * members[index].get_bytes_per_second() / total_rate;
      shares[index] = std::min({bytes, rate_share, std::max(max_bytes, total_bytes / member_count)});
    }
    return std::reduce(shares.begin(), shares.end());
  };
  double short_seconds = 0;
  double long_seconds = max_read_seconds + total_bytes / min_rate;
  for (int count = 0; count < kTimeBisectionCount; ++count) {
    const double seconds = std::midpoint(short_seconds, long_seconds);
    (fill_shares(seconds) < total_bytes ? short_seconds : long_seconds) = seconds;
  }
  const double sum = fill_shares(long_seconds);
  for (double& share : shares) share = sum > 0 ? share * total_bytes / sum : total_bytes / member_count;
  return shares;
}

}  // namespace pipesort::plan
