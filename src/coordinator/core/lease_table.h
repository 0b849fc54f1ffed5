#pragma once

#include <map>
#include <vector>

#include "coordinator/core/dataset_registry.h"

namespace pipesort::coordinator {

// Pins datasets for readers. Leases are stored, but renewals are not: a new leader restarts each time to live.
class LeaseTable {
 public:
  LeaseTable(TermState& term, const Membership& membership, const DatasetRegistry& datasets,
             const std::vector<pb::LeaseRecord>& records);

  // Stages the lease. Throws RefusedError if there are too many.
  pb::ReadLease stage_lease(DatasetPin dataset);
  // Returns the lease without its manifest. Throws NotFoundError.
  pb::ReadLease renew_lease(std::uint64_t lease_id);
  void stage_release(std::uint64_t lease_id);
  void stage_expirations();

 private:
  struct Lease {
    DatasetPin dataset;
    double renewed_seconds = 0;
  };

  TermState& term_;
  const Membership& membership_;
  std::map<std::uint64_t, Lease> leases_;
};

}  // namespace pipesort::coordinator
