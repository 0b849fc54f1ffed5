#include "coordinator/server/access_routes.h"

#include "util/json.h"

namespace pipesort::coordinator {

std::vector<Route> create_access_routes(LeaderState& state) {
  return {{"GET", "/v1/clients",
           [&](const HttpRequest&) { return HttpResponse{format_json(state.call(&Coordinator::list_clients))}; }},
          {"POST", "/v1/clients/{name}/revoke", [&](const HttpRequest& request) {
             const auto revocation = parse_json<pb::RevokeRequest>(request.body.empty() ? "{}" : request.body);
             return HttpResponse{
                 format_json(state.call(&Coordinator::revoke_client, request.path_parameter, revocation.unix_ms()))};
           }}};
}

}  // namespace pipesort::coordinator
