#pragma once

#include <span>
#include <vector>

#include "coordinator/sort/round_members.h"

// Lets a member that delays the merge write output to its peers' disks. Only progress counts, and no rate estimate.
namespace pipesort::coordinator {

struct MergeProgress {
  std::uint32_t member_index = 0;
  // The part of its range that the member has output.
  double merged_fraction = 0;
  // Since the start of its merge.
  double elapsed_seconds = 0;
  // The same, less its waits for a step. Steps keep all merges at one position, so only this shows which one is slow.
  double active_seconds = 0;
};

struct LaggingMember {
  std::uint32_t member_index = 0;
  // The active time that the member has needed beyond what the median member needs for the same part of its range.
  double lag_seconds = 0;
};

// Returns the members whose lag and whose remaining work are both significant.
std::vector<LaggingMember> find_lagging_members(std::span<const MergeProgress> members);

// Adds offload candidates to `plan` for each lagging member that has none, and returns those members. A member's writer
// uses the candidates whenever its own disks have the longer backlog.
std::vector<LaggingMember> add_offloads(const RoundMembers& members, const WorkerMap& workers,
                                        std::uint32_t replica_count, pb::RoundPlan& plan);

}  // namespace pipesort::coordinator
