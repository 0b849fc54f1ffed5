#include "coordinator/sort/control/tail_detector.h"

#include <algorithm>
#include <utility>

#include "util/slowness.h"

namespace pipesort::coordinator {
namespace {

// Progress is counted in whole stripes and chunks, so a member may be this much work ahead of its reports.
constexpr double kUnreportedSeconds = 1;

}  // namespace

double get_min_gain_seconds(double change_seconds) {
  constexpr double kMinGainSeconds = 5;
  return std::max(kMinGainSeconds, 2 * change_seconds);
}

TailDetector::TailDetector(double change_seconds) : min_gain_seconds_(get_min_gain_seconds(change_seconds)) {}

std::vector<std::uint32_t> TailDetector::find_late_members(std::span<const TailMember> members, double typical_rate,
                                                           double seconds) {
  std::map<std::uint32_t, Observation> previous_starts = std::exchange(starts_, {});
  std::vector<double> own_seconds;
  double relieved_seconds = 0;
  bool has_evidence = !members.empty() && typical_rate > 0;
  for (const TailMember& member : members) {
    const Observation start = starts_[member.member_index] =
        previous_starts.try_emplace(member.member_index, Observation{seconds, member.done_record_count}).first->second;
    has_evidence &= seconds - start.seconds >= kRateWindowSeconds;
    if (!has_evidence) continue;
    const double record_count = member.done_record_count - start.done_record_count + kUnreportedSeconds * typical_rate;
    own_seconds.push_back((seconds - start.seconds) * member.remaining_record_count / record_count);
    relieved_seconds = std::max(relieved_seconds, std::min(own_seconds.back(), member.takeover_seconds));
  }
  if (!has_evidence || std::ranges::max(own_seconds) < relieved_seconds + min_gain_seconds_) return {};
  std::vector<std::uint32_t> indexes;
  for (std::size_t position = 0; position < members.size(); ++position) {
    if (own_seconds[position] > relieved_seconds + min_gain_seconds_ / 2)
      indexes.push_back(members[position].member_index);
  }
  return indexes;
}

}  // namespace pipesort::coordinator
