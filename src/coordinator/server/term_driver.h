#pragma once

#include <stop_token>

#include "coordinator/server/coordinator_config.h"
#include "coordinator/server/leader_state.h"
#include "coordinator/server/metrics.h"
#include "net/transport/transport.h"

namespace pipesort::coordinator {

// Loads the catalog, attaches the state machine to `state`, and drives it with worker messages and ticks. Returns when
// the leadership ends or `stop` is requested. Throws CorruptionError or InvalidInputError if the catalog is unreadable.
void run_leader_term(const CoordinatorConfig& config, const catalog::Leadership& leadership, net::Transport& transport,
                     LeaderState& state, Metrics& metrics, const std::stop_token& stop);

}  // namespace pipesort::coordinator
