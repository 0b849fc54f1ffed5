#include "coordinator/sort/offload.h"

#include <algorithm>
#include <cmath>

namespace pipesort::coordinator {
namespace {

// An offloaded partition depends on more machines, so the lag must exceed this time and this part of the whole merge.
constexpr double kMinLagSeconds = 1;
constexpr double kMinLagFraction = 0.04;
// A member whose disks are less busy is limited by something else.
constexpr double kMinBusyFraction = 0.7;
// Each multiple of the minimum lag adds this much. A writer that compares only queues would give away far more than
// evens out the load, because one of several peers nearly always has a shorter queue.
constexpr double kOffloadFractionStep = 1.0 / 3;
constexpr std::size_t kMaxTargetCount = 8;

// Returns the disk time of the whole merge, at the member's rate so far.
double project_disk_seconds(const MergeProgress& member) {
  return member.merged_fraction > 0 ? member.disk_seconds / member.merged_fraction : HUGE_VAL;
}

std::vector<MergeProgress> list_merge_progress(const RoundMembers& members, const pb::RoundPlan& plan) {
  std::vector<MergeProgress> merges;
  for (const std::uint32_t index : list_receiver_indexes(plan)) {
    const pb::RoundProgress& progress = members.get_progress(index);
    const std::uint64_t range_count = progress.is_sealed() || plan.reread().step_count() == 0
                                          ? progress.received_record_count()
                                          : plan.reread().ranges(static_cast<int>(index)).record_count();
    if (range_count == 0) continue;
    const double fraction = static_cast<double>(progress.output_record_count()) / static_cast<double>(range_count);
    merges.push_back({.member_index = index,
                      .merged_fraction = progress.phase() > pb::RoundProgress::merge ? 1 : std::min(1.0, fraction),
                      .elapsed_seconds = progress.merge_seconds(),
                      .disk_seconds = progress.merge_disk_seconds()});
  }
  return merges;
}

}  // namespace

std::vector<LaggingMember> find_lagging_members(std::span<const MergeProgress> members) {
  if (members.empty()) return {};
  std::vector<MergeProgress> ordered(members.begin(), members.end());
  const auto median = ordered.begin() + (std::ssize(ordered) - 1) / 2;
  std::ranges::nth_element(ordered, median, {}, project_disk_seconds);
  if (!(median->merged_fraction > 0)) return {};

  const double min_seconds =
      std::max(kMinLagSeconds, kMinLagFraction * median->elapsed_seconds / median->merged_fraction);
  std::vector<LaggingMember> lagging_members;
  for (const MergeProgress& member : members) {
    const double lag_seconds = member.disk_seconds - member.merged_fraction * project_disk_seconds(*median);
    const double remaining_seconds = project_disk_seconds(member) - member.disk_seconds;
    if (std::min(lag_seconds, remaining_seconds) > min_seconds &&
        member.disk_seconds > kMinBusyFraction * member.elapsed_seconds) {
      const double fraction = std::min(1.0, kOffloadFractionStep * std::floor(lag_seconds / min_seconds));
      lagging_members.push_back({member.member_index, lag_seconds, fraction});
    }
  }
  return lagging_members;
}

std::vector<LaggingMember> raise_offloads(const RoundMembers& members, const WorkerMap& workers,
                                          std::uint32_t replica_count, pb::RoundPlan& plan) {
  if (members.get_phase() != pb::RoundProgress::merge || plan.is_input_lost()) return {};
  std::vector<LaggingMember> lagging_members = find_lagging_members(list_merge_progress(members, plan));
  std::erase_if(lagging_members, [&](const LaggingMember& member) {
    const auto offload = plan.offloads().find(member.member_index);
    return offload != plan.offloads().end() && offload->second.fraction() >= member.offload_fraction;
  });
  if (lagging_members.empty()) return {};

  const std::vector<std::vector<pb::OutputCandidate>> candidates = plan_output_candidates(plan, workers, replica_count);
  std::size_t turn = plan.offloads().size() * kMaxTargetCount;
  for (const LaggingMember& member : lagging_members) {
    (*plan.mutable_offloads())[member.member_index].set_fraction(member.offload_fraction);
  }
  std::vector<std::uint32_t> target_indexes = list_receiver_indexes(plan);
  std::erase_if(target_indexes,
                [&](std::uint32_t index) { return plan.offloads().contains(index) || candidates[index].empty(); });
  for (const LaggingMember& member : lagging_members) {
    pb::Offload& offload = plan.mutable_offloads()->at(member.member_index);
    for (; std::cmp_less(offload.candidates_size(), std::min(target_indexes.size(), kMaxTargetCount)); ++turn) {
      const std::vector<pb::OutputCandidate>& target = candidates[target_indexes[turn % target_indexes.size()]];
      *offload.add_candidates() = target[turn / target_indexes.size() % target.size()];
    }
  }
  return lagging_members;
}

}  // namespace pipesort::coordinator
