#include "coordinator/server/api_routes.h"

#include "coordinator/server/access_policy.h"
#include "coordinator/server/access_routes.h"
#include "coordinator/server/dataset_layout.h"
#include "coordinator/server/job_routes.h"
#include "coordinator/server/lease_routes.h"
#include "coordinator/server/route_support.h"
#include "coordinator/server/serve_request.h"
#include "coordinator/server/status_page.h"
#include "proto/access.pb.h"
#include "proto/request_ticket.pb.h"
#include "util/error.h"
#include "util/json.h"
#include "util/units.h"

namespace pipesort::coordinator {
namespace {

// Returns false if the query lacks `parameter`.
bool parse_query_flag(const HttpRequest& request, const std::string& parameter) {
  const std::string value = request.query.contains(parameter) ? request.query.at(parameter) : "false";
  if (value != "true" && value != "false") throw InvalidInputError("{}={} is neither true nor false", parameter, value);
  return value == "true";
}

std::optional<std::uint64_t> parse_query_id(const HttpRequest& request, const std::string& parameter) {
  if (!request.query.contains(parameter)) return std::nullopt;
  return parse_id(parameter, request.query.at(parameter));
}

pb::ExpireResult make_removal_result(const pb::DatasetList& removed) {
  pb::ExpireResult result;
  for (const pb::DatasetStatus& dataset : removed.datasets()) result.add_removed(dataset.name());
  return result;
}

HttpResponse remove_dataset(LeaderState& state, const HttpRequest& request) {
  refuse_body_fields(request);
  return {format_json(make_removal_result(state.call(&Coordinator::remove_dataset, request.path_parameter,
                                                     parse_query_id(request, "dataset_id"),
                                                     parse_query_id(request, "request_id").value_or(0))))};
}

HttpResponse expire_datasets(LeaderState& state, const net::ClientIdentity& client, const pb::ExpireRequest& request,
                             net::AuditRecord& audit) {
  if (request.older_than_seconds() < 0 || (request.older_than_seconds() == 0 && request.keep_count() == 0)) {
    throw InvalidInputError("older_than_seconds={} and keep_count={}: at least one must be positive, and none negative",
                            request.older_than_seconds(), request.keep_count());
  }
  if (request.prefix().empty()) throw InvalidInputError("prefix is empty, and would match every dataset");
  client.require_access(net::Access::kWrite, "all datasets with the prefix", request.prefix());
  const pb::DatasetList removed =
      state.call(&Coordinator::expire_datasets, request.prefix(), request.older_than_seconds(), request.keep_count(),
                 request.dry_run(), request.request_id());
  const pb::ExpireResult result = make_removal_result(removed);
  if (!request.dry_run()) audit.add_field("datasets", fmt::to_string(fmt::join(result.removed(), " ")));
  return {format_json(result)};
}

HttpResponse list_datasets(LeaderState& state, const HttpRequest& request) {
  if (parse_query_flag(request, "check_imports")) state.check_imports(ImportCheckScope::kAllWorkers);
  pb::DatasetList all = state.call(&Coordinator::list_datasets);
  pb::DatasetList readable;
  for (pb::DatasetStatus& dataset : *all.mutable_datasets()) {
    if (request.client.limits.permits_name(net::Access::kRead, dataset.name())) readable.add_datasets()->Swap(&dataset);
  }
  return {format_json(readable)};
}

// A dataset that the client may not read is listed with default values, so that `get` does not overwrite its file.
HttpResponse find_importing_datasets(LeaderState& state, const HttpRequest& request) {
  pb::DatasetList list = state.call(&Coordinator::find_importing_datasets, parse_json<pb::ImportedFile>(request.body));
  for (pb::DatasetStatus& dataset : *list.mutable_datasets()) {
    if (!request.client.limits.permits_name(net::Access::kRead, dataset.name())) dataset.Clear();
  }
  return {format_json(list)};
}

std::vector<Route> create_dataset_routes(LeaderState& state) {
  return {
      {"GET",
       "/v1/datasets",
       [&](const HttpRequest& request) { return list_datasets(state, request); },
       {"check_imports"}},
      {"GET", "/v1/datasets/{name}/manifest",
       [&](const HttpRequest& request) { return respond(state, &Coordinator::get_manifest, request.path_parameter); }},
      {"GET", "/v1/datasets/{name}/layout",
       [&](const HttpRequest& request) {
         const pb::Manifest manifest = state.call(&Coordinator::get_manifest, request.path_parameter);
         return HttpResponse{format_json(describe_layout(manifest, state.call(&Coordinator::list_nodes)))};
       }},
      {"DELETE",
       "/v1/datasets/{name}",
       [&](const HttpRequest& request) { return remove_dataset(state, request); },
       {"dataset_id", "request_id"}},
      {"POST", "/v1/imported-files/lookup",
       [&](const HttpRequest& request) { return find_importing_datasets(state, request); }},
      {"POST", "/v1/expire", [&](const HttpRequest& request) {
         return expire_datasets(state, request.client, parse_json<pb::ExpireRequest>(request.body), request.audit);
       }}};
}

std::vector<Route> create_node_routes(LeaderState& state) {
  const auto make_drain_handler = [&](bool is_draining) {
    return [&state, is_draining](const HttpRequest& request) {
      refuse_body_fields(request);
      return respond(state, &Coordinator::set_node_draining, request.path_parameter, is_draining);
    };
  };
  return {{"GET", "/v1/nodes", [&](const HttpRequest&) { return respond(state, &Coordinator::list_nodes); }},
          {"POST", "/v1/nodes/{name}/drain", make_drain_handler(true)},
          {"POST", "/v1/nodes/{name}/undrain", make_drain_handler(false)},
          {"DELETE",
           "/v1/nodes/{name}",
           [&](const HttpRequest& request) {
             refuse_body_fields(request);
             return respond(state, &Coordinator::forget_node, request.path_parameter,
                            parse_query_flag(request, "force"));
           },
           {"force"}}};
}

HttpResponse report_health(const LeaderState& state, int standby_status) {
  const bool is_leader = state.is_leader();
  pb::Health health;
  health.set_role(is_leader ? pb::Health::leader : pb::Health::standby);
  return {.body = format_json(health), .status = is_leader ? 200 : standby_status};
}

std::optional<ClusterSnapshot> take_snapshot(LeaderState& state) {
  try {
    return state.call([](const Coordinator& coordinator) {
      return ClusterSnapshot{coordinator.list_jobs(), coordinator.list_nodes(), coordinator.list_datasets()};
    });
  } catch (const UnavailableError&) {
    return std::nullopt;
  }
}

std::vector<Route> create_monitoring_routes(LeaderState& state, const Metrics& metrics) {
  return {{.method = "GET",
           .path = "/healthz",
           .handler = [&](const HttpRequest&) { return report_health(state, /*standby_status=*/200); },
           .requires_token = false},
          {.method = "GET",
           .path = "/readyz",
           .handler = [&](const HttpRequest&) { return report_health(state, /*standby_status=*/503); },
           .requires_token = false},
          {"GET", "/metrics", [&](const HttpRequest&) {
             return HttpResponse{metrics.format(take_snapshot(state)), "text/plain; version=0.0.4; charset=utf-8"};
           }}};
}

std::vector<Route> create_coordinator_routes(const catalog::CoordinatorRegistry& registry) {
  return {{"GET", "/v1/coordinators", [&](const HttpRequest&) {
             pb::CoordinatorList list;
             for (const std::string& address : registry.list_addresses()) list.add_api_addresses(address);
             return HttpResponse{format_json(list)};
           }}};
}

std::vector<Route> create_ticket_routes(LeaderState& state) {
  const auto issue_ticket = [&state](const HttpRequest& request) {
    pb::RequestTicket result;
    result.set_ticket(state.call(&Coordinator::issue_ticket, parse_query_id(request, "replaces").value_or(0)));
    return HttpResponse{format_json(result)};
  };
  return {{"GET", "/v1/ticket", issue_ticket, {"replaces"}}};
}

// Returns `route` with a handler that refuses a request whose ticket has expired.
Route add_ticket_check(LeaderState& state, Route route) {
  route.handler = [&state, handler = std::move(route.handler)](const HttpRequest& request) {
    if (request.ticket.empty() || request.method == "GET") return handler(request);
    const std::shared_ptr<void> running_request =
        state.call(&Coordinator::redeem_ticket, parse_id("ticket", request.ticket));
    return handler(request);
  };
  return route;
}

}  // namespace

std::vector<Route> create_api_routes(const ApiContext& context) {
  LeaderState& state = context.state;
  std::vector<Route> routes;
  for (const std::vector<Route>& group :
       {create_job_routes(state), create_dataset_routes(state), create_lease_routes(state), create_node_routes(state),
        create_ticket_routes(state), create_coordinator_routes(context.registry), create_access_routes(state),
        create_monitoring_routes(state, context.metrics), create_status_page_routes()}) {
    for (const Route& route : group) {
      routes.push_back(route);
      routes.back().handler = [context, &counter = context.metrics.add_request_counter(route.method, route.path),
                               route = add_ticket_check(state, route)](const HttpRequest& request) {
        counter.Increment();
        return serve_request(route, request, context);
      };
    }
  }
  return routes;
}

}  // namespace pipesort::coordinator
