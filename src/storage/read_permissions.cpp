#include "storage/read_permissions.h"

#include <algorithm>

#include "util/random_id.h"

namespace pipesort::storage {
namespace {

bool has_lease_ended(const pb::LeaseGrant& grant, const pb::ActiveLeases& leases) {
  return std::pair(grant.leader_revision(), grant.granted_count()) <=
             std::pair(leases.leader_revision(), leases.granted_count()) &&
         !std::ranges::binary_search(leases.lease_ids(), grant.lease_id());
}

}  // namespace

void ReadPermissions::LeaseUsage::log_total() {
  audit.add_field("lease_id", format_id(grant.lease_id()));
  audit.add_field("byte_count", std::to_string(byte_count));
  audit.log_success();
}

ReadPermissions::~ReadPermissions() {
  for (auto& [lease_id, usage] : usage_by_lease_id_) usage.log_total();
}

void ReadPermissions::admit_read(const net::ClientIdentity& client, const pb::ReadFileRequest& request) {
  if (client.is_administrator()) return;
  const pb::LeaseGrant grant = check_read_signature(client, request);
  const MutexLock lock(mutex_);
  if (has_lease_ended(grant, leases_)) {
    throw net::PermissionError("lease_id={} of client {} has expired or been released", format_id(grant.lease_id()),
                               client.name);
  }
  if (!usage_by_lease_id_.contains(grant.lease_id())) {
    net::AuditRecord audit(&client, /*host=*/"", "serve_reads");
    audit.add_field("dataset_id", format_id(request.dataset_id()));
    usage_by_lease_id_.emplace(grant.lease_id(), LeaseUsage{grant, std::move(audit)});
  }
  usage_by_lease_id_.at(grant.lease_id()).byte_count += request.record_count() * request.record_size();
}

void ReadPermissions::set_active_leases(pb::ActiveLeases leases) {
  const MutexLock lock(mutex_);
  std::erase_if(usage_by_lease_id_, [&](auto& entry) {
    if (!has_lease_ended(entry.second.grant, leases)) return false;
    LeaseUsage(entry.second).log_total();
    return true;
  });
  leases_ = std::move(leases);
}

}  // namespace pipesort::storage
