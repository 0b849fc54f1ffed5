#include "coordinator/sort/control/disk_work.h"

#include <algorithm>
#include <numeric>

#include "coordinator/sort/control/read_advisor.h"
#include "coordinator/sort/control/round_change.h"
#include "coordinator/sort/forecast/round_forecast.h"
#include "coordinator/sort/groups/merge_ranges.h"
#include "coordinator/sort/sort_progress.h"

#include "plan/groups/disk_shares.h"
#include "util/slowness.h"

namespace pipesort::coordinator {
namespace {

// In a direct round, a member cannot offload this part of its output's writes: parity, and what it writes meanwhile.
constexpr double kOwnOutputFraction = 0.25;
// Without a member, merge groups need about so many times its part of the round, because its input is rebuilt.
constexpr double kRemovalShareFactor = 4;

double get_round_seconds(const pb::RoundPlan& plan) {
  return plan.kind() == pb::distribution_round ? plan.scanned_fraction() * plan.predicted_scan_seconds()
                                               : plan.predicted_merge_seconds();
}

double get_remaining_fraction(double done_count, double total_count) {
  return total_count > 0 ? std::max(0.0, 1 - done_count / total_count) : 0;
}

// `round_fraction` is the part of the whole round that is left.
void describe_remaining_work(const plan::SortShape& shape, const pb::RoundPlan& plan, const RoundMembers& members,
                             double round_fraction, DiskWorkState& state) {
  const pb::RoundProgress& progress = members.get_progress(state.member_index);
  const auto index = static_cast<int>(state.member_index);
  state.remaining_fraction = round_fraction;
  state.removal_seconds = kRemovalShareFactor * get_round_seconds(plan) / members.get_count();
  if (plan.kind() == pb::merge_round) {
    const auto record_count = static_cast<double>(plan.reread().ranges(index).record_count());
    state.remaining_fraction =
        get_remaining_fraction(static_cast<double>(progress.output_record_count()), record_count);
    state.remaining_bytes =
        state.remaining_fraction * record_count * get_output_bytes_per_record(shape, members.get_count());
  } else if (plan.kind() == pb::distribution_round) {
    state.remaining_bytes = round_fraction * static_cast<double>(plan.holder_bytes(index));
    for (const pb::DiskBacklog& backlog : progress.backlogs())
      state.remaining_bytes += static_cast<double>(backlog.first_read_bytes());
  } else {
    // Without parity it can offload all of its output, and abandons runs that delay it.
    if (shape.has_output_parity)
      state.remaining_bytes = round_fraction * (kOwnOutputFraction * shape.get_bytes() / members.get_count() +
                                                get_spilled_bytes(progress, shape.record_size));
    // Another scan may be due anyway.
    if (!plan.is_truncated() && progress.abandonment_reason().empty())
      state.removal_seconds += plan.predicted_scan_seconds();
  }
  state.is_syncing = progress.phase() == pb::RoundProgress::sync ||
                     (plan.kind() == pb::distribution_round && (plan.is_truncated() || progress.is_sealed()));
  if (state.is_syncing) state.remaining_bytes = 0;
}

}  // namespace

SlowdownDetector make_slowdown_detector(const plan::SortShape& shape, const pb::RoundPlan& plan,
                                        std::span<const pb::MemberCapacity> capacities) {
  const bool is_merge = plan.kind() == pb::merge_round;
  const std::vector<plan::MemberDisks> planned_disks = plan::list_member_disks(capacities, shape.get_bytes());
  std::vector<PlannedDiskWork> work(capacities.size());
  for (int index = 0; index < std::ssize(capacities); ++index) {
    const pb::MemberCapacity& capacity = capacities[index];
    PlannedDiskWork& member = work[index];
    member.bytes_per_second = planned_disks[index].get_bytes_per_second();
    for (const pb::DiskScan& disk : capacity.disk_scans()) {
      (is_merge || !shape.has_protected_input() ? member.own_bytes : member.fetchable_bytes) += disk.bytes();
    }
    member.own_bytes +=
        is_merge ? static_cast<double>(plan.reread().ranges(index).record_count()) *
                       get_output_bytes_per_record(shape, capacities.size())
                 : static_cast<double>(subtract_saturating(plan.holder_bytes(index), capacity.retained_bytes()));
  }
  return {std::move(work), get_round_seconds(plan),
          estimate_round_change_seconds(plan, plan.scanned_fraction(), plan.predicted_scan_seconds())};
}

std::vector<DiskWorkState> list_disk_work_states(const plan::SortShape& shape, const pb::SortProgress& progress,
                                                 const RoundMembers& members, const WorkerMap& workers) {
  const pb::RoundPlan& plan = progress.round();
  std::vector<DiskWorkState> states;
  std::vector<double> all_rates;
  std::vector<double> min_rates;
  double scanned_count = 0;
  auto output_count = static_cast<double>(count_finished_records(progress));
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    if (!members.is_active(index) || !workers.contains(members.get_name(index))) continue;
    scanned_count += static_cast<double>(members.get_progress(index).scanned_record_count());
    output_count += static_cast<double>(members.get_progress(index).output_record_count());
    const std::vector<double> rates = list_disk_rates(members, index, workers);
    all_rates.insert(all_rates.end(), rates.begin(), rates.end());
    if (rates.empty() || members.get_result(index)) continue;
    states.push_back({.member_index = index,
                      .bytes_per_second = std::reduce(rates.begin(), rates.end()),
                      .busy_fraction = workers.at(members.get_name(index)).load.get_disk_busy_fraction()});
    min_rates.push_back(std::ranges::min(rates));
  }
  const double typical_rate = find_typical_rate(std::move(all_rates));
  const auto record_count = static_cast<double>(shape.get_input_record_count());
  const double round_fraction = plan.kind() == pb::distribution_round
                                    ? get_remaining_fraction(scanned_count, plan.scanned_fraction() * record_count)
                                    : get_remaining_fraction(output_count, static_cast<double>(shape.record_count));
  for (std::size_t position = 0; position < states.size(); ++position) {
    DiskWorkState& state = states[position];
    state.has_slow_disk = is_slow(min_rates[position], typical_rate);
    describe_remaining_work(shape, plan, members, round_fraction, state);
  }
  return states;
}

}  // namespace pipesort::coordinator
