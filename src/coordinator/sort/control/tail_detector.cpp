#include "coordinator/sort/control/tail_detector.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "util/slowness.h"

namespace pipesort::coordinator {
namespace {

// Progress is counted in whole stripes and chunks, so a member may be this much work ahead of its reports.
constexpr double kUnreportedSeconds = 1;

struct MemberEnd {
  // What it needs for its remaining records.
  double own_seconds = 0;
  const TailMember* member = nullptr;
};

// Returns the shortest time for all remaining records. `ends` are in descending order. Removes those that cannot be
// relieved.
double find_relieved_seconds(std::vector<MemberEnd>& ends) {
  double best_seconds = HUGE_VAL;
  double takeover_seconds = 0;
  for (std::size_t count = 0; count < ends.size(); ++count) {
    best_seconds = std::min(best_seconds, std::max(takeover_seconds, ends[count].own_seconds));
    const TailMember& member = *ends[count].member;
    if (member.is_takeover_shared && count == kMaxSharedTakeoverCount) {
      ends.resize(count);
      return best_seconds;
    }
    takeover_seconds = member.is_takeover_shared ? takeover_seconds + member.takeover_seconds
                                                 : std::max(takeover_seconds, member.takeover_seconds);
  }
  return std::min(best_seconds, takeover_seconds);
}

}  // namespace

double get_min_gain_seconds(double change_seconds) {
  constexpr double kMinGainSeconds = 5;
  return std::max(kMinGainSeconds, 2 * change_seconds);
}

TailDetector::TailDetector(double change_seconds) : min_gain_seconds_(get_min_gain_seconds(change_seconds)) {}

std::vector<std::uint32_t> TailDetector::find_late_members(std::span<const TailMember> members, double typical_rate,
                                                           double seconds) {
  std::map<std::uint32_t, Observation> previous_starts = std::exchange(starts_, {});
  std::vector<MemberEnd> ends;
  bool has_evidence = !members.empty() && typical_rate > 0;
  for (const TailMember& member : members) {
    const Observation start = starts_[member.member_index] =
        previous_starts.try_emplace(member.member_index, Observation{seconds, member.done_record_count}).first->second;
    has_evidence &= seconds - start.seconds >= kRateWindowSeconds;
    if (!has_evidence) continue;
    const double record_count = member.done_record_count - start.done_record_count + kUnreportedSeconds * typical_rate;
    ends.push_back({(seconds - start.seconds) * member.remaining_record_count / record_count, &member});
  }
  if (!has_evidence) return {};
  std::ranges::stable_sort(ends, std::greater(), &MemberEnd::own_seconds);
  const double relieved_seconds = find_relieved_seconds(ends);
  if (ends.front().own_seconds < relieved_seconds + min_gain_seconds_) return {};
  std::vector<std::uint32_t> indexes;
  for (const MemberEnd& end : ends) {
    if (end.own_seconds > relieved_seconds + min_gain_seconds_ / 2) indexes.push_back(end.member->member_index);
  }
  return indexes;
}

}  // namespace pipesort::coordinator
