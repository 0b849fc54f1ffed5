#pragma once

#include <map>
#include <span>
#include <vector>

#include "proto/sort_round.pb.h"

namespace pipesort::coordinator {

// What a member that has sealed its runs still has to write, and how fast its disks are now.
struct MergeBacklog {
  std::uint32_t member_index = 0;
  double output_bytes = 0;
  double range_bytes = 0;
  double disk_bytes_per_second = 0;
  // The member's own candidates.
  std::span<const pb::OutputCandidate> candidates;
};

// Returns, for each member that has fallen behind and whose disks would finish much later than the median member's,
// candidates of members that are not late. The late member's writer uses them whenever its own disks have the longer
// backlog.
std::map<std::uint32_t, std::vector<pb::OutputCandidate>> plan_offloads(std::vector<MergeBacklog> backlogs);

}  // namespace pipesort::coordinator
