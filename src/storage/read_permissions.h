#pragma once

#include <map>

#include "net/security/audit_record.h"
#include "storage/replica_signature.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// Lets named clients read from a worker while their leases last, and audits the bytes that each lease has requested
// when it ends. Unlike a client's own report, that figure cannot be forged. Thread-safe.
class ReadPermissions {
 public:
  ~ReadPermissions();

  // Throws PermissionError. The sizes in `request` must not overflow.
  void admit_read(const net::ClientIdentity& client, const pb::ReadFileRequest& request);
  void set_active_leases(pb::ActiveLeases leases);

 private:
  struct LeaseUsage {
    pb::LeaseGrant grant;
    net::AuditRecord audit;
    std::uint64_t byte_count = 0;

    void log_total();
  };

  Mutex mutex_;
  pb::ActiveLeases leases_ GUARDED_BY(mutex_);
  std::map<std::uint64_t, LeaseUsage> usage_by_lease_id_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::storage
