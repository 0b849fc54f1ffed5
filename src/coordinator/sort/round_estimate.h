#pragma once

#include "coordinator/sort/round_members.h"

// The remaining time of `progress.round`, to which `members` refers. The input has `record_count` records.
namespace pipesort::coordinator {

// Returns the time for the rest of the round at the calibrated rates.
double predict_remaining_seconds(const pb::SortProgress& progress, const RoundMembers& members,
                                 std::uint64_t record_count);

}  // namespace pipesort::coordinator
