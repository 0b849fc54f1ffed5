#include "coordinator/sort/control/offload.h"

#include <algorithm>
#include <cmath>

#include "coordinator/sort/control/read_advisor.h"
#include "coordinator/sort/forecast/round_forecast.h"
#include "util/slowness.h"

namespace pipesort::coordinator {
namespace {

// An offloaded partition depends on more machines, so the lag must exceed this time and this part of the whole merge.
constexpr double kMinLagSeconds = 1;
constexpr double kMinLagFraction = 0.025;
// A member whose disks are less busy is limited by something else, such as the uplinks, although they may be slower
// than the others.
constexpr double kMinBusyFraction = 0.9;
// Progress is counted in whole requests, so the disk time says little before this part of the merge.
constexpr double kMinMeasuredFraction = 0.25;
// Equal members differ by less than this part of their work, through sampling errors.
constexpr double kMinExcessFraction = 0.04;
// A late offload takes at most this multiple of what would have sufficed from the start.
constexpr double kMaxCatchUpFactor = 2;
// An offload changes in steps, because each change costs a message.
constexpr double kOffloadStepCount = 24;
// Fewer peers would lag in turn.
constexpr std::size_t kMinRackPeerCount = 4;

// Returns the disk time of the whole merge, at the member's rate so far. Unlike a ratio of time to output, it does not
// depend on how the cuts divide the member's range. Elapsed time would include the waits for a lagging member.
double project_disk_seconds(const MergeProgress& member) {
  const double fraction = member.merged_fraction + member.reread_fraction;
  if (fraction == 0) return HUGE_VAL;
  return member.disk_seconds / fraction * (1 + member.reread_fraction + member.pending_reread_fraction);
}

// Returns the offload at which the member's link would need as long for the rest as its disks.
double find_max_offload_fraction(const MergeProgress& member) {
  if (member.merged_fraction >= 1 || member.link_seconds == 0) return 1;
  const double disk_seconds = member.remaining_seconds / (1 - member.merged_fraction);
  const double link_seconds = member.link_seconds * member.copy_count;
  return std::clamp((disk_seconds - link_seconds) / (member.output_seconds + member.link_seconds), 0.0, 1.0);
}

template <typename Projection>
double find_member_median(std::span<const MergeProgress> members, Projection get_value) {
  std::vector<double> values(members.size());
  std::ranges::transform(members, values.begin(), get_value);
  return find_median(std::move(values));
}

double find_typical_disk_rate(const RoundMembers& members, const WorkerMap& workers) {
  std::vector<double> rates;
  for (std::uint32_t index = 0; index < members.get_count(); ++index)
    std::ranges::copy(list_disk_rates(members, index, workers), std::back_inserter(rates));
  return find_typical_rate(std::move(rates));
}

// A slow disk that has reads left writes nothing, and what it cannot read in time is fetched.
void predict_remaining_work(const pb::RoundProgress& progress, std::span<const double> rates, double typical_rate,
                            double range_bytes, const plan::SortShape& shape, MergeProgress& merge) {
  const double spilled_bytes = get_spilled_bytes(progress, shape.record_size);
  const double merge_bytes = spilled_bytes + range_bytes * shape.get_output_disk_factor();
  double bytes = (1 - merge.merged_fraction) * merge_bytes;
  double total_rate = 1;
  for (int index = 0; index < std::ssize(rates) && index < progress.backlogs_size(); ++index) {
    const auto read_bytes = static_cast<double>(progress.backlogs(index).second_read_bytes());
    const bool is_disk_slow = is_slow(rates[index], typical_rate);
    merge.has_slow_disk |= is_disk_slow;
    if (is_disk_slow && read_bytes > 0) continue;
    bytes += read_bytes;
    total_rate += rates[index];
  }
  merge.remaining_seconds = bytes / total_rate;
  const auto reread_bytes = static_cast<double>(progress.reread_record_count() * shape.get_input_record_size());
  merge.total_seconds = (bytes + merge.merged_fraction * merge_bytes + reread_bytes) / total_rate;
  merge.output_seconds = range_bytes / total_rate;
}

std::vector<MergeProgress> list_merge_progress(const RoundMembers& members, const WorkerMap& workers,
                                               const pb::RoundPlan& plan, const plan::SortShape& shape) {
  const double typical_rate = find_typical_disk_rate(members, workers);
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
    const std::vector<double> rates = list_disk_rates(members, index, workers);
    merges.push_back({.member_index = index,
                      .merged_fraction = has_merged ? 1 : std::min(1.0, get_fraction(progress.output_record_count())),
                      .elapsed_seconds = progress.merge_seconds(),
                      .disk_seconds = progress.merge_disk_seconds(),
                      .reread_fraction = get_fraction(progress.reread_record_count()),
                      .pending_reread_fraction = get_fraction(progress.pending_reread_record_count()),
                      .is_offloading = plan.offloads().contains(index) && plan.offloads().at(index).fraction() > 0});
    predict_remaining_work(progress, rates, typical_rate, static_cast<double>(range_count * shape.record_size), shape,
                           merges.back());
    if (const double rate = workers.at(members.get_name(index)).hardware.link_bytes_per_second(); rate > 0)
      merges.back().link_seconds = static_cast<double>(range_count * shape.record_size) / rate;
    merges.back().copy_count = shape.has_output_parity ? 1 : shape.output_replica_count - 1;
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

void choose_targets(const RoundMembers& members, const WorkerMap& workers, const plan::SortShape& shape,
                    std::span<const MergeProgress> merges, std::span<const LaggingMember> lagging_members,
                    pb::RoundPlan& plan) {
  const std::vector<std::vector<pb::OutputCandidate>> candidates =
      plan_output_candidates(plan, workers, shape.output_replica_count);
  std::size_t rotation = plan.offloads().size() * plan::kMaxReplicaPeerCount;
  std::vector<std::uint32_t> peer_indexes = list_receiver_indexes(plan);
  const double max_seconds = (1 + kMinLagFraction) * find_member_median(merges, &MergeProgress::remaining_seconds);
  for (const MergeProgress& merge : merges) {
    if (merge.has_slow_disk || merge.remaining_seconds > max_seconds) std::erase(peer_indexes, merge.member_index);
  }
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
}

}  // namespace

std::vector<LaggingMember> find_lagging_members(std::span<const MergeProgress> members) {
  const double merge_seconds = find_member_median(members, project_disk_seconds);
  const double remaining_seconds = find_member_median(members, &MergeProgress::remaining_seconds);
  const double total_seconds = find_member_median(members, &MergeProgress::total_seconds);
  const double min_seconds = std::max(kMinLagSeconds, kMinLagFraction * merge_seconds);
  std::vector<LaggingMember> lagging_members;
  for (const MergeProgress& member : members) {
    // Members with equal work and rates drift apart by seconds too, and an offload would move that to its targets.
    const double excess_seconds = member.total_seconds - total_seconds;
    if (excess_seconds < kMinExcessFraction * total_seconds && !member.is_offloading) continue;
    double lag_seconds = std::min(excess_seconds, member.remaining_seconds - remaining_seconds);
    if (!member.has_slow_disk && !member.is_offloading) {
      if (member.disk_seconds <
          std::max(kMinMeasuredFraction * merge_seconds, kMinBusyFraction * member.elapsed_seconds))
        continue;
      lag_seconds = std::min(lag_seconds, project_disk_seconds(member) - merge_seconds);
    }
    if (lag_seconds <= min_seconds && !member.is_offloading) continue;
    const double needed_seconds =
        std::min(lag_seconds / (1 - member.merged_fraction), kMaxCatchUpFactor * excess_seconds);
    const double fraction =
        lag_seconds > 0 ? std::clamp(needed_seconds / member.output_seconds, 0.0, find_max_offload_fraction(member))
                        : 0;
    lagging_members.push_back(
        {member.member_index, lag_seconds, std::round(kOffloadStepCount * fraction) / kOffloadStepCount});
  }
  return lagging_members;
}

std::vector<LaggingMember> OffloadController::adjust_offloads(const RoundMembers& members, const WorkerMap& workers,
                                                              const plan::SortShape& shape, double seconds,
                                                              pb::RoundPlan& plan) {
  if (members.get_phase() != pb::RoundProgress::merge || plan.is_truncated()) return {};
  const std::vector<MergeProgress> merges = list_merge_progress(members, workers, plan, shape);
  // Among a thousand disks, one is nearly always slow for a moment.
  const double min_lasting_seconds = kMinLagFraction * find_member_median(merges, &MergeProgress::remaining_seconds);
  std::map<std::uint32_t, double> previous_starts = std::exchange(lag_start_seconds_, {});
  std::vector<LaggingMember> changed_members;
  std::vector<LaggingMember> members_without_targets;
  for (LaggingMember& member : find_lagging_members(merges)) {
    const double start_seconds = previous_starts.try_emplace(member.member_index, seconds).first->second;
    lag_start_seconds_[member.member_index] = start_seconds;
    if (seconds - start_seconds < min_lasting_seconds) continue;
    member.is_new = !plan.offloads().contains(member.member_index);
    pb::Offload& offload = (*plan.mutable_offloads())[member.member_index];
    if (offload.fraction() == member.offload_fraction) continue;
    offload.set_fraction(member.offload_fraction);
    changed_members.push_back(member);
    if (offload.candidates().empty()) members_without_targets.push_back(member);
  }
  if (!members_without_targets.empty()) choose_targets(members, workers, shape, merges, members_without_targets, plan);
  return changed_members;
}

}  // namespace pipesort::coordinator
