#pragma once

#include <span>
#include <vector>

#include "coordinator/sort/round_members.h"

// Lets a member whose disks delay the merge write output to its peers' disks. Unless one of its disks is slow, rate
// estimates can only rule a member out.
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
  // What it has read a second time, and has still to, as parts of its range.
  double reread_fraction = 0;
  double pending_reread_fraction = 0;
  // What its disks need at their current rates for all their remaining work, and for only the remaining output.
  double remaining_seconds = 0;
  double remaining_output_seconds = 0;
  bool has_slow_disk = false;
};

struct LaggingMember {
  std::uint32_t member_index = 0;
  // How much more disk time than the median member it still needs.
  double lag_seconds = 0;
  // The part of its remaining output that it has to offload to make up for that.
  double offload_fraction = 0;
};

// Returns the members that their disks limit, and for which the current rates predict a significant lag. Unless a
// member has a slow disk, the disk time that it has needed so far must predict the lag too.
std::vector<LaggingMember> find_lagging_members(std::span<const MergeProgress> members);

// Adds or raises the offload in `plan` of each lagging member that needs more, and returns those members.
std::vector<LaggingMember> raise_offloads(const RoundMembers& members, const WorkerMap& workers,
                                          const plan::SortShape& shape, pb::RoundPlan& plan);

}  // namespace pipesort::coordinator
