#include "storage/read_permissions.h"

#include <algorithm>

#include "util/numeric.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

// These bound what a crash removes from the audit log. The byte limit grows with the total of the lease.
constexpr std::uint64_t kMinAuditByteCount = 4 * kMiB;
constexpr std::uint64_t kMaxAuditByteCount = 1024 * kMiB;
constexpr Seconds kAuditInterval{10};

bool has_lease_ended(const pb::LeaseGrant& grant, const pb::ActiveLeases& leases) {
  return std::pair(grant.leader_revision(), grant.granted_count()) <=
             std::pair(leases.leader_revision(), leases.granted_count()) &&
         !std::ranges::binary_search(leases.lease_ids(), grant.lease_id());
}

}  // namespace

void ReadPermissions::LeaseUsage::log_bytes(bool is_final) {
  net::AuditRecord record = audit;
  record.add_field("lease_id", format_id(grant.lease_id()));
  record.add_field("byte_count", std::to_string(unlogged_byte_count));
  record.add_field("is_final", fmt::to_string(is_final));
  record.log_success();
  logged_byte_count += std::exchange(unlogged_byte_count, 0);
  log_time = Clock::now();
}

void ReadPermissions::check_lease(const net::ClientIdentity& client, const pb::LeaseGrant& grant) const {
  if (has_lease_ended(grant, leases_)) {
    throw net::PermissionError("lease_id={} of client {} has expired or been released", format_id(grant.lease_id()),
                               client.name);
  }
  const Seconds silence = Clock::now() - leader_message_time_;
  if (leases_.max_silence_seconds() > 0 && silence.count() > leases_.max_silence_seconds()) {
    throw UnavailableError("the worker has heard no leader for {:.0f} s, and cannot check lease_id={} of client {}",
                           silence.count(), format_id(grant.lease_id()), client.name);
  }
}

ReadPermissions::~ReadPermissions() {
  for (auto& [lease_id, usage] : usage_by_lease_id_) usage.log_bytes(/*is_final=*/true);
}

void ReadPermissions::admit_read(const net::ClientIdentity& client, const pb::ReadFileRequest& request) {
  if (client.is_administrator()) return;
  const pb::LeaseGrant grant = check_read_signature(client, request);
  const MutexLock lock(mutex_);
  check_lease(client, grant);
  if (!usage_by_lease_id_.contains(grant.lease_id())) {
    net::AuditRecord audit(&client, /*host=*/"", "serve_reads");
    audit.add_field("dataset_id", format_id(request.dataset_id()));
    usage_by_lease_id_.emplace(grant.lease_id(), LeaseUsage{grant, std::move(audit)});
  }
  LeaseUsage& usage = usage_by_lease_id_.at(grant.lease_id());
  usage.unlogged_byte_count += request.size();
  if (usage.unlogged_byte_count >= std::clamp(usage.logged_byte_count, kMinAuditByteCount, kMaxAuditByteCount)) {
    usage.log_bytes(/*is_final=*/false);
  }
}

void ReadPermissions::recheck_read(const net::ClientIdentity& client, const pb::ReadFileRequest& request) {
  if (client.is_administrator()) return;
  const pb::LeaseGrant grant = check_read_signature(client, request);
  const MutexLock lock(mutex_);
  check_lease(client, grant);
}

void ReadPermissions::handle_leader_message() {
  const MutexLock lock(mutex_);
  leader_message_time_ = Clock::now();
  for (auto& [lease_id, usage] : usage_by_lease_id_) {
    if (usage.unlogged_byte_count > 0 && leader_message_time_ - usage.log_time >= kAuditInterval) {
      usage.log_bytes(/*is_final=*/false);
    }
  }
}

void ReadPermissions::set_active_leases(pb::ActiveLeases leases) {
  const MutexLock lock(mutex_);
  std::erase_if(usage_by_lease_id_, [&](auto& entry) {
    if (!has_lease_ended(entry.second.grant, leases)) return false;
    LeaseUsage(entry.second).log_bytes(/*is_final=*/true);
    return true;
  });
  leases_ = std::move(leases);
}

}  // namespace pipesort::storage
