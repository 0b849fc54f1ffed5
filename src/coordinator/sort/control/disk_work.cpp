#include "coordinator/sort/control/disk_work.h"

#include <algorithm>
#include <numeric>

#include "coordinator/sort/control/read_advisor.h"
#include "coordinator/sort/groups/merge_ranges.h"
#include "plan/group_model.h"
#include "util/slowness.h"

namespace pipesort::coordinator {
namespace {

double get_remaining_fraction(double done_count, double total_count) {
  return total_count > 0 ? std::max(0.0, 1 - done_count / total_count) : 0;
}

}  // namespace

SlowdownDetector make_slowdown_detector(const plan::SortShape& shape, const pb::RoundPlan& plan,
                                        std::span<const pb::MemberCapacity> capacities) {
  const bool is_merge = plan.kind() == pb::merge_round;
  std::vector<PlannedDiskWork> work(capacities.size());
  for (int index = 0; index < std::ssize(capacities); ++index) {
    const pb::MemberCapacity& capacity = capacities[index];
    PlannedDiskWork& member = work[index];
    for (const pb::DiskScan& disk : capacity.disk_scans()) {
      member.bytes_per_second += disk.bytes_per_second();
      (is_merge || !shape.has_protected_input() ? member.own_bytes : member.fetchable_bytes) += disk.bytes();
    }
    member.own_bytes +=
        is_merge ? static_cast<double>(plan.reread().ranges(index).record_count()) *
                       get_output_bytes_per_record(shape, capacities.size())
                 : static_cast<double>(subtract_saturating(plan.holder_bytes(index), capacity.retained_bytes()));
  }
  return {std::move(work),
          is_merge ? plan.predicted_merge_seconds() : plan.scanned_fraction() * plan.predicted_scan_seconds(),
          plan::predict_round_change_seconds(capacities.size())};
}

std::vector<DiskWorkState> list_disk_work_states(const plan::SortShape& shape, const pb::RoundPlan& plan,
                                                 const RoundMembers& members, const WorkerMap& workers) {
  std::vector<DiskWorkState> states;
  std::vector<double> all_rates;
  std::vector<double> min_rates;
  double scanned_count = 0;
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    if (!members.is_active(index) || !workers.contains(members.get_name(index))) continue;
    scanned_count += static_cast<double>(members.get_progress(index).scanned_record_count());
    const std::vector<double> rates = list_disk_rates(members, index, workers);
    all_rates.insert(all_rates.end(), rates.begin(), rates.end());
    if (rates.empty() || members.get_result(index)) continue;
    states.push_back({.member_index = index, .bytes_per_second = std::reduce(rates.begin(), rates.end())});
    min_rates.push_back(std::ranges::min(rates));
  }
  const double typical_rate = find_typical_rate(std::move(all_rates));
  for (std::size_t position = 0; position < states.size(); ++position) {
    DiskWorkState& state = states[position];
    state.has_slow_disk = is_slow(min_rates[position], typical_rate);
    state.remaining_fraction =
        plan.kind() == pb::merge_round
            ? get_remaining_fraction(
                  static_cast<double>(members.get_progress(state.member_index).output_record_count()),
                  static_cast<double>(plan.reread().ranges(static_cast<int>(state.member_index)).record_count()))
            : get_remaining_fraction(scanned_count, plan.scanned_fraction() * static_cast<double>(shape.record_count));
  }
  return states;
}

}  // namespace pipesort::coordinator
