#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/health/protection.h"
#include "coordinator/health/replica_spread.h"
#include "coordinator/tasks/task_group.h"

// Plans the confirm and copy tasks of the pre-commit step and of repair, and interprets their results.
// The manifests must have dataset_id, record_size and replica_count.
namespace pipesort::coordinator {

struct ReplicaFailure {
  std::string worker;
  std::uint64_t file_id = 0;
  std::string message;
};

// Returns one task per worker, which covers its usable replicas.
TaskSpecs plan_confirmations(const pb::Manifest& manifest, const WorkerMap& workers, bool scrub);
// The same for the replicas that pass `is_selected`.
TaskSpecs plan_confirmations(const pb::Manifest& manifest, bool scrub, const Protection::ReplicaFilter& is_selected);

// Returns the replicas that succeeded confirm tasks reported as missing, changed or corrupt.
std::vector<ReplicaFailure> list_replica_failures(const TaskOutcomes& outcomes);

// Returns the failure domains of the usable replicas of `file` that count under `policy`.
std::vector<std::string> list_holder_domains(const pb::DataFile& file, const WorkerMap& workers, DrainPolicy policy);

// The bytes that one plan adds to each file system.
class PlannedSpace {
 public:
  explicit PlannedSpace(const WorkerMap& workers) : workers_(workers) {}

  bool has_space(const DiskId& disk, std::uint64_t byte_count);
  void add_file(const DiskId& disk, std::uint64_t byte_count);

  // Describes a disk without space that was tried after the latest add_file(). Empty if there is none.
  std::string describe_shortage() const;

 private:
  const pb::DiskStatus& get_status(const DiskId& disk) const { return workers_.at(disk.first).disks[disk.second]; }
  std::uint64_t& get_planned_bytes(const DiskId& disk);

  const WorkerMap& workers_;
  // By host and file system ID.
  std::map<std::pair<std::string, std::uint64_t>, std::uint64_t> planned_bytes_;
  // With the required bytes.
  std::optional<std::pair<DiskId, std::uint64_t>> shortage_;
};

struct CopyPlan {
  TaskSpecs specs;
  SpaceRequirement space;
  std::uint64_t byte_count = 0;
  // Not empty if some copy is left out because no disk has space for it.
  std::string space_shortage;
  // Some file goes to a failure domain that has another column of its parity groups, which then need encoding again.
  bool has_target_in_own_group = false;
};

// Plans copies of each file that has a usable replica, but in fewer failure domains or racks than its
// ReplicationTarget, as far as others are available. Workers in `avoided_workers` receive a copy only where no other
// worker can.
CopyPlan plan_copies(const pb::Manifest& manifest, const WorkerMap& workers, DrainPolicy policy,
                     const std::set<std::string>& avoided_workers, const DiskIdSet& avoided_disks = {});

struct CopyResult {
  // Worker and file ID.
  std::vector<std::pair<std::string, std::uint64_t>> new_replicas;
  // Workers that failed to create a replica, and one of their errors.
  std::set<std::string> failed_workers;
  std::string failure;
  // Some copy failed for another reason than an unavailable source or the loss of the target.
  bool has_target_failed = false;
  // The target disks of the files that failed although they had a source. Later plans take them as `avoided_disks`,
  // which get a file only where no other disk can.
  DiskIdSet failed_disks = {};
};

// Adds the replicas that copy tasks created to `manifest`. Each replaces an earlier replica on the same worker.
CopyResult apply_copies(pb::Manifest& manifest, const TaskOutcomes& outcomes);

// Removes the replicas for which `predicate` holds, and returns their number.
std::size_t remove_replicas(pb::DataFile& file, const std::function<bool(const pb::Replica&)>& predicate);

// In each grouped partition without parity, lists first the replicas of the worker that has most of its records.
// Returns whether the manifest has changed.
bool update_home_workers(pb::Manifest& manifest, const WorkerMap& workers);

}  // namespace pipesort::coordinator
