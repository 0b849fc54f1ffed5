#pragma once

#include <map>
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
  // What its disks need at their current rates for all their remaining work, for the whole merge, and for writing the
  // whole range once.
  double remaining_seconds = 0;
  double total_seconds = 0;
  double output_seconds = 0;
  bool has_slow_disk = false;
  bool is_offloading = false;
  // What its link needs to send the whole range once, or zero if unknown, and how often it does that for protection.
  double link_seconds = 0;
  double copy_count = 0;
};

struct LaggingMember {
  std::uint32_t member_index = 0;
  // How much more disk time than the median member it still needs.
  double lag_seconds = 0;
  // The part of its remaining output that it has to offload to make up for that.
  double offload_fraction = 0;
  // Set by OffloadController: the member has had no offload in this round before.
  bool is_new = false;
};

// Returns the members that their disks limit, and for which the current rates predict a significant lag. Unless a
// member has a slow disk, the disk time that it has needed so far must predict the lag too.
// A member that is offloading is always returned, with what it still needs, which may be nothing.
std::vector<LaggingMember> find_lagging_members(std::span<const MergeProgress> members);

// Keeps the offloads of a round's plan in step with the members' lags.
class OffloadController {
 public:
  // Call it on each tick. Returns the members whose offload has changed.
  std::vector<LaggingMember> adjust_offloads(const RoundMembers& members, const WorkerMap& workers,
                                             const plan::SortShape& shape, double seconds, pb::RoundPlan& plan);

 private:
  // By member index: since when it has lagged without interruption.
  std::map<std::uint32_t, double> lag_start_seconds_;
};

}  // namespace pipesort::coordinator
