#pragma once

#include "coordinator/sort/round_members.h"

// The remaining time of `progress.round`, to which `members` refers. The input has `record_count` records.
namespace pipesort::coordinator {

// Returns the time for the rest of the round at the calibrated rates.
double predict_remaining_seconds(const pb::SortProgress& progress, const RoundMembers& members,
                                 std::uint64_t record_count);

// Returns the time for the rest of the round and for the recovery round that it already needs. As the round advances,
// its rate during `elapsed_seconds` replaces the calibrated one.
double estimate_remaining_seconds(const pb::SortProgress& progress, const RoundMembers& members,
                                  std::uint64_t record_count, double elapsed_seconds);

}  // namespace pipesort::coordinator
