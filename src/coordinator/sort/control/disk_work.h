#pragma once

#include <span>
#include <vector>

#include "coordinator/sort/control/slowdown_detector.h"
#include "coordinator/sort/round_members.h"

// Describes a round of merge groups to its SlowdownDetector.
namespace pipesort::coordinator {

// `plan` has its ranges, which were chosen for `capacities`.
SlowdownDetector make_slowdown_detector(const plan::SortShape& shape, const pb::RoundPlan& plan,
                                        std::span<const pb::MemberCapacity> capacities);

// Returns the states of the active members that have no result yet.
std::vector<DiskWorkState> list_disk_work_states(const plan::SortShape& shape, const pb::RoundPlan& plan,
                                                 const RoundMembers& members, const WorkerMap& workers);

}  // namespace pipesort::coordinator
