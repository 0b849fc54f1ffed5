#include "coordinator/server/api_routes.h"

#include <google/protobuf/empty.pb.h>

#include <charconv>

#include "coordinator/leader/job_descriptor.h"
#include "coordinator/server/access_policy.h"
#include "coordinator/server/access_routes.h"
#include "coordinator/server/dataset_layout.h"
#include "coordinator/server/job_request_body.h"
#include "coordinator/server/lease_routes.h"
#include "coordinator/server/serve_request.h"
#include "coordinator/server/status_page.h"
#include "proto/access.pb.h"
#include "proto/request_ticket.pb.h"
#include "storage/replica_signature.h"
#include "util/error.h"
#include "util/job_reference.h"
#include "util/json.h"
#include "util/units.h"

namespace pipesort::coordinator {
namespace {

constexpr double kMaxWaitSeconds = 60;
// The other connections stay free for requests that answer at once.
constexpr std::ptrdiff_t kMaxWaitingClientCount = kMaxHttpConnectionCount / 2;

// Calls a method of the state machine, and returns its result as a response. The JSON is written outside the mutex.
template <typename Method, typename... Arguments>
HttpResponse respond(LeaderState& state, Method method, const Arguments&... arguments) {
  if constexpr (std::is_void_v<std::invoke_result_t<Method, Coordinator&, Arguments...>>) {
    state.call(method, arguments...);
    return {"{}"};
  } else {
    return {format_json(state.call(method, arguments...))};
  }
}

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

// For a route without a request document. A field that it ignored could be a condition of the request.
void refuse_body_fields(const HttpRequest& request) {
  if (!request.body.empty()) parse_json<google::protobuf::Empty>(request.body);
}

// The query parameters of the routes that can wait for a job.
struct JobQuery {
  Seconds timeout{0};
  bool is_summary = false;
};

JobQuery parse_job_query(const HttpRequest& request) {
  JobQuery query;
  if (request.query.contains("wait_seconds")) {
    const std::string_view text = request.query.at("wait_seconds");
    double seconds = -1;
    if (std::from_chars(text.begin(), text.end(), seconds).ptr != text.end() ||
        !(seconds >= 0 && seconds <= kMaxWaitSeconds)) {
      throw InvalidInputError("wait_seconds={} is not a number in [0, {}]", text, kMaxWaitSeconds);
    }
    query.timeout = Seconds(seconds);
  }
  if (request.query.contains("view")) {
    const std::string& view = request.query.at("view");
    if (view != "summary" && view != "full") throw InvalidInputError("view={} is neither summary nor full", view);
    query.is_summary = view == "summary";
  }
  return query;
}

// Answers with a job's status, after the wait that the request asks for.
class JobWaiter {
 public:
  explicit JobWaiter(LeaderState& state) : state_(state) {}

  HttpResponse respond_with_status(const std::string& reference, const JobQuery& query) {
    if (query.timeout.count() > 0) {
      wait_until([&](const Coordinator& coordinator) { return coordinator.is_job_finished(reference); }, query.timeout);
    }
    pb::JobStatus status = state_.call(&Coordinator::get_job_status, reference);
    if (query.is_summary && (status.state() == pb::JobStatus::queued || status.state() == pb::JobStatus::running)) {
      status.clear_nodes();
      status.clear_utilization();
      status.clear_breakdown();
    }
    return {format_json(status)};
  }

 private:
  // Beyond the limit a client gets a short wait, which frees its thread and keeps it from polling in a tight loop.
  void wait_until(const std::function<bool(const Coordinator&)>& condition, Seconds timeout) {
    constexpr Seconds kOverloadTimeout{0.2};
    const bool is_overloaded = ++waiting_client_count_ > kMaxWaitingClientCount;
    const std::unique_ptr<JobWaiter, void (*)(JobWaiter*)> decrement_on_exit(
        this, [](JobWaiter* waiter) { --waiter->waiting_client_count_; });
    state_.wait_until(condition, is_overloaded ? std::min(timeout, kOverloadTimeout) : timeout);
  }

  LeaderState& state_;
  std::atomic<std::ptrdiff_t> waiting_client_count_ = 0;
};

HttpResponse submit_job(LeaderState& state, JobWaiter& waiter, const HttpRequest& request) {
  JobQuery query = parse_job_query(request);
  // The request holds one of the few slots for large bodies until it is answered.
  if (request.body.size() > kSmallHttpBodySize) query.timeout = {};
  const pb::JobRequest job = parse_job_request(request.body);
  check_job_permission(request.client, job);
  const JobDescriptor descriptor = describe_job(job);
  // Whether a repeated job is outdated depends on the present state of its imported input.
  const bool may_repeat_reader = !descriptor.names.inputs.empty() && state.call(&Coordinator::has_job, job.job_id());
  state.check_imports(may_repeat_reader ? ImportCheckScope::kAllWorkers : ImportCheckScope::kSuspectWorkers);
  const pb::JobStatus status = state.call(&Coordinator::submit_job, job, request.client.name,
                                          request.client.limits.list_prefixes(descriptor.paths.access));
  request.audit.add_field("job_id", status.job_id());
  // The job runs even if this process does not outlive the wait.
  request.audit.log_success();
  return waiter.respond_with_status(format_job_reference(status), query);
}

// Returns the reference to the attempt that the request's path names.
std::string resolve_job(LeaderState& state, const HttpRequest& request) {
  return state.call(&Coordinator::resolve_job, request.path_parameter, request.client.name);
}

// Also throws PermissionError unless the client may change that attempt.
std::string resolve_own_job(LeaderState& state, const HttpRequest& request) {
  std::string reference = resolve_job(state, request);
  const pb::JobStatus job = state.call(&Coordinator::get_job_status, reference);
  check_job_owner(request.client, job);
  // Another token with this name, and with other limits, may have submitted it.
  check_job_permission(request.client, job.request());
  return reference;
}

HttpResponse cancel_job(LeaderState& state, const HttpRequest& request) {
  refuse_body_fields(request);
  return respond(state, &Coordinator::cancel_job, resolve_own_job(state, request));
}

HttpResponse allocate_put_files(LeaderState& state, const HttpRequest& request) {
  const auto files = parse_json<pb::PutAllocationRequest>(request.body);
  const std::string reference = resolve_own_job(state, request);
  pb::PutAllocation allocation = state.call(&Coordinator::allocate_put_files, reference, files);
  storage::sign_writable_replicas(request.client, allocation);
  return {format_json(allocation)};
}

HttpResponse commit_put(LeaderState& state, const HttpRequest& request) {
  auto commit = parse_json<pb::PutCommitRequest>(request.body);
  const std::string reference = resolve_own_job(state, request);
  for (pb::DataFile& file : *commit.mutable_files()) {
    for (pb::Replica& replica : *file.mutable_replicas()) replica.clear_signature();
  }
  return respond(state, &Coordinator::commit_put, reference, commit);
}

std::vector<Route> create_job_routes(LeaderState& state) {
  const auto waiter = std::make_shared<JobWaiter>(state);
  return {{"POST",
           "/v1/jobs",
           [&state, waiter](const HttpRequest& request) { return submit_job(state, *waiter, request); },
           {"wait_seconds", "view"},
           /*requires_token=*/true,
           kMaxJobBodySize},
          {"GET", "/v1/jobs", [&](const HttpRequest&) { return respond(state, &Coordinator::list_jobs); }},
          {"GET",
           "/v1/jobs/{job_id}",
           [&state, waiter](const HttpRequest& request) {
             const JobQuery query = parse_job_query(request);
             return waiter->respond_with_status(resolve_job(state, request), query);
           },
           {"wait_seconds", "view"}},
          {"POST", "/v1/jobs/{job_id}/cancel", [&](const HttpRequest& request) { return cancel_job(state, request); }},
          {"POST", "/v1/jobs/{job_id}/allocations",
           [&](const HttpRequest& request) { return allocate_put_files(state, request); }},
          {"POST", "/v1/jobs/{job_id}/commit", [&](const HttpRequest& request) { return commit_put(state, request); },
           /*query_parameters=*/{}, /*requires_token=*/true, kMaxHttpBodySize},
          {"POST", "/v1/plan",
           [&](const HttpRequest& request) {
             const pb::JobRequest job = parse_job_request(request.body);
             if (!job.has_sort()) throw InvalidInputError("only a sort can be planned: the request has no field sort");
             check_plan_permission(request.client, job);
             return respond(state, &Coordinator::predict_sort, job.sort(), job.deadline_seconds());
           },
           /*query_parameters=*/{}, /*requires_token=*/true, kMaxJobBodySize}};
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
