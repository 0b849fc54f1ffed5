#pragma once

#include <vector>

#include "coordinator/sort/control/tail_detector.h"
#include "coordinator/sort/round_members.h"

// Describes a round of merge groups to its TailDetector.
namespace pipesort::coordinator {

struct RoundTail {
  // Empty until so many members have finished that they could take over the work of the others.
  std::vector<TailMember> members;
  // Of the finished members, in records per second.
  double typical_rate = 0;
};

// `plan` has had its ranges for `elapsed_seconds`.
RoundTail describe_round_tail(const plan::SortShape& shape, const pb::RoundPlan& plan, const RoundMembers& members,
                              double elapsed_seconds);

}  // namespace pipesort::coordinator
