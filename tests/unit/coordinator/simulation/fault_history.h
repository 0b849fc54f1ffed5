#pragma once

#include "coordinator/simulation/simulated_cluster.h"

namespace pipesort::coordinator::simulation {

enum class ClusterSize {
  // 1 to 6 workers.
  kSmall,
  // 17 to 36 workers, which form two or three rings. The input has parity.
  kSeveralRings,
};

// Runs the clients and faults that follow from `seed`, heals the cluster, removes all datasets, and returns the event
// counts. Throws InvariantViolation if a promise is broken, a job does not end, or a file or task is left.
// `route` is that of the main job.
Counters run_fault_history(std::uint64_t seed, pb::ExchangeRoute route, ClusterSize size);

}  // namespace pipesort::coordinator::simulation
