#include "coordinator/sort/offload.h"

#include <algorithm>
#include <cmath>

namespace pipesort::coordinator {
namespace {

// An offloaded partition depends on more machines, so the lag must exceed this time and this part of the whole merge.
constexpr double kMinLagSeconds = 1;
constexpr double kMinLagFraction = 0.04;
constexpr std::size_t kMaxTargetCount = 8;

// Returns the active time of the whole merge, at the member's rate so far.
double project_active_seconds(const MergeProgress& member) {
  return member.merged_fraction > 0 ? member.active_seconds / member.merged_fraction : HUGE_VAL;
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
                      .active_seconds = progress.merge_seconds() - progress.merge_input_wait_seconds()});
  }
  return merges;
}

}  // namespace

std::vector<LaggingMember> find_lagging_members(std::span<const MergeProgress> members) {
  if (members.empty()) return {};
  std::vector<MergeProgress> ordered(members.begin(), members.end());
  const auto median = ordered.begin() + (std::ssize(ordered) - 1) / 2;
  std::ranges::nth_element(ordered, median, {}, project_active_seconds);
  if (!(median->merged_fraction > 0)) return {};

  const double min_seconds =
      std::max(kMinLagSeconds, kMinLagFraction * median->elapsed_seconds / median->merged_fraction);
  std::vector<LaggingMember> lagging_members;
  for (const MergeProgress& member : members) {
    const double lag_seconds = member.active_seconds - member.merged_fraction * project_active_seconds(*median);
    const double remaining_seconds = project_active_seconds(member) - member.active_seconds;
    if (std::min(lag_seconds, remaining_seconds) > min_seconds) {
      lagging_members.push_back({member.member_index, lag_seconds});
    }
  }
  return lagging_members;
}

std::vector<LaggingMember> add_offloads(const RoundMembers& members, const WorkerMap& workers,
                                        std::uint32_t replica_count, pb::RoundPlan& plan) {
  if (members.get_phase() != pb::RoundProgress::merge || plan.is_input_lost()) return {};
  std::vector<LaggingMember> lagging_members = find_lagging_members(list_merge_progress(members, plan));
  std::erase_if(lagging_members,
                [&](const LaggingMember& member) { return plan.offloads().contains(member.member_index); });
  if (lagging_members.empty()) return {};

  const std::vector<std::vector<pb::OutputCandidate>> candidates = plan_output_candidates(plan, workers, replica_count);
  std::size_t turn = plan.offloads().size() * kMaxTargetCount;
  for (const LaggingMember& member : lagging_members) (*plan.mutable_offloads())[member.member_index];
  std::vector<std::uint32_t> target_indexes = list_receiver_indexes(plan);
  std::erase_if(target_indexes,
                [&](std::uint32_t index) { return plan.offloads().contains(index) || candidates[index].empty(); });
  for (const LaggingMember& member : lagging_members) {
    for (std::size_t count = 0; count < std::min(target_indexes.size(), kMaxTargetCount); ++count, ++turn) {
      const std::vector<pb::OutputCandidate>& target = candidates[target_indexes[turn % target_indexes.size()]];
      *plan.mutable_offloads()->at(member.member_index).add_candidates() =
          target[turn / target_indexes.size() % target.size()];
    }
  }
  return lagging_members;
}

}  // namespace pipesort::coordinator
