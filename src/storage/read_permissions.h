#pragma once

#include <map>

#include "net/security/audit_record.h"
#include "storage/replica_signature.h"
#include "util/clock.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// Lets named clients read from a worker while their leases last, and audits the bytes that each lease has requested.
// Unlike a client's own report, that figure cannot be forged. Thread-safe.
class ReadPermissions {
 public:
  ~ReadPermissions();

  // Throws PermissionError, and UnavailableError if the leader has been silent for too long. The sizes in `request`
  // must not overflow.
  void admit_read(const net::ClientIdentity& client, const pb::ReadFileRequest& request);
  // Throws as admit_read() does, for an admitted read that has waited.
  void recheck_read(const net::ClientIdentity& client, const pb::ReadFileRequest& request);
  void set_active_leases(pb::ActiveLeases leases);
  // Call it for each message of the leader.
  void handle_leader_message();

 private:
  struct LeaseUsage {
    pb::LeaseGrant grant;
    net::AuditRecord audit;
    std::uint64_t logged_byte_count = 0;
    std::uint64_t unlogged_byte_count = 0;
    Clock::time_point log_time = Clock::now();

    void log_bytes(bool is_final);
  };

  void check_lease(const net::ClientIdentity& client, const pb::LeaseGrant& grant) const REQUIRES(mutex_);

  Mutex mutex_;
  pb::ActiveLeases leases_ GUARDED_BY(mutex_);
  Clock::time_point leader_message_time_ GUARDED_BY(mutex_) = Clock::now();
  std::map<std::uint64_t, LeaseUsage> usage_by_lease_id_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::storage
