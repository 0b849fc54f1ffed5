#pragma once

#include <map>
#include <optional>
#include <vector>

#include "coordinator/core/dataset_registry.h"
#include "coordinator/core/lease_info.h"

namespace pipesort::coordinator {

// Pins datasets for readers. Leases are stored, but renewals are not: a new leader restarts each time to live. Workers
// learn which leases of named clients have ended, and then refuse their reads.
class LeaseTable {
 public:
  LeaseTable(TermState& term, Membership& membership, const DatasetRegistry& datasets,
             const std::vector<pb::LeaseRecord>& records);

  // Stages the lease. `client_name` is empty for an administrator. Throws RefusedError if there are too many.
  pb::ReadLease stage_lease(DatasetPin dataset, const std::string& client_name);
  // Returns the lease, with its manifest only if `update` asks for it. Throws NotFoundError.
  pb::ReadLease renew_lease(std::uint64_t lease_id, const pb::LeaseUpdate& update = {});
  std::optional<LeaseInfo> find_lease(std::uint64_t lease_id) const;
  void stage_release(std::uint64_t lease_id);
  // Call it on each tick.
  void stage_expirations();

 private:
  struct Lease {
    DatasetPin dataset;
    std::string client_name;
    pb::LeaseGrant grant;
    double renewed_seconds = 0;
    // From Dataset::acknowledge_placement().
    std::shared_ptr<const std::uint64_t> placement_version;
  };

  Lease& add_lease(const pb::LeaseRecord& record, DatasetPin dataset);
  void announce_active_leases();

  TermState& term_;
  Membership& membership_;
  std::map<std::uint64_t, Lease> leases_;
  std::uint64_t granted_count_ = 0;
  bool is_announcement_outdated_ = false;
  double announced_seconds_ = 0;
};

}  // namespace pipesort::coordinator
