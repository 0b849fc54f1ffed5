#pragma once

#include <span>
#include <vector>

#include "proto/sort_round.pb.h"

namespace pipesort::plan {

// Returns the rate that a disk will sustain. An idle disk can exceed its calibration for a while, and an estimate from
// few requests can fall short of it by chance, so `live_rate` counts only if it is more than `noise_factor` times
// lower. A `calibrated_rate` of zero is unknown.
inline double estimate_sustained_rate(double live_rate, double calibrated_rate, double noise_factor) {
  return calibrated_rate > 0 && live_rate * noise_factor >= calibrated_rate ? calibrated_rate : live_rate;
}

// Returns the bytes that each member should receive so that the sum of the two passes is shortest. The values add up
// to `total_bytes`, and exceed `max_bytes` only if equal sizes would. Rates close to the median count as equal.
std::vector<double> choose_range_sizes(std::span<const pb::MemberCapacity> capacities, double total_bytes,
                                       double max_bytes);

}  // namespace pipesort::plan
