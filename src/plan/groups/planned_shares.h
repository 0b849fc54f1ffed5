#pragma once

#include <span>
#include <vector>

namespace pipesort::plan {

// One member of a merge group. Both amounts are bytes that it writes.
struct MemberShare {
  // Of the unfinished buckets that are planned for it.
  double planned_bytes = 0;
  // With which its disks would finish together with those of the others.
  double balanced_bytes = 0;
  double bytes_per_second = 0;
};

// Returns relative shares for schedule_merge(). A member that gives away buckets leaves the steps in which the holders
// have stored the rest, which splits each of their reads and delays the group by `seconds_per_move`. So only the
// members whose excess is worth that get their balanced share, and those that lack more than the largest excess that
// remains. The other shares are proportional to the planned ones.
std::vector<double> keep_planned_shares(std::span<const MemberShare> members, double seconds_per_move);

}  // namespace pipesort::plan
