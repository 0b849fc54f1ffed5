#include "coordinator/server/access_policy.h"

#include <filesystem>

#include "coordinator/core/literals.h"
#include "coordinator/leader/job_descriptor.h"
#include "net/s3/object_url.h"
#include "proto/api_server.pb.h"
#include "util/json.h"

namespace pipesort::coordinator {
namespace {

void check_input_permission(const net::ClientIdentity& client, const pb::JobRequest& request) {
  const RequestNames names = get_request_names(request);
  for (const std::string& input : names.inputs) client.require_access(net::Access::kRead, "dataset", input);
}

void add_job_fields(const std::string& body, net::AuditRecord& record) {
  const auto request = parse_json<pb::JobRequest>(body);
  record.add_field("kind", get_job_kind(request));
  RequestNames names = get_request_names(request);
  if (names.has_output) names.inputs.push_back(names.output);
  record.add_field("datasets", fmt::to_string(fmt::join(names.inputs, " ")));
  pb::JobRequest arguments = hide_literals(request);
  // Up to 32 KiB of the client's own paths.
  if (arguments.has_put()) arguments.mutable_put()->clear_source_paths();
  record.add_field("request", format_json(arguments));
}

void add_expiry_fields(const std::string& body, net::AuditRecord& record) {
  record.add_field("request", format_json(parse_json<pb::ExpireRequest>(body)));
}

}  // namespace

using enum net::ClientRole;

RoutePolicy get_route_policy(const Route& route) {
  constexpr bool kAudited = true;
  constexpr bool kNotAudited = false;
  static const std::map<std::string, RoutePolicy> kPolicies = {
      // Their responses have no keys.
      {"GET /metrics", {kMonitor, "get_metrics", kNotAudited}},
      {"GET /v1/coordinators", {kMonitor, "list_coordinators", kNotAudited}},
      {"GET /v1/datasets", {kMonitor, "list_datasets", kNotAudited}},
      {"GET /v1/jobs", {kMonitor, "list_jobs", kNotAudited}},
      {"GET /v1/jobs/{job_id}", {kMonitor, "get_job", kNotAudited}},
      {"GET /v1/nodes", {kMonitor, "list_nodes", kNotAudited}},
      {"GET /v1/ticket", {kMonitor, "get_ticket", kNotAudited}},
      {"POST /v1/plan", {kMonitor, "plan_job", kNotAudited}},

      {"GET /v1/datasets/{name}/layout", {kReader, "read_layout"}},
      {"GET /v1/datasets/{name}/manifest", {kReader, "read_manifest"}},
      {"POST /v1/datasets/{name}/leases", {kReader, "read_dataset"}},
      {"POST /v1/leases/{lease_id}/renew", {kReader, "renew_lease", kNotAudited}},
      {"DELETE /v1/leases/{lease_id}", {kReader, "release_lease", kNotAudited}},
      {"POST /v1/imported-files/lookup", {kReader, "find_imported_file", kNotAudited}},

      {"POST /v1/jobs", {kWriter, "submit_job", kAudited, add_job_fields}},
      {"POST /v1/jobs/{job_id}/cancel", {kWriter, "cancel_job"}},
      {"POST /v1/jobs/{job_id}/allocations", {kWriter, "allocate_files", kNotAudited}},
      {"POST /v1/jobs/{job_id}/commit", {kWriter, "commit_put"}},
      {"DELETE /v1/datasets/{name}", {kWriter, "remove_dataset"}},
      {"POST /v1/expire", {kWriter, "expire_datasets", kAudited, add_expiry_fields}},

      {"GET /v1/clients", {kAdministrator, "list_clients", kNotAudited}},
      {"GET /v1/catalog", {kAdministrator, "get_catalog", kNotAudited}},
      {"POST /v1/catalog/adopt", {kAdministrator, "adopt_workers"}},
      {"POST /v1/clients/{name}/tokens", {kAdministrator, "create_token"}},
      {"POST /v1/clients/{name}/revoke", {kAdministrator, "revoke_client"}},
      {"POST /v1/nodes/{name}/drain", {kAdministrator, "drain_node"}},
      {"POST /v1/nodes/{name}/undrain", {kAdministrator, "undrain_node"}},
      {"DELETE /v1/nodes/{name}", {kAdministrator, "remove_node"}},
  };
  const std::string name = route.method + " " + route.path;
  const auto entry = kPolicies.find(name);
  return entry != kPolicies.end() ? entry->second : RoutePolicy{.action = name};
}

void check_job_permission(const net::ClientIdentity& client, const pb::JobRequest& request) {
  const JobDescriptor job = describe_job(request);
  client.require_role(job.required_role, "a job of kind=" + get_job_kind(request));
  if (const std::optional<std::int32_t> limit = client.limits.max_priority; limit && request.priority() > *limit) {
    throw net::PermissionError("the job has priority={}, but the token of client {} has max_priority={}",
                               request.priority(), client.name, *limit);
  }
  check_input_permission(client, request);
  if (job.names.has_output) client.require_access(net::Access::kWrite, "dataset", job.names.output);
  for (const std::string& path : job.paths.paths) {
    // The address of an object is literal, and its job refuses a ".." component.
    client.require_access(job.paths.access, job.paths.subject,
                          net::is_object_url(path) ? path : std::filesystem::path(path).lexically_normal().string());
  }
}

void check_plan_permission(const net::ClientIdentity& client, const pb::JobRequest& request) {
  client.role >= kWriter ? check_job_permission(client, request) : check_input_permission(client, request);
}

void check_job_owner(const net::ClientIdentity& client, const pb::JobStatus& job) {
  if (client.is_administrator() || client.name == job.submitted_by()) return;
  throw net::PermissionError("client {} may change only its own jobs, but job {} has submitted_by={:?}", client.name,
                             job.job_id(), job.submitted_by());
}

}  // namespace pipesort::coordinator
