#pragma once

#include "coordinator/server/http_server.h"
#include "proto/api.pb.h"

namespace pipesort::coordinator {

struct RoutePolicy {
  net::ClientRole role = net::ClientRole::kAdministrator;
  // For the audit log and for errors.
  std::string action;
  // A denied request is audited in any case.
  bool is_audited = true;
  // Adds what the request's body concerns. May be null. Throws InvalidInputError.
  void (*add_audit_fields)(const std::string& body, net::AuditRecord& record) = nullptr;
};

// A route that has not been given a policy is for administrators, and is audited.
RoutePolicy get_route_policy(const Route& route);

// Throws PermissionError unless the role and the limits of `client` permit `request`. A kind of job that has not been
// given a role is for administrators.
void check_job_permission(const net::ClientIdentity& client, const pb::JobRequest& request);

// Throws PermissionError unless `client` may read the inputs of `request` and, if it is a writer, may submit it.
void check_plan_permission(const net::ClientIdentity& client, const pb::JobRequest& request);

// Throws PermissionError unless `client` has submitted `job`, or is an administrator.
void check_job_owner(const net::ClientIdentity& client, const pb::JobStatus& job);

}  // namespace pipesort::coordinator
