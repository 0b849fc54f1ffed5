#pragma once

#include <vector>

#include "coordinator/server/http_server.h"
#include "coordinator/server/leader_state.h"

namespace pipesort::coordinator {

// Returns the routes that plan, submit, show and cancel jobs, and those of an upload. `state` must outlive them.
std::vector<Route> create_job_routes(LeaderState& state);

}  // namespace pipesort::coordinator
