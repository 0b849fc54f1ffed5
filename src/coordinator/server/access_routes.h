#pragma once

#include <vector>

#include "coordinator/server/http_server.h"
#include "coordinator/server/leader_state.h"

namespace pipesort::coordinator {

// Returns the routes by which an administrator admits clients and workers. `state` must outlive them.
std::vector<Route> create_access_routes(LeaderState& state);

}  // namespace pipesort::coordinator
