#include "coordinator/sort/forecast/straggler_forecast.h"

#include <algorithm>
#include <utility>

namespace pipesort::coordinator {
namespace {

// A member's own rate is a mean over this part of the round's predicted time, but over at least the shorter window,
// because its output advances in whole stripes.
constexpr double kMemberWindowFraction = 0.05;
constexpr double kMinMemberWindowSeconds = 15;
constexpr double kSaturatedCpuShare = 0.9;

}  // namespace

double estimate_sync_seconds(const WorkerInfo& worker) {
  double seconds = 0;
  for (const std::uint32_t index : worker.list_writable_disks({})) {
    const double rate = worker.disks[index].current_bytes_per_second();
    if (rate == 0 || std::cmp_greater_equal(index, worker.usage.queued_write_bytes_size())) continue;
    seconds = std::max(seconds, static_cast<double>(worker.usage.queued_write_bytes(static_cast<int>(index))) / rate);
  }
  return seconds;
}

PassSeconds StragglerForecast::update_estimate(std::span<const MemberWork> work, double output_factor,
                                               double predicted_seconds) {
  const MemberPace initial_pace(std::max(kMinMemberWindowSeconds, kMemberWindowFraction * predicted_seconds));
  paces_.resize(members_.get_count(), {initial_pace, initial_pace});
  std::vector<MemberTime> scans;
  std::vector<MemberTime> merges;
  double sync_seconds = 0;
  for (const MemberWork& member : work) {
    const WorkerInfo& worker = workers_.at(members_.get_name(member.member_index));
    const pb::RoundProgress& progress = members_.get_progress(member.member_index);
    auto& [scan, merge] = paces_[member.member_index];
    if (!progress.is_scan_complete() && progress.scanned_record_count() > 0) {
      scan.add_counters(
          {worker.usage_seconds, static_cast<double>(progress.scanned_record_count() * input_record_size_)});
    }
    if (progress.phase() == pb::RoundProgress::merge) {
      merge.add_counters({worker.usage_seconds, static_cast<double>(progress.output_record_count() * record_size_)});
    }
    double scan_bytes = member.rebuild_bytes;
    for (const DiskWork& disk : member.disks) scan_bytes += disk.first_read_bytes;
    const bool is_cpu_saturated = worker.load.get_means(WorkerLoad::kCpu).busy_fraction >= kSaturatedCpuShare;
    scans.push_back({scan.estimate_seconds(scan_bytes), scan_bytes == 0, is_cpu_saturated});
    merges.push_back(
        {merge.estimate_seconds(member.output_bytes / output_factor), member.output_bytes == 0, is_cpu_saturated});
    sync_seconds = std::max(sync_seconds, estimate_sync_seconds(worker));
  }
  return {find_straggler_seconds(scans), std::max(find_straggler_seconds(merges), sync_seconds)};
}

}  // namespace pipesort::coordinator
