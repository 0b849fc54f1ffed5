#pragma once

#include <span>

#include "plan/cost_model.h"
#include "plan/node_model.h"
#include "plan/time_model.h"

// The time of a sort with merge groups.
namespace pipesort::plan {

struct GroupPrediction {
  WorkTime sample;
  WorkTime distribution;
  WorkTime merge;
  WorkTime commit;
  // Of a typical member. Holders and ranges are weighted so that all take as long as that.
  pb::RoundCosts costs;
  double spilled_bytes_per_node = 0;
  std::size_t node_count = 0;
  // Of the smallest group.
  std::size_t group_size = 0;
};

// `inputs` has one element for each of `nodes`. Throws RefusedError if a node has too little memory to be a holder.
GroupPrediction predict_groups(std::span<const pb::NodeHardware> nodes, std::span<const NodeInput> inputs,
                               const SortShape& shape, const SortScenario& scenario);

// Returns the time that the loss of a node at scenario.node_loss_progress adds.
WorkTime predict_group_recovery(const GroupPrediction& sort, const SortShape& shape, const SortScenario& scenario);

// Returns an upper bound for the part of a holder's records that needs disk space, which is SortShape::bucket_fraction
// before the distribution.
double estimate_spilled_fraction(std::span<const pb::NodeHardware> nodes, const SortShape& shape);

// Returns the time from the end of one round of `node_count` members until the next has filled its pipeline.
double predict_round_start_seconds(std::size_t node_count);

// Returns what it costs to end a busy round early: its members also drain their pipelines and sync.
double predict_round_change_seconds(std::size_t node_count);

}  // namespace pipesort::plan
