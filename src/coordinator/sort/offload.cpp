#include "coordinator/sort/offload.h"

#include <algorithm>
#include <cmath>

#include "util/median.h"

namespace pipesort::coordinator {
namespace {

// An offloaded partition depends on more machines, so the lag must exceed this time and this part of the whole merge.
constexpr double kMinLagSeconds = 1;
constexpr double kMinLagFraction = 0.05;
// A member whose disks are less busy is limited by something else.
constexpr double kMinBusyFraction = 0.5;
// Progress is counted in whole requests, so equal members seem to lag by two or three of them now and then.
constexpr double kMinLoadFactor = 1.04;
// Disks that are this much slower than the median member's confirm a lag, so half of it is enough.
constexpr double kClearRateFactor = 1.15;
// The offload starts with one step, and grows by another for each further third of the minimum lag. A writer that only
// compares queues would give away far more than evens out the load, because one of its peers nearly always has less.
constexpr double kOffloadStepCount = 6;
constexpr double kOffloadStepsPerMinLag = 3;
// Fewer peers would lag in turn.
constexpr std::size_t kMinRackPeerCount = 4;

// Returns the disk time for reading or writing a whole range once, at the member's rate so far.
double get_pass_seconds(const MergeProgress& member) {
  const double fraction = member.merged_fraction + member.reread_fraction;
  return fraction > 0 ? member.disk_seconds / fraction : HUGE_VAL;
}

template <typename Projection>
double find_member_median(std::span<const MergeProgress> members, Projection get_value) {
  std::vector<double> values(members.size());
  std::ranges::transform(members, values.begin(), get_value);
  return find_median(std::move(values));
}

double sum_disk_rates(const WorkerInfo& worker) {
  double rate = 0;
  for (std::size_t index = 0; index < worker.disks.size(); ++index) {
    if (worker.is_disk_usable(index)) rate += worker.disks[index].current_bytes_per_second();
  }
  return rate;
}

std::vector<MergeProgress> list_merge_progress(const RoundMembers& members, const WorkerMap& workers,
                                               const pb::RoundPlan& plan) {
  std::vector<MergeProgress> merges;
  for (const std::uint32_t index : list_receiver_indexes(plan)) {
    const pb::RoundProgress& progress = members.get_progress(index);
    const std::uint64_t range_count = progress.is_sealed() || plan.reread().step_count() == 0
                                          ? progress.received_record_count()
                                          : plan.reread().ranges(static_cast<int>(index)).record_count();
    if (range_count == 0) continue;
    const auto get_fraction = [&](std::uint64_t count) {
      return static_cast<double>(count) / static_cast<double>(range_count);
    };
    const bool has_merged = progress.phase() > pb::RoundProgress::merge;
    const double rate = sum_disk_rates(workers.at(members.get_name(index)));
    const std::uint64_t work_count =
        range_count + progress.reread_record_count() + progress.pending_reread_record_count();
    merges.push_back({.member_index = index,
                      .merged_fraction = has_merged ? 1 : std::min(1.0, get_fraction(progress.output_record_count())),
                      .elapsed_seconds = progress.merge_seconds(),
                      .disk_seconds = progress.merge_disk_seconds(),
                      .reread_fraction = get_fraction(progress.reread_record_count()),
                      .load = rate > 0 ? static_cast<double>(work_count) / rate : 0,
                      .disk_bytes_per_second = rate});
  }
  return merges;
}

// Returns those of `peer_indexes` that the member reaches without an uplink, if they are enough, and otherwise all.
std::vector<std::uint32_t> prefer_own_rack(const RoundMembers& members, const WorkerMap& workers,
                                           std::uint32_t member_index, const std::vector<std::uint32_t>& peer_indexes) {
  const auto get_rack = [&](std::uint32_t index) -> const std::string& {
    return workers.at(members.get_name(index)).rack;
  };
  std::vector<std::uint32_t> indexes = peer_indexes;
  std::erase_if(indexes, [&](std::uint32_t index) { return get_rack(index) != get_rack(member_index); });
  return indexes.size() >= kMinRackPeerCount ? indexes : peer_indexes;
}

}  // namespace

std::vector<LaggingMember> find_lagging_members(std::span<const MergeProgress> members) {
  if (members.empty()) return {};
  const double pass_seconds = find_member_median(members, get_pass_seconds);
  // Elapsed time would include the waits for a lagging member.
  const double merge_seconds = find_member_median(members, [](const MergeProgress& member) {
    return member.merged_fraction > 0 ? member.disk_seconds / member.merged_fraction : HUGE_VAL;
  });
  if (std::isinf(merge_seconds)) return {};
  // Unlike a ratio of time to output, this does not depend on how the cuts divide a member's range.
  const auto project_disk_seconds = [&](const MergeProgress& member) {
    return member.disk_seconds + (1 - member.merged_fraction) * pass_seconds;
  };
  const double median_seconds = find_member_median(members, project_disk_seconds);
  const double median_rate = find_member_median(members, &MergeProgress::disk_bytes_per_second);
  const double min_load = kMinLoadFactor * find_member_median(members, &MergeProgress::load);

  std::vector<LaggingMember> lagging_members;
  for (const MergeProgress& member : members) {
    const bool has_slow_disks = kClearRateFactor * member.disk_bytes_per_second < median_rate;
    const double min_seconds = std::max(kMinLagSeconds, kMinLagFraction * merge_seconds) / (has_slow_disks ? 2 : 1);
    const double lag_seconds = project_disk_seconds(member) - median_seconds;
    const double remaining_seconds = (1 - member.merged_fraction) * get_pass_seconds(member);
    if (std::min(lag_seconds, remaining_seconds) > min_seconds && member.load >= min_load &&
        member.disk_seconds > kMinBusyFraction * member.elapsed_seconds) {
      const double step_count = 1 + std::floor(kOffloadStepsPerMinLag * (lag_seconds / min_seconds - 1));
      lagging_members.push_back({member.member_index, lag_seconds, std::min(1.0, step_count / kOffloadStepCount)});
    }
  }
  return lagging_members;
}

std::vector<LaggingMember> raise_offloads(const RoundMembers& members, const WorkerMap& workers,
                                          std::uint32_t replica_count, pb::RoundPlan& plan) {
  if (members.get_phase() != pb::RoundProgress::merge || plan.is_truncated()) return {};
  std::vector<LaggingMember> lagging_members = find_lagging_members(list_merge_progress(members, workers, plan));
  std::erase_if(lagging_members, [&](const LaggingMember& member) {
    const auto offload = plan.offloads().find(member.member_index);
    return offload != plan.offloads().end() && offload->second.fraction() >= member.offload_fraction;
  });
  if (lagging_members.empty()) return {};

  const std::vector<std::vector<pb::OutputCandidate>> candidates = plan_output_candidates(plan, workers, replica_count);
  std::size_t rotation = plan.offloads().size() * plan::kMaxReplicaPeerCount;
  for (const LaggingMember& member : lagging_members) {
    (*plan.mutable_offloads())[member.member_index].set_fraction(member.offload_fraction);
  }
  std::vector<std::uint32_t> peer_indexes = list_receiver_indexes(plan);
  std::erase_if(peer_indexes,
                [&](std::uint32_t index) { return plan.offloads().contains(index) || candidates[index].empty(); });
  for (const LaggingMember& member : lagging_members) {
    const std::vector<std::uint32_t> target_indexes =
        prefer_own_rack(members, workers, member.member_index, peer_indexes);
    pb::Offload& offload = plan.mutable_offloads()->at(member.member_index);
    for (; std::cmp_less(offload.candidates_size(), std::min(target_indexes.size(), plan::kMaxReplicaPeerCount));
         ++rotation) {
      const std::vector<pb::OutputCandidate>& target = candidates[target_indexes[rotation % target_indexes.size()]];
      *offload.add_candidates() = target[rotation / target_indexes.size() % target.size()];
    }
  }
  return lagging_members;
}

}  // namespace pipesort::coordinator
