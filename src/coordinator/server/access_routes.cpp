#include "coordinator/server/access_routes.h"

#include "coordinator/core/catalog_lineage.h"
#include "coordinator/core/client_table.h"
#include "coordinator/server/route_support.h"

namespace pipesort::coordinator {
namespace {

HttpResponse create_token(LeaderState& state, const HttpRequest& request) {
  const auto token = parse_json<pb::CreateTokenRequest>(request.body);
  request.audit.add_field("request", format_json(token));
  return respond(state,
                 [&](Coordinator& leader) { return leader.get_clients().create_token(request.path_parameter, token); });
}

HttpResponse revoke_client(LeaderState& state, const HttpRequest& request) {
  if (!request.body.empty()) parse_json<pb::RevokeRequest>(request.body);
  return respond(state, [&](Coordinator& leader) { return leader.revoke_client(request.path_parameter); });
}

HttpResponse list_clients(LeaderState& state, const HttpRequest& /*request*/) {
  return respond(state, [](Coordinator& leader) { return leader.get_clients().list_clients(); });
}

HttpResponse get_catalog_status(LeaderState& state, const HttpRequest& /*request*/) {
  return respond(state, [](Coordinator& leader) { return leader.get_lineage().get_status(); });
}

HttpResponse adopt_workers(LeaderState& state, const HttpRequest& request) {
  const auto adoption = parse_json<pb::AdoptRequest>(request.body);
  return respond(state, [&](Coordinator& leader) { leader.get_lineage().adopt_workers(adoption.worker_count()); });
}

}  // namespace

std::vector<Route> create_access_routes(LeaderState& state) {
  return {{"GET", "/v1/clients", std::bind_front(list_clients, std::ref(state))},
          {"POST", "/v1/clients/{name}/tokens", std::bind_front(create_token, std::ref(state))},
          {"POST", "/v1/clients/{name}/revoke", std::bind_front(revoke_client, std::ref(state))},
          {"GET", "/v1/catalog", std::bind_front(get_catalog_status, std::ref(state))},
          {"POST", "/v1/catalog/adopt", std::bind_front(adopt_workers, std::ref(state))}};
}

}  // namespace pipesort::coordinator
