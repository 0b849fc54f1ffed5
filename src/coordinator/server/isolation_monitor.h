#pragma once

#include "coordinator/server/coordinator_config.h"
#include "coordinator/server/worker_connections.h"

namespace pipesort::coordinator {

// Throws UnavailableError once this leader hears no worker although workers connect to a standby. If no worker runs,
// another leader would not help. Returns when `stop` is requested.
void monitor_isolation(const CoordinatorConfig& config, net::Transport& transport, WorkerConnections& connections,
                       const std::stop_token& stop);

}  // namespace pipesort::coordinator
