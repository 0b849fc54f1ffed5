#include "plan/groups/planned_shares.h"

#include <algorithm>

#include <functional>

#include "util/median.h"

namespace pipesort::plan {
namespace {

// Returns the largest of `excess_seconds` that stays, if the sum of it and of the cost of the moves is smallest.
double choose_kept_excess(std::vector<double> excess_seconds, const MoveCosts& costs) {
  std::erase_if(excess_seconds, [&](double seconds) { return seconds <= costs.spare_seconds; });
  excess_seconds.push_back(costs.spare_seconds);
  std::ranges::sort(excess_seconds, std::greater());
  const auto get_delay = [&](std::size_t move_count) {
    return excess_seconds[move_count] + static_cast<double>(move_count) * costs.seconds_per_move;
  };
  std::size_t best_count = 0;
  for (std::size_t count = 1; count < excess_seconds.size(); ++count) {
    if (get_delay(count) < get_delay(best_count)) best_count = count;
  }
  return excess_seconds[best_count];
}

}  // namespace

std::vector<double> keep_planned_shares(std::span<const MemberShare> members, const MoveCosts& costs) {
  std::vector<double> factors;
  for (const MemberShare& member : members) {
    if (member.planned_bytes > 0) factors.push_back(member.balanced_bytes / member.planned_bytes);
  }
  // It is above 1 if the members also share a lost range.
  const double factor = find_median(std::move(factors));
  std::vector<double> excess_seconds;
  excess_seconds.reserve(members.size());
  for (const MemberShare& member : members)
    excess_seconds.push_back((factor * member.planned_bytes - member.balanced_bytes) / member.bytes_per_second);
  const double tolerated_seconds = choose_kept_excess(excess_seconds, costs);
  std::vector<double> shares;
  shares.reserve(members.size());
  for (std::size_t index = 0; index < members.size(); ++index) {
    const MemberShare& member = members[index];
    const bool keeps_plan = member.planned_bytes > 0 && excess_seconds[index] <= tolerated_seconds;
    const double bytes = factor * member.planned_bytes;
    const double free_bytes = std::clamp(bytes - member.planned_bytes, 0.0, costs.free_bytes);
    shares.push_back(keeps_plan ? std::clamp(member.balanced_bytes, bytes - free_bytes, bytes + free_bytes)
                                : member.balanced_bytes);
  }
  return shares;
}

}  // namespace pipesort::plan
