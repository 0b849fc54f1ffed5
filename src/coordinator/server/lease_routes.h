#pragma once

#include <vector>

#include "coordinator/server/http_server.h"
#include "coordinator/server/leader_state.h"

namespace pipesort::coordinator {

// Returns the routes that acquire, renew and release read leases. `state` must outlive them.
std::vector<Route> create_lease_routes(LeaderState& state);

// Parses the hex ID in a path or query. Throws InvalidInputError, naming `parameter`.
std::uint64_t parse_id(std::string_view parameter, const std::string& text);

}  // namespace pipesort::coordinator
