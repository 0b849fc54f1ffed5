#pragma once

#include "coordinator/server/leader_proxy.h"
#include "coordinator/server/leader_state.h"

namespace pipesort::coordinator {

// Runs the handler of `route` if the client's token is not revoked and has the role, and audits the request. A standby
// leaves all that to the leader for the routes below /v1. Thread-safe.
HttpResponse serve_request(const Route& route, const HttpRequest& request, LeaderState& state,
                           const LeaderProxy& proxy);

}  // namespace pipesort::coordinator
