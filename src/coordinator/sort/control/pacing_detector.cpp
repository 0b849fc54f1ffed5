#include "coordinator/sort/control/pacing_detector.h"

#include <algorithm>
#include <utility>

#include "coordinator/sort/control/tail_detector.h"

namespace pipesort::coordinator {
namespace {

// A processor counts only while it also has twice the queue of the median one, which could otherwise take no more work.
constexpr double kMinSaturatedCpuFraction = 0.8;
constexpr double kMinSaturatedQueueFactor = 2;
// The fastest group is this much faster than another one without any slow member.
constexpr double kGroupRateNoiseFraction = 0.03;
// Less than this may be one pause.
constexpr double kMinPacingLostSeconds = 2.5;
// A slower group waits for a faulty member or disk, whatever the processors of the others do.
constexpr double kMinPacedRateFraction = 0.15;

// Each moved range costs seeks, so a group with this part of its members idle keeps the ranges of the others.
constexpr double kMaxIdleMemberFraction = 0.06;

// Returns the part of a group's time that it costs if one of its members has no range.
double get_takeover_fraction(double member_count) { return 1 / std::max(1.0, member_count - 1); }

}  // namespace

void PacingDetector::add_members(std::span<const PacedMember> members, double seconds, double planned_seconds) {
  if (groups_.empty()) start_seconds_ = check_seconds_ = seconds;
  const double elapsed_seconds = seconds - std::exchange(check_seconds_, seconds);
  update_groups(members, elapsed_seconds);
  std::vector<double> queue_lengths(members.size());
  std::ranges::transform(members, queue_lengths.begin(), &PacedMember::cpu_queue_length);
  const double min_queue_length = kMinSaturatedQueueFactor * find_median(std::move(queue_lengths));
  const double reference_rate = get_reference_rate(planned_seconds);
  for (const PacedMember& member : members) {
    Member& state = members_[member.member_index];
    const Group& group = groups_.at(member.group_index);
    state.group_index = member.group_index;
    const bool is_pacing = member.cpu_busy_fraction >= kMinSaturatedCpuFraction &&
                           member.cpu_queue_length >= min_queue_length && reference_rate > 0 &&
                           group.rate.get_rate() >= kMinPacedRateFraction * reference_rate &&
                           member.output_record_count < member.planned_record_count;
    // A group can gain no more than the idle time of its disks.
    const double pace = is_pacing ? std::max(group.rate.get_rate() / reference_rate, group.disk_busy_fraction) : 1;
    const double lost_fraction = is_pacing ? 1 - pace - kGroupRateNoiseFraction : 0;
    state.lost_seconds += elapsed_seconds * (lost_fraction - get_takeover_fraction(group.member_count));
    state.observed_seconds += elapsed_seconds;
    if (state.lost_seconds <= 0) state.lost_seconds = state.observed_seconds = 0;
  }
}

void PacingDetector::update_groups(std::span<const PacedMember> members, double elapsed_seconds) {
  std::map<std::uint32_t, Group> groups;
  std::map<std::uint32_t, std::vector<double>> disk_busy_fractions;
  for (const PacedMember& member : members) {
    Group& group = groups[member.group_index];
    ++group.member_count;
    group.output_record_count += member.output_record_count;
    group.planned_record_count += member.planned_record_count;
    disk_busy_fractions[member.group_index].push_back(member.disk_busy_fraction);
    group.idle_count += member.planned_record_count == 0 ? 1 : 0;
  }
  for (auto& [index, group] : groups) {
    group.disk_busy_fraction = find_median(std::move(disk_busy_fractions.at(index)));
    const auto previous = groups_.find(index);
    if (previous == groups_.end()) continue;
    group.rate = previous->second.rate;
    // The sum falls when a member leaves.
    const double record_count = std::max(0.0, group.output_record_count - previous->second.output_record_count);
    group.rate.add_sample(record_count / group.member_count, elapsed_seconds);
  }
  groups_ = std::move(groups);
}

// Returns the rate of the fastest group, or the planned one if there is no other group.
double PacingDetector::get_reference_rate(double planned_seconds) const {
  if (groups_.size() == 1) {
    const Group& group = groups_.begin()->second;
    const bool has_plan = planned_seconds > 0 && group.output_record_count > 0;
    return has_plan ? group.planned_record_count / group.member_count / planned_seconds : 0;
  }
  double rate = 0;
  for (const auto& [index, group] : groups_) rate = std::max(rate, group.rate.get_rate());
  return rate;
}

std::vector<std::uint32_t> PacingDetector::find_pacing_members(double change_seconds) const {
  std::vector<std::uint32_t> indexes;
  bool is_change_faster = false;
  for (const auto& [index, member] : members_) {
    const auto entry = groups_.find(member.group_index);
    if (member.lost_seconds < kMinPacingLostSeconds || entry == groups_.end()) continue;
    const Group& group = entry->second;
    if (group.idle_count >= kMaxIdleMemberFraction * group.member_count) continue;
    indexes.push_back(index);
    const double remaining_seconds =
        (check_seconds_ - start_seconds_) * (group.planned_record_count / std::max(1.0, group.output_record_count) - 1);
    // Most episodes end by themselves, so one must first have cost as much as the change would.
    is_change_faster |=
        member.lost_seconds >= change_seconds &&
        remaining_seconds * member.lost_seconds / member.observed_seconds >= get_min_gain_seconds(change_seconds);
  }
  return is_change_faster ? select_slowest_members(indexes) : std::vector<std::uint32_t>();
}

std::vector<std::uint32_t> PacingDetector::select_slowest_members(std::span<const std::uint32_t> indexes) const {
  // By group index.
  std::map<std::uint32_t, std::uint32_t> slowest_indexes;
  for (const std::uint32_t index : indexes) {
    const Member& member = members_.at(index);
    std::uint32_t& slowest_index = slowest_indexes.try_emplace(member.group_index, index).first->second;
    if (member.lost_seconds > members_.at(slowest_index).lost_seconds) slowest_index = index;
  }
  std::vector<std::uint32_t> selected;
  selected.reserve(slowest_indexes.size());
  for (const auto& [group_index, index] : slowest_indexes) selected.push_back(index);
  std::ranges::sort(selected);
  return selected;
}

}  // namespace pipesort::coordinator
