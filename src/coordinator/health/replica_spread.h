#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/health/cluster_view.h"

// The one rule by which health, repair, the commit and the deletion of surplus files count a file's replicas.
namespace pipesort::coordinator {

// Whether a replica on a draining worker counts toward the replica count.
enum class DrainPolicy : std::uint8_t { kKeep, kVacate };

// Returns whether the replica's worker is live and its disk usable, even if the file is known to be bad.
bool is_disk_reachable(const WorkerMap& workers, const pb::Replica& replica);
// Returns whether its disk is reachable, and it is managed, or is imported and a read has met a bad sector in it.
bool can_scrub_replica(const WorkerMap& workers, std::uint64_t file_id, const pb::Replica& replica);
bool is_holder_draining(const WorkerMap& workers, const pb::Replica& replica);

// The failure domains and racks of some replicas of one file.
struct ReplicaSpread {
  // Both without duplicates.
  std::vector<std::string> domains;
  std::vector<std::string> racks;
  bool has_managed_replica = false;

  void add_replica(const WorkerInfo& holder, const pb::Replica& replica);
};

// Returns the spread of the usable replicas of `file` that count under `policy`.
ReplicaSpread get_replica_spread(const pb::DataFile& file, const WorkerMap& workers, DrainPolicy policy);

// The spread that each file of a dataset should have.
struct ReplicationTarget {
  std::uint32_t domain_count = 1;
  bool crosses_racks = false;

  // The user has chosen the racks of a file that has only imported replicas.
  bool lacks_rack(const ReplicaSpread& spread) const {
    return crosses_racks && spread.has_managed_replica && spread.racks.size() == 1;
  }
  bool is_met(const ReplicaSpread& spread) const {
    return spread.domains.size() >= domain_count && !lacks_rack(spread);
  }
};

// It has two racks if the dataset has several replicas, and the workers that accept data allow that.
ReplicationTarget get_replication_target(const pb::DatasetHeader& header, const WorkerMap& workers);

// Returns whether a replica on `holder` would add a failure domain or a second rack that `spread` lacks.
bool improves_spread(const ReplicaSpread& spread, const WorkerInfo& holder, std::uint32_t replica_count);

// Returns the index of the last usable managed replica that improves nothing beside the others that are not draining.
std::optional<int> find_redundant_replica(const pb::DataFile& file, const WorkerMap& workers,
                                          std::uint32_t replica_count);

// Any worker can read a shared file. This many are listed, so that reads survive the loss of two.
inline constexpr std::size_t kSharedReaderCount = 3;

// Returns whether all replicas are known to be readers of one imported file. Release 0.2.0 has stored no ctime_ns, and
// the inode number alone does not tell, because mirrors on other file systems can have the same.
bool is_shared_file(const pb::DataFile& file);

// Returns whether `file` may be on shared storage, and draining or removed workers leave it fewer readers than that.
bool lacks_shared_reader(const pb::DataFile& file, const WorkerMap& workers);

// The copies of each file that a mirrored import keeps when workers are retired.
inline constexpr std::uint32_t kMirrorCount = 2;

// Returns whether some file has imported copies in kMirrorCount failure domains, one of them on a draining worker.
bool has_draining_mirror(const pb::Manifest& manifest, const WorkerMap& workers);

}  // namespace pipesort::coordinator
