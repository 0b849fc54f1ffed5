#include "coordinator/sort/control/slowdown_detector.h"

#include <algorithm>
#include <utility>

#include "coordinator/sort/control/tail_detector.h"
#include "util/median.h"
#include "util/slowness.h"

namespace pipesort::coordinator {
namespace {

// The sum of a member's rates varies by less than this without a fault.
constexpr double kMaxSlowedPace = 0.9;
// Parity alone is a seventh of the output.
constexpr double kMaxSevereRelativeRate = 0.125;
// Disks that delay a round are busy. The rate of an idle one may stem from a single request whose thread had no core.
constexpr double kMinDelayingBusyFraction = 0.2;
// Without a slow disk, only saturated disks count, and only for a delay of this part of the round: moved ranges cost
// seeks.
constexpr double kMinSaturatedBusyFraction = 0.85;
constexpr double kMinMildDelayFraction = 0.05;
// Among a thousand disks, one is nearly always slow for a moment. So a slowdown must last until it has cost this part
// of the delay that justifies another round, which is one change of rounds. A severe one is rarely noise.
constexpr double kMinLostDelayFraction = 0.5;
constexpr double kMinSeverelyLostDelayFraction = 0.25;

}  // namespace

SlowdownDetector::SlowdownDetector(std::vector<PlannedDiskWork> work, double round_seconds, double change_seconds)
    : work_(std::move(work)), round_seconds_(round_seconds), min_delay_seconds_(get_min_gain_seconds(change_seconds)) {}

double SlowdownDetector::get_pace(const DiskWorkState& member) const {
  if (work_.empty()) return 1;
  return member.bytes_per_second / std::max(1.0, work_.at(member.member_index).bytes_per_second);
}

double SlowdownDetector::estimate_delay_seconds(const DiskWorkState& member, double typical_pace) const {
  const PlannedDiskWork& work = work_.at(member.member_index);
  const double planned_rate = std::max(1.0, work.bytes_per_second * typical_pace);
  const double planned_seconds = std::max(round_seconds_, (work.fetchable_bytes + work.own_bytes) / planned_rate);
  const double seconds = work.fetchable_bytes / planned_rate + work.own_bytes / std::max(1.0, member.bytes_per_second);
  return member.remaining_fraction * (seconds - planned_seconds);
}

bool SlowdownDetector::is_removal_faster(const DiskWorkState& member, double waited_seconds) const {
  const double delay_seconds =
      member.remaining_bytes / std::max(1.0, member.bytes_per_second) - member.remaining_fraction * round_seconds_;
  return std::max(delay_seconds, waited_seconds) > min_delay_seconds_ + member.removal_seconds;
}

// A cumulative sum, because the rate of a worker that pauses now and then is often normal for a moment.
std::optional<DiskSlowdown> SlowdownDetector::find_mild_slowdown(std::span<const DiskWorkState> members,
                                                                 double elapsed_seconds, double typical_pace,
                                                                 double typical_rate) {
  std::optional<DiskSlowdown> slowdown;
  for (const DiskWorkState& member : members) {
    Deficit& deficit = deficits_[member.member_index];
    deficit.seconds += elapsed_seconds;
    deficit.paced_seconds +=
        elapsed_seconds * (member.busy_fraction < kMinSaturatedBusyFraction ? 1 : get_pace(member) / typical_pace);
    const double lost_seconds = kMaxSlowedPace * deficit.seconds - deficit.paced_seconds;
    if (lost_seconds <= 0) deficit = {};
    if (lost_seconds < min_delay_seconds_) continue;
    const PlannedDiskWork& work = work_.at(member.member_index);
    const double rate = work.bytes_per_second * typical_pace * deficit.paced_seconds / deficit.seconds;
    // Other members take over only the reads of a slow disk.
    const double bytes = work.own_bytes + (member.has_slow_disk ? 0 : work.fetchable_bytes);
    const double planned_seconds =
        std::max(round_seconds_, bytes / std::max(1.0, work.bytes_per_second * typical_pace));
    const double delay_seconds = member.remaining_fraction * (bytes / std::max(1.0, rate) - planned_seconds);
    if (delay_seconds > std::max(min_delay_seconds_, kMinMildDelayFraction * round_seconds_))
      slowdown = {.member_index = member.member_index, .relative_rate = rate / typical_rate, .is_mild = true};
  }
  return slowdown;
}

std::optional<DiskSlowdown> SlowdownDetector::find_slowdown(std::span<const DiskWorkState> members, double seconds,
                                                            bool is_truncated) {
  for (const DiskWorkState& member : members) states_[member.member_index] = member;
  std::vector<double> paces;
  std::vector<double> rates;
  for (const auto& [index, state] : states_) {
    paces.push_back(get_pace(state));
    rates.push_back(state.bytes_per_second);
  }
  const double typical_pace = find_typical_rate(std::move(paces));
  const double typical_rate = find_typical_rate(std::move(rates));
  if (typical_rate == 0) return std::nullopt;

  std::map<std::uint32_t, double> previous_starts = std::exchange(delay_start_seconds_, {});
  std::map<std::uint32_t, double> previous_sync_starts = std::exchange(sync_start_seconds_, {});
  std::optional<DiskSlowdown> slowest;
  for (const DiskWorkState& member : members) {
    if (!member.has_slow_disk || member.busy_fraction < kMinDelayingBusyFraction) continue;
    const double relative_rate = member.bytes_per_second / typical_rate;
    double waited_seconds = 0;
    if (member.is_syncing) {
      const double sync_start_seconds = previous_sync_starts.try_emplace(member.member_index, seconds).first->second;
      waited_seconds = seconds - (sync_start_seconds_[member.member_index] = sync_start_seconds);
    }
    const bool is_severe = relative_rate < kMaxSevereRelativeRate && !kept_indexes_.contains(member.member_index) &&
                           is_removal_faster(member, waited_seconds);
    const double pace = is_severe ? relative_rate : get_pace(member) / typical_pace;
    if (!is_severe &&
        (is_truncated || pace > kMaxSlowedPace || estimate_delay_seconds(member, typical_pace) < min_delay_seconds_))
      continue;
    const double start_seconds = previous_starts.try_emplace(member.member_index, seconds).first->second;
    delay_start_seconds_[member.member_index] = start_seconds;
    const double lasted_seconds = std::max(waited_seconds, seconds - start_seconds);
    const double min_lost_seconds =
        (is_severe ? kMinSeverelyLostDelayFraction : kMinLostDelayFraction) * min_delay_seconds_;
    if (lasted_seconds < kRateWindowSeconds || (1 - pace) * lasted_seconds < min_lost_seconds) continue;
    if (!slowest || relative_rate < slowest->relative_rate)
      slowest = DiskSlowdown{member.member_index, relative_rate, is_severe};
  }
  const double elapsed_seconds = seconds - std::exchange(check_seconds_, seconds).value_or(seconds);
  if (slowest || is_truncated || work_.empty()) return slowest;
  return find_mild_slowdown(members, elapsed_seconds, typical_pace, typical_rate);
}

}  // namespace pipesort::coordinator
