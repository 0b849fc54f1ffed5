#include "coordinator/sort/remaining_work.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace pipesort::coordinator {
namespace {

// Of the work that a slow member could leave to its peers in the merge, the part that it does itself: offload begins
// late and grows in steps, and each step of second reads waits for the chunks that it has started.
constexpr double kKeptFraction = 0.2;
// Equal disks differ by less than this factor until shortly before the end of a pass.
constexpr double kLaggardFactor = 1.2;

// Returns the times that `member` needs even if its peers, whose disks have `peer_rate`, take over all that they can.
PassSeconds estimate_member_seconds(const MemberWork& member, std::span<const DiskRate> rates, double peer_rate,
                                    bool can_steal) {
  const double input_factor = can_steal ? 0 : 1;
  PassSeconds seconds;
  double total_rate = 0;
  double scan_bytes = member.spill_bytes;
  double run_bytes = member.spill_bytes;
  double reread_bytes = member.withheld_bytes;
  for (std::size_t index = 0; index < member.disks.size(); ++index) {
    const DiskWork& disk = member.disks[index];
    const double rate = rates[index].current;
    if (rate == 0) continue;
    const double first_bytes = input_factor * disk.first_read_bytes;
    const double second_bytes = input_factor * disk.second_read_bytes + disk.run_bytes;
    seconds = {std::max(seconds.scan, first_bytes / rate), std::max(seconds.merge, second_bytes / rate)};
    total_rate += rate;
    scan_bytes += first_bytes;
    run_bytes += disk.run_bytes;
    reread_bytes += disk.second_read_bytes;
  }
  if (total_rate == 0) return {};
  // While second reads pace all merges, a slow member has been measured to keep about twice as much.
  const double paced_bytes = member.final_output_bytes > 0 ? member.output_bytes - member.final_output_bytes : 0;
  const double kept_bytes = kKeptFraction * (member.output_bytes + input_factor * paced_bytes);
  const double own_seconds = (run_bytes + input_factor * reread_bytes + kept_bytes) / total_rate;
  // No merge can write its final output while second reads are missing.
  const double final_seconds = input_factor * member.final_output_bytes / peer_rate;
  return {std::max(seconds.scan, scan_bytes / total_rate), std::max(seconds.merge + final_seconds, own_seconds)};
}

}  // namespace

double get_mean_scan_bytes(const RoundWork& work) {
  double bytes = 0;
  for (const MemberWork& member : work.members) {
    bytes += member.spill_bytes;
    for (const DiskWork& disk : member.disks) bytes += disk.first_read_bytes;
  }
  return work.members.empty() ? 0 : bytes / static_cast<double>(work.members.size());
}

PassSeconds predict_mean_seconds(const RoundWork& work) {
  if (work.members.empty()) return {};
  double merge_bytes = 0;
  for (const MemberWork& member : work.members) {
    merge_bytes += member.withheld_bytes + member.spill_bytes + member.output_bytes;
    for (const DiskWork& disk : member.disks) merge_bytes += disk.second_read_bytes + disk.run_bytes;
  }
  return {get_mean_scan_bytes(work) * work.scan_cost.seconds_per_byte,
          merge_bytes / static_cast<double>(work.members.size()) * work.merge_cost.seconds_per_byte};
}

double WorkSeconds::get_total(double scan_factor, double merge_factor) const {
  // Disks that are faster than their calibration also shorten the times at the current rates.
  return std::max(std::min(1.0, scan_factor) * std::max(slowest.scan, mean.scan), scan_factor * model.scan) +
         std::max(std::min(1.0, merge_factor) * std::max(slowest.merge, mean.merge), merge_factor * model.merge);
}

bool WorkSeconds::has_laggard(double time_factor) const {
  const auto pass = mean.scan > 0 ? &PassSeconds::scan : &PassSeconds::merge;
  return slowest.*pass > kLaggardFactor * std::max(mean.*pass, time_factor * model.*pass);
}

RoundWork correct_spills(RoundWork start, const RoundWork& end) {
  for (std::size_t index = 0; index < start.members.size(); ++index) {
    const MemberWork& member = end.members.at(index);
    start.members[index].spill_bytes = member.spill_bytes + member.spilled_bytes - start.members[index].spilled_bytes;
  }
  return start;
}

WorkSeconds estimate_work_seconds(const RoundWork& work, const RoundRates& rates) {
  DiskRate total_rate;
  for (const MemberWork& member : work.members) {
    for (std::size_t index = 0; index < member.disks.size(); ++index) {
      total_rate.calibrated += rates[member.member_index][index].calibrated;
      total_rate.current += rates[member.member_index][index].current;
    }
  }
  if (total_rate.current == 0) return {};
  const auto member_count = static_cast<double>(work.members.size());
  const double rate_factor = total_rate.calibrated / total_rate.current;
  const PassSeconds mean_seconds = predict_mean_seconds(work);
  WorkSeconds seconds{.model = mean_seconds,
                      .mean = {(work.scan_cost.is_disk_bound ? rate_factor : 1) * mean_seconds.scan,
                               (work.merge_cost.is_disk_bound ? rate_factor : 1) * mean_seconds.merge}};
  for (const MemberWork& member : work.members) {
    const PassSeconds own =
        estimate_member_seconds(member, rates[member.member_index], total_rate.current / member_count, work.can_steal);
    seconds.slowest = {std::max(seconds.slowest.scan, own.scan), std::max(seconds.slowest.merge, own.merge)};
  }
  return seconds;
}

}  // namespace pipesort::coordinator
