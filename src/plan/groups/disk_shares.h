#pragma once

#include <span>
#include <vector>

#include "plan/load/read_balance.h"
#include "proto/sort_round.pb.h"

// Divides the writes of a round among the members of a merge group, so that their disks finish together.
namespace pipesort::plan {

// The most that a member gets, relative to its part of the disks' rate.
inline constexpr double kMaxShareFactor = 1.3;

struct MemberDisks {
  // What each disk has to read anyway. No rate is zero.
  std::vector<DiskLoad> disks;
  // What the member takes without a write.
  double free_bytes = 0;

  double get_bytes_per_second() const;
};

// Returns the disks that `capacities` report. A rate that the noise of the measurements can explain is replaced by the
// median, and so are all but very slow rates if the disks would need only seconds for `total_bytes`. Disks that are far
// faster than the links count as equal.
std::vector<MemberDisks> list_member_disks(std::span<const pb::MemberCapacity> capacities, double total_bytes);

// Returns the bytes for each member, which add up to `total_bytes`. They exceed `max_bytes` only if equal parts would.
// No member gets far more than its part of the disks' rate, because its link and processor would then limit it.
std::vector<double> divide_by_disk_time(std::span<const MemberDisks> members, double total_bytes, double max_bytes);

}  // namespace pipesort::plan
