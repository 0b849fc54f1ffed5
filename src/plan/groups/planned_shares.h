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

struct MoveCosts {
  // A member that gives away buckets leaves the steps in which the holders have stored the rest. That splits each of
  // their reads, and delays the group by this time.
  double seconds_per_move = 0;
  // An excess of up to this time delays nothing, because the disks are not the limit.
  double spare_seconds = 0;
  // A member can take this much more or less of a lost range than the others, and still keep its steps.
  double free_bytes = 0;
};

// Returns relative shares for schedule_merge(). Only the members whose excess is worth a move get their balanced share,
// and those without a planned one. The other shares are about proportional to the planned ones.
std::vector<double> keep_planned_shares(std::span<const MemberShare> members, const MoveCosts& costs);

}  // namespace pipesort::plan
