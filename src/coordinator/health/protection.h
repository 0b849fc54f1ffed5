#pragma once

#include <functional>
#include <unordered_map>

#include "coordinator/health/cluster_view.h"
#include "storage/parity/index.h"

namespace pipesort::coordinator {

// The number of further failure domains that the files of a dataset survive the loss of, by replicas or by parity.
// A tolerance of -1 means unreadable. A replica with bad blocks counts for its other blocks.
class Protection {
 public:
  // Selects the replicas that count. Their workers must be in the WorkerMap.
  using ReplicaFilter = std::function<bool(std::uint64_t file_id, const pb::Replica& replica)>;

  // WorkerInfo::failure_domain, or WorkerInfo::rack to count lost racks instead.
  using DomainField = std::string WorkerInfo::*;

  // `index` and `workers` must outlive the object, which does not follow their changes.
  Protection(const storage::ParityIndex& index, const WorkerMap& workers, ReplicaFilter is_counted,
             DomainField domain_field = &WorkerInfo::failure_domain);
  // Counts the usable replicas.
  Protection(const storage::ParityIndex& index, const WorkerMap& workers);

  // Returns whether a data file can be rebuilt if it has no replica that counts.
  bool can_rebuild(std::uint64_t file_id) const { return get_parity_tolerance(file_id) >= 0; }

  int get_file_tolerance(const pb::DataFile& file) const;

  // Returns the minimum over the nonempty data files, or what the header asks for if there is none.
  int get_dataset_tolerance() const;

 private:
  // Returns the bad blocks of a replica that would count without them, and otherwise null.
  const pb::DamagedFile* find_counted_damage(std::uint64_t file_id, const pb::Replica& replica) const;
  int get_replica_tolerance(const pb::DataFile& file) const;
  int get_parity_tolerance(std::uint64_t file_id) const;

  const storage::ParityIndex& index_;
  const WorkerMap& workers_;
  const ReplicaFilter is_counted_;
  const DomainField domain_field_;
  std::unordered_map<std::uint64_t, int> parity_tolerances_;
};

// Returns the dataset's tolerance without its replicas on draining workers.
int get_staying_tolerance(const storage::ParityIndex& index, const WorkerMap& workers,
                          Protection::DomainField domain_field = &WorkerInfo::failure_domain);

// Returns the tolerance that the replica count or the parity count asks for.
int get_requested_tolerance(const pb::DatasetHeader& header);

// Returns the tolerance that parity can reach for a dataset on the workers that accept data.
int get_reachable_tolerance(const pb::DatasetHeader& header, const WorkerMap& workers);

}  // namespace pipesort::coordinator
