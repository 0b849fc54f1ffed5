#include "coordinator/sort/forecast/remaining_work.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "plan/load/read_balance.h"
#include "plan/time_model.h"
#include "util/slowness.h"

namespace pipesort::coordinator {
namespace {

// Of the work that a slow member could leave to its peers in the merge, the part that it does itself: offload begins
// late and grows in steps, and each step of second reads waits for the chunks that it has started.
constexpr double kKeptFraction = 0.2;

// Returns the times that `member` needs for its runs and its output, even if its peers take over all that they can.
PassSeconds estimate_member_seconds(const MemberWork& member, std::span<const DiskRate> rates, bool has_other_sources) {
  double total_rate = 0;
  double scan_bytes = member.spill_bytes;
  double merge_bytes = member.spill_bytes + kKeptFraction * member.output_bytes;
  double run_seconds = 0;
  for (std::size_t index = 0; index < member.disks.size(); ++index) {
    const DiskWork& disk = member.disks[index];
    const double rate = rates[index].current;
    if (rate == 0) continue;
    total_rate += rate;
    run_seconds = std::max(run_seconds, disk.run_bytes / rate);
    merge_bytes += disk.run_bytes + (has_other_sources ? 0 : disk.second_read_bytes);
    scan_bytes += has_other_sources ? 0 : disk.first_read_bytes;
  }
  if (total_rate == 0) return {};
  // While its own second reads pace all merges, a slow member has been measured to keep about twice as much.
  if (member.final_output_bytes > 0 && !has_other_sources) {
    merge_bytes += kKeptFraction * (member.output_bytes - member.final_output_bytes);
  }
  return {scan_bytes / total_rate, std::max(run_seconds, merge_bytes / total_rate)};
}

}  // namespace

PassSeconds predict_mean_seconds(const RemainingWork& work, double disk_time_factor) {
  if (work.members.empty()) return {};
  const auto member_count = static_cast<double>(work.members.size());
  const double input_bytes = member_count * work.input_bytes;
  const double run_bytes = member_count * std::max(1.0, work.costs.spill().disk_bytes());
  const double output_bytes = member_count * work.output_bytes;
  plan::Work scan;
  // Beside the second reads, and after them.
  std::array<plan::Work, 2> merge;
  double run_read = 0;
  double exchange = 0;
  for (const MemberWork& member : work.members) {
    for (const DiskWork& disk : member.disks) {
      scan.first_read += disk.first_read_bytes / input_bytes;
      merge[0].second_read += disk.second_read_bytes / input_bytes;
      run_read += disk.run_bytes / run_bytes;
    }
    scan.first_read += member.rebuild_bytes / input_bytes;
    scan.rebuild += member.rebuild_bytes / std::max(1.0, work.rebuild_bytes);
    scan.spill += member.spill_bytes / run_bytes;
    merge[0].second_read += member.withheld_bytes / input_bytes;
    merge[0].output += (member.output_bytes - member.final_output_bytes) / output_bytes;
    merge[1].output += member.final_output_bytes / output_bytes;
    exchange += member.unreceived_fraction / member_count;
  }
  const double early_fraction = merge[0].second_read > 0 ? work.early_fraction : 1;
  scan.exchange = std::min(exchange, early_fraction * scan.first_read);
  merge[0].exchange = exchange - scan.exchange;
  const double output = merge[0].output + merge[1].output;
  for (plan::Work& part : merge) part.run_read = output > 0 ? (run_read + scan.spill) * part.output / output : 0;
  return {plan::predict_time(work.costs, scan, disk_time_factor).seconds,
          plan::predict_time(work.costs, merge, disk_time_factor).seconds};
}

double WorkSeconds::get_total(double scan_factor, double merge_factor) const {
  // Disks that are faster than their calibration also shorten the times at the current rates.
  return std::max({std::min(1.0, scan_factor) * std::max(slowest.scan, mean.scan), scan_factor * model.scan,
                   measured.scan}) +
         std::max({std::min(1.0, merge_factor) * std::max(slowest.merge, mean.merge), merge_factor * model.merge,
                   measured.merge});
}

bool WorkSeconds::has_tail_worker(double time_factor) const {
  const auto pass = mean.scan > 0 ? &PassSeconds::scan : &PassSeconds::merge;
  // The final output would hide that the last second reads wait for one disk.
  const double later_seconds = mean.scan > 0 ? 0 : final_seconds;
  const double slowest_seconds = slowest.*pass - later_seconds;
  const double mean_seconds = std::max(mean.*pass, time_factor * model.*pass) - later_seconds;
  return (slowest_seconds > 0 && is_slow(mean_seconds / slowest_seconds, /*typical_rate=*/1)) ||
         measured.*pass > kSlowFactor * (mean_seconds + later_seconds);
}

RemainingWork correct_spills(RemainingWork start, const RemainingWork& end) {
  for (std::size_t index = 0; index < start.members.size(); ++index) {
    const MemberWork& member = end.members.at(index);
    start.members[index].spill_bytes = member.spill_bytes + member.spilled_bytes - start.members[index].spilled_bytes;
  }
  return start;
}

WorkSeconds estimate_work_seconds(const RemainingWork& work, const RoundRates& rates) {
  DiskRate total_rate;
  std::vector<plan::DiskLoad> first_reads;
  std::vector<plan::DiskLoad> second_reads;
  double final_output_bytes = 0;
  for (const MemberWork& member : work.members) {
    final_output_bytes += member.final_output_bytes;
    for (std::size_t index = 0; index < member.disks.size(); ++index) {
      const DiskRate& rate = rates[member.member_index][index];
      total_rate = {total_rate.calibrated + rate.calibrated, total_rate.current + rate.current};
      first_reads.push_back({member.disks[index].first_read_bytes, rate.current});
      second_reads.push_back({member.disks[index].second_read_bytes, rate.current});
    }
  }
  if (total_rate.current == 0) return {};
  // No merge can write its final output while second reads are missing.
  const double final_seconds = final_output_bytes / total_rate.current;
  WorkSeconds seconds{.model = predict_mean_seconds(work),
                      .mean = predict_mean_seconds(work, total_rate.calibrated / total_rate.current),
                      .slowest = {plan::predict_read_seconds(first_reads, work.reads_per_moved_byte),
                                  plan::predict_read_seconds(second_reads, work.reads_per_moved_byte) + final_seconds},
                      .final_seconds = final_seconds};
  for (const MemberWork& member : work.members) {
    const PassSeconds own =
        estimate_member_seconds(member, rates[member.member_index], std::isfinite(work.reads_per_moved_byte));
    seconds.slowest = {std::max({seconds.slowest.scan, own.scan, member.link_seconds.scan}),
                       std::max({seconds.slowest.merge, own.merge, member.link_seconds.merge + final_seconds})};
  }
  return seconds;
}

}  // namespace pipesort::coordinator
