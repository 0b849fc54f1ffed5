#pragma once

#include <span>

#include "coordinator/health/cluster_view.h"
#include "plan/sort_shape.h"
#include "proto/breakdown.pb.h"

namespace pipesort::coordinator {

// The sizes of a sort's files as a fraction of their records' size, which is below 1 if they are compressed.
struct StoredFractions {
  double input = 1;
  double output = 1;
};

// Adds to breakdown.limits the bytes and the rates of each resource that all of `workers` have calibrated. They are
// lower bounds, without seeks, ordinals, samples and CPU time, for a sort that compresses only its input and output.
void add_resource_limits(const plan::SortShape& shape, const StoredFractions& stored,
                         std::span<const WorkerInfo* const> workers, pb::SortBreakdown& breakdown);

// Sets the seconds of breakdown.limits, and limit_seconds. The output has `kept_fraction` of the records.
void evaluate_resource_limits(double kept_fraction, pb::SortBreakdown& breakdown);

}  // namespace pipesort::coordinator
