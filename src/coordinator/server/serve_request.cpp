#include "coordinator/server/serve_request.h"

#include "coordinator/server/access_policy.h"

namespace pipesort::coordinator {
namespace {

bool is_leader_route(const Route& route) { return route.path.starts_with("/v1/"); }
bool is_dataset_route(const Route& route) { return route.path.starts_with("/v1/datasets/{name}"); }

// Throws AuthenticationError for a revoked token, and UnavailableError if no leader answers.
void check_revocation(const HttpRequest& request, LeaderState& state, const LeaderProxy& proxy) {
  if (state.is_leader()) return state.call(&Coordinator::admit_client, request.client);
  HttpRequest probe = request;
  probe.method = "GET";
  probe.target = "/v1/coordinators";
  const int status = proxy.forward_request(probe).status;
  if (status == 401) throw net::AuthenticationError("the leader refuses the token of client {}", request.client.name);
  if (status != 200) throw UnavailableError("the leader has answered with status={}", status);
}

void authorize_request(const Route& route, const RoutePolicy& policy, const HttpRequest& request, LeaderState& state,
                       const LeaderProxy& proxy) {
  if (request.client.is_administrator()) return;
  try {
    check_revocation(request, state, proxy);
  } catch (const UnavailableError&) {
    // Without a leader, the metrics are only this process's counters, and the alerts need them.
    if (route.path != "/metrics" || state.is_leader()) throw;
  }
  request.client.require_role(policy.role, policy.action);
  if (!is_dataset_route(route)) return;
  const net::Access access = policy.role >= net::ClientRole::kWriter ? net::Access::kWrite : net::Access::kRead;
  request.client.require_access(access, "dataset", request.path_parameter);
}

// Returns the audit field for the parameter in the path of `route`.
std::string_view get_parameter_field(const Route& route) {
  if (is_dataset_route(route)) return "datasets";
  return route.path.starts_with("/v1/jobs/") ? "job_id" : "name";
}

}  // namespace

HttpResponse serve_request(const Route& route, const HttpRequest& request, LeaderState& state,
                           const LeaderProxy& proxy) {
  if (!route.requires_token) return route.handler(request);
  if (is_leader_route(route) && !state.is_leader()) return proxy.forward_request(request);
  const RoutePolicy policy = get_route_policy(route);
  request.audit = net::AuditRecord(&request.client, request.client_host, policy.action);
  if (!request.path_parameter.empty()) request.audit.add_field(get_parameter_field(route), request.path_parameter);
  try {
    authorize_request(route, policy, request, state, proxy);
    HttpResponse response = route.handler(request);
    if (policy.is_audited) request.audit.log_success();
    return response;
  } catch (const std::exception& error) {
    if (policy.is_audited || net::is_access_denied(error)) request.audit.log_failure(error);
    throw;
  }
}

}  // namespace pipesort::coordinator
