#include "coordinator/sort/remaining_work.h"

#include <algorithm>
#include <span>

namespace pipesort::coordinator {
namespace {

// The part of its output that a slow member writes itself, because offload begins late and grows in steps.
constexpr double kLocalOutputFraction = 0.2;

struct PassSeconds {
  double scan = 0;
  double merge = 0;
};

// Returns the times that `member` needs even if its peers take over all that they can.
PassSeconds estimate_member_seconds(const MemberWork& member, std::span<const DiskRate> rates, bool can_steal) {
  const double input_factor = can_steal ? 0 : 1;
  PassSeconds seconds;
  double total_rate = 0;
  double scan_bytes = member.spill_bytes;
  double merge_bytes = member.spill_bytes + kLocalOutputFraction * member.output_bytes;
  for (std::size_t index = 0; index < member.disks.size(); ++index) {
    const DiskWork& disk = member.disks[index];
    const double rate = rates[index].current;
    if (rate == 0) continue;
    const double first_bytes = input_factor * disk.first_read_bytes;
    const double second_bytes = input_factor * disk.second_read_bytes + disk.run_bytes;
    seconds = {std::max(seconds.scan, first_bytes / rate), std::max(seconds.merge, second_bytes / rate)};
    total_rate += rate;
    scan_bytes += first_bytes;
    merge_bytes += second_bytes;
  }
  if (total_rate == 0) return {};
  // No merge can write its final output while second reads are missing.
  const double final_seconds = input_factor * member.final_output_bytes / total_rate;
  return {std::max(seconds.scan, scan_bytes / total_rate),
          std::max(seconds.merge + final_seconds, merge_bytes / total_rate)};
}

}  // namespace

double estimate_work_seconds(const RoundWork& work, const RoundRates& rates) {
  PassSeconds slowest;
  DiskRate total_rate;
  double scan_bytes = 0;
  double merge_bytes = 0;
  for (const MemberWork& member : work.members) {
    const std::vector<DiskRate>& member_rates = rates[member.member_index];
    const PassSeconds seconds = estimate_member_seconds(member, member_rates, work.can_steal);
    slowest = {std::max(slowest.scan, seconds.scan), std::max(slowest.merge, seconds.merge)};
    scan_bytes += member.spill_bytes;
    merge_bytes += member.spill_bytes + member.output_bytes;
    for (std::size_t index = 0; index < member.disks.size(); ++index) {
      scan_bytes += member.disks[index].first_read_bytes;
      merge_bytes += member.disks[index].second_read_bytes + member.disks[index].run_bytes;
      total_rate.calibrated += member_rates[index].calibrated;
      total_rate.current += member_rates[index].current;
    }
  }
  if (total_rate.current == 0) return 0;
  const double mean_factor = total_rate.calibrated / total_rate.current / static_cast<double>(work.members.size());
  return std::max(slowest.scan, mean_factor * scan_bytes * work.scan_seconds_per_byte) +
         std::max(slowest.merge, mean_factor * merge_bytes * work.merge_seconds_per_byte);
}

}  // namespace pipesort::coordinator
