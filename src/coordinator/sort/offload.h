#pragma once

#include <span>
#include <vector>

#include "coordinator/sort/round_members.h"

// Lets a member whose disks delay the merge write output to its peers' disks. Rate estimates can only rule a
// member out.
namespace pipesort::coordinator {

struct MergeProgress {
  std::uint32_t member_index = 0;
  // The part of its range that the member has output.
  double merged_fraction = 0;
  // Since the start of its merge.
  double elapsed_seconds = 0;
  // The part of that for which its average disk has been busy. Steps keep all merges at one position, so only this
  // shows which member the others wait for.
  double disk_seconds = 0;
  // What it has read a second time, as a part of its range.
  double reread_fraction = 0;
  // The records of its range and all its second reads, divided by the current rate of its disks. Zero if unknown.
  double load = 0;
  // Sum of the current rates of its usable disks.
  double disk_bytes_per_second = 0;
};

struct LaggingMember {
  std::uint32_t member_index = 0;
  // How much more disk time than the median member it will have needed, if it writes the rest at the usual rate.
  double lag_seconds = 0;
  // The part of its output that it should offload. It grows with the lag, until that stops growing.
  double offload_fraction = 0;
};

// Returns the members that their disks limit, and whose lag and remaining work are both significant, and
// whose load explains the lag.
std::vector<LaggingMember> find_lagging_members(std::span<const MergeProgress> members);

// Adds or raises the offload in `plan` of each lagging member that needs more, and returns those members.
std::vector<LaggingMember> raise_offloads(const RoundMembers& members, const WorkerMap& workers,
                                          std::uint32_t replica_count, pb::RoundPlan& plan);

}  // namespace pipesort::coordinator
