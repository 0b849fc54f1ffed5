#pragma once

#include "coordinator/core/cluster_state.h"

namespace pipesort::coordinator {

// Passes the parts of a worker's message to the parts of `cluster` that they concern. Closes the connection if the
// message violates the protocol.
void apply_worker_message(ClusterState& cluster, ConnectionId connection, const pb::WorkerMessage& message);

// Declares the workers lost whose failure timeout has passed, and queues the loss of their tasks.
void apply_failure_timeouts(ClusterState& cluster);

}  // namespace pipesort::coordinator
