#pragma once

#include <span>

#include "coordinator/health/cluster_view.h"
#include "plan/sort_shape.h"
#include "proto/breakdown.pb.h"

namespace pipesort::coordinator {

// Adds to breakdown.limits the bytes and the rates of each resource that all of `workers` have calibrated. They are
// lower bounds for any sort of incompressible records: without seeks, ordinals, samples and CPU time.
void add_resource_limits(const plan::SortShape& shape, std::span<const WorkerInfo* const> workers,
                         pb::SortBreakdown& breakdown);

// Sets the seconds of breakdown.limits, and limit_seconds. The output has `kept_fraction` of the records.
void evaluate_resource_limits(double kept_fraction, pb::SortBreakdown& breakdown);

}  // namespace pipesort::coordinator
