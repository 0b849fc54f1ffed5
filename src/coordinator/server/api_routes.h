#pragma once

#include <vector>

#include "coordinator/server/http_server.h"
#include "coordinator/server/leader_state.h"
#include "coordinator/server/metrics.h"

namespace pipesort::coordinator {

// Returns the routes of docs/openapi.yaml. `state` and `metrics` must outlive them.
std::vector<Route> create_api_routes(LeaderState& state, Metrics& metrics);

}  // namespace pipesort::coordinator
