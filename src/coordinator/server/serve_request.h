#pragma once

#include "coordinator/server/api_routes.h"

namespace pipesort::coordinator {

// Runs the handler of `route` if the client's token is not revoked and has the role, and audits the request. A standby
// leaves all that to the leader for the routes below /v1. Thread-safe.
HttpResponse serve_request(const Route& route, const HttpRequest& request, const ApiContext& context);

}  // namespace pipesort::coordinator
