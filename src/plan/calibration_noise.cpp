#include "plan/calibration_noise.h"

#include <algorithm>

#include "io/disk/disk_limits.h"
#include "plan/load/disk_spread.h"
#include "plan/node_model.h"
#include "util/slowness.h"

namespace pipesort::plan {
namespace {

// A link is measured against two peers, whose speed and load enter the result.
constexpr double kLinkRateTolerance = 2;
// A short measurement cannot justify a larger difference from the median.
constexpr double kMaxRateFactor = 8;

// Returns the measured link rate that `fraction` of them lie below, or zero if there is none.
double find_link_quantile(std::span<const pb::NodeHardware> nodes, double fraction) {
  std::vector<double> rates;
  for (const pb::NodeHardware& node : nodes) {
    if (node.link_bytes_per_second() > 0) rates.push_back(node.link_bytes_per_second());
  }
  std::ranges::sort(rates);
  return rates.empty() ? 0 : rates[static_cast<std::size_t>(fraction * static_cast<double>(rates.size()))];
}

double remove_noise(double rate, double median, double tolerance) {
  const bool is_typical = rate == 0 || std::max(rate / median, median / rate) < tolerance;
  return is_typical ? median : std::clamp(rate, median / kMaxRateFactor, median * kMaxRateFactor);
}

}  // namespace

double estimate_sustained_rate(double live_rate, const pb::DiskRates& calibration) {
  const double rate = calibration.read_bytes_per_second();
  const double tolerance = calibration.is_hard_disk() ? io::kZoneRateFactor : kSlowFactor;
  return rate > 0 && live_rate * tolerance >= rate ? rate : live_rate;
}

std::vector<pb::NodeHardware> remove_zone_differences(std::span<const pb::NodeHardware> nodes) {
  std::vector<pb::NodeHardware> results(nodes.begin(), nodes.end());
  std::vector<pb::DiskRates*> hard_disks;
  for (pb::NodeHardware& node : results) {
    for (pb::DiskRates& disk : *node.mutable_disks()) {
      if (disk.is_hard_disk()) hard_disks.push_back(&disk);
    }
  }
  if (hard_disks.empty()) return results;
  std::ranges::sort(hard_disks, {}, &pb::DiskRates::read_bytes_per_second);
  const pb::DiskRates median = *hard_disks[hard_disks.size() / 2];
  const double median_rate = median.read_bytes_per_second();
  for (pb::DiskRates* disk : hard_disks) {
    if (remove_noise(disk->read_bytes_per_second(), median_rate, io::kZoneRateFactor) == median_rate) *disk = median;
  }
  return results;
}

std::vector<pb::NodeHardware> remove_calibration_noise(std::span<const pb::NodeHardware> nodes) {
  std::vector<std::pair<double, std::size_t>> disk_rates;
  for (std::size_t index = 0; index < nodes.size(); ++index)
    disk_rates.emplace_back(get_nominal_rate(nodes[index]), index);
  std::ranges::sort(disk_rates);
  const auto [median_rate, median_index] = disk_rates.at(nodes.size() / 2);
  const double median_link_rate = find_link_quantile(nodes, 0.5);
  std::vector<pb::NodeHardware> results(nodes.begin(), nodes.end());
  for (const auto& [rate, index] : disk_rates) {
    pb::NodeHardware& node = results[index];
    const double planned_rate = remove_noise(rate, median_rate, kDiskRateTolerance);
    if (planned_rate == median_rate) {
      *node.mutable_disks() = nodes[median_index].disks();
    } else {
      scale_disk_rates(node, planned_rate / rate);
    }
    node.set_link_bytes_per_second(remove_noise(node.link_bytes_per_second(), median_link_rate, kLinkRateTolerance));
  }
  return results;
}

double find_limiting_link_rate(std::span<const pb::NodeHardware> nodes) {
  return find_link_quantile(nodes, kIgnoredNodeFraction);
}

std::vector<pb::NodeHardware> ignore_slowest_links(std::span<const pb::NodeHardware> nodes) {
  const double min_rate = find_limiting_link_rate(nodes);
  std::vector<pb::NodeHardware> results(nodes.begin(), nodes.end());
  for (pb::NodeHardware& node : results) {
    if (node.link_bytes_per_second() > 0)
      node.set_link_bytes_per_second(std::max(min_rate, node.link_bytes_per_second()));
  }
  return results;
}

bool has_duplex_disks(const pb::NodeHardware& node) {
  return 2 * std::ranges::count_if(node.disks(), &pb::DiskRates::is_duplex) > node.disks_size();
}

void scale_disk_rates(pb::NodeHardware& node, double factor) {
  for (pb::DiskRates& disk : *node.mutable_disks()) {
    disk.set_read_bytes_per_second(disk.read_bytes_per_second() * factor);
    disk.set_write_bytes_per_second(disk.write_bytes_per_second() * factor);
  }
}

}  // namespace pipesort::plan
