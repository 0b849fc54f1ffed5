#pragma once

#include <span>
#include <vector>

#include "proto/sort_round.pb.h"

namespace pipesort {

// Returns the bytes that each member should receive so that the sum of the two passes is shortest. The values add up
// to `total_bytes`, and exceed `max_bytes` only if equal sizes would. Rates close to the median count as equal.
std::vector<double> choose_range_sizes(std::span<const pb::MemberCapacity> capacities, double total_bytes,
                                       double max_bytes);

}  // namespace pipesort
