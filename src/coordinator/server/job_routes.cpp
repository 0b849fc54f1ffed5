#include "coordinator/server/job_routes.h"

#include <charconv>

#include "coordinator/leader/job_descriptor.h"
#include "coordinator/server/access_policy.h"
#include "coordinator/server/job_request_body.h"
#include "coordinator/server/route_support.h"
#include "storage/replica_signature.h"
#include "util/job_reference.h"

namespace pipesort::coordinator {
namespace {

constexpr double kMaxWaitSeconds = 60;
// The other connections stay free for requests that answer at once.
constexpr std::ptrdiff_t kMaxWaitingClientCount = kMaxHttpConnectionCount / 2;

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

}  // namespace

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

}  // namespace pipesort::coordinator
