#pragma once

#include <span>
#include <vector>

#include "plan/node_model.h"
#include "proto/sort_round.pb.h"

namespace pipesort::plan {

// The members of a round that get a range.
struct RangeReceivers {
  std::vector<pb::NodeHardware> nodes;
  // One for each node.
  std::vector<NodeInput> inputs;
  // For each node that add_member() has added, the ratio of its reported disk rate to the calibrated one.
  std::vector<double> rate_factors;
  std::vector<pb::MemberCapacity> capacities;

  // Adds a member with the rates and the input that it reported with its sample.
  void add_member(pb::NodeHardware hardware, const pb::MemberCapacity& capacity);
};

// Returns the bytes that each member should receive so that the sum of the two passes is shortest. The values add up
// to `total_bytes`, and exceed `max_bytes` only if equal sizes would. Rates close to the median count as equal,
// unless the rates of most disks are spread.
std::vector<double> choose_range_sizes(const RangeReceivers& receivers, const SortShape& shape,
                                       const SortScenario& scenario, pb::ExchangeRoute route, double total_bytes,
                                       double max_bytes);

}  // namespace pipesort::plan
