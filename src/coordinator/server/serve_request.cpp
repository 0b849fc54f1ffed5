#include "coordinator/server/serve_request.h"

#include "catalog/catalog_format.h"
#include "coordinator/core/catalog_lineage.h"
#include "coordinator/core/client_table.h"
#include "coordinator/server/access_policy.h"
#include "coordinator/store/token_records.h"

namespace pipesort::coordinator {
namespace {

bool is_leader_route(const Route& route) { return route.path.starts_with("/v1/"); }
bool is_dataset_route(const Route& route) { return route.path.starts_with("/v1/datasets/{name}"); }

// Throws AuthenticationError for a revoked token, and UnavailableError if no leader answers.
void check_token(const HttpRequest& request, LeaderState& state, const LeaderProxy& proxy) {
  if (state.is_leader())
    return state.call([&](Coordinator& leader) { leader.get_clients().admit_client(request.client); });
  HttpRequest probe = request;
  probe.method = "GET";
  probe.target = "/v1/coordinators";
  const int status = proxy.forward_request(probe).status;
  if (status == 401) throw net::AuthenticationError("the leader refuses the token of client {}", request.client.name);
  if (status != 200) throw UnavailableError("the leader has answered with status={}", status);
}

// Throws AuthenticationError for a revoked token, and UnavailableError if etcd does not answer.
void check_stored_token(const net::ClientIdentity& client, const catalog::CatalogOptions& options) {
  catalog::EtcdClient etcd(options.etcd, Seconds(1));
  const catalog::CatalogCipher cipher(options.etcd.credentials);
  if (!catalog::read_catalog_entry(etcd, cipher, options.prefix, make_token_key(client.name, client.token_id)))
    throw client.make_revocation_error();
}

// The state of the nodes and the metrics must show why no worker registers, and a lease must not expire meanwhile.
bool needs_current_catalog(const Route& route, const RoutePolicy& policy) {
  // An adoption needs a ticket, as every change does.
  if (route.path.starts_with("/v1/catalog") || route.path == "/v1/ticket") return false;
  if (route.method != "GET" && policy.role >= net::ClientRole::kWriter) return true;
  return route.path.starts_with("/v1/") && route.path != "/v1/nodes" && route.path != "/v1/coordinators" &&
         !route.path.starts_with("/v1/leases/");
}

void require_current_catalog(Coordinator& leader, const net::ClientIdentity& client) {
  leader.get_lineage().require_current_catalog();
  if (!client.is_administrator()) leader.get_lineage().require_current_tokens();
}

void authorize_request(const Route& route, const RoutePolicy& policy, const HttpRequest& request,
                       const ApiContext& context) {
  const auto check_catalog = [&] {
    if (needs_current_catalog(route, policy)) context.state.call(require_current_catalog, request.client);
  };
  if (request.client.is_administrator()) return check_catalog();
  try {
    check_token(request, context.state, context.proxy);
  } catch (const UnavailableError&) {
    // The alerts need this process's metrics, also while a full etcd leaves no leader.
    if (route.path != "/metrics" || context.state.is_leader()) throw;
    check_stored_token(request.client, context.catalog);
  }
  request.client.require_role(policy.role, policy.action);
  check_catalog();
  if (!is_dataset_route(route)) return;
  const net::Access access = policy.role >= net::ClientRole::kWriter ? net::Access::kWrite : net::Access::kRead;
  request.client.require_access(access, "dataset", request.path_parameter);
}

// Returns the audit field for the parameter in the path of `route`.
std::string_view get_parameter_field(const Route& route) {
  if (is_dataset_route(route)) return "datasets";
  return route.path.starts_with("/v1/jobs/") ? "job_id" : "name";
}

// A renewal does not wait for the budget, because its lease could expire meanwhile.
HttpResponse build_response(const Route& route, const ApiContext& context, const std::function<HttpResponse()>& build) {
  return is_dataset_route(route) && route.method != "DELETE" ? context.response_budget.build_response(build) : build();
}

void add_body_fields(const RoutePolicy& policy, const HttpRequest& request) {
  try {
    if (policy.add_audit_fields != nullptr) policy.add_audit_fields(request.body, request.audit);
  } catch (const InvalidInputError&) {
    // The handler reports it, if the client is authorized.
  }
}

}  // namespace

HttpResponse serve_request(const Route& route, const HttpRequest& request, const ApiContext& context) {
  if (!route.requires_token) return route.handler(request);
  if (is_leader_route(route) && !context.state.is_leader()) {
    return build_response(route, context, [&] { return context.proxy.forward_request(request); });
  }
  const RoutePolicy policy = get_route_policy(route);
  request.audit = net::AuditRecord(&request.client, request.client_host, policy.action);
  if (!request.path_parameter.empty()) request.audit.add_field(get_parameter_field(route), request.path_parameter);
  try {
    add_body_fields(policy, request);
    authorize_request(route, policy, request, context);
    if (policy.is_audited && policy.role >= net::ClientRole::kWriter) request.audit.log_attempt();
    HttpResponse response = build_response(route, context, [&] { return route.handler(request); });
    if (policy.is_audited) request.audit.log_success();
    return response;
  } catch (const std::exception& error) {
    if (policy.is_audited || net::is_access_denied(error)) request.audit.log_failure(error);
    throw;
  }
}

}  // namespace pipesort::coordinator
