#pragma once

#include <span>
#include <vector>

#include "coordinator/sort/control/slowdown_detector.h"
#include "coordinator/sort/round_members.h"

// Describes a round to its SlowdownDetector.
namespace pipesort::coordinator {

// `capacities` are those for which the ranges of a round of merge groups were chosen. Without them, the result finds
// only severe slowdowns.
SlowdownDetector make_slowdown_detector(const plan::SortShape& shape, const pb::RoundPlan& plan,
                                        std::span<const pb::MemberCapacity> capacities);

// Returns the states of the active members that have no result yet.
std::vector<DiskWorkState> list_disk_work_states(const plan::SortShape& shape, const pb::SortProgress& progress,
                                                 const RoundMembers& members, const WorkerMap& workers);

}  // namespace pipesort::coordinator
