#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "coordinator/core/second_replica_usage.h"
#include "coordinator/health/cluster_view.h"

namespace pipesort::coordinator {

// The disk space that running jobs have reserved. Disks that share a file system share its available bytes.
class SpaceLedger {
 public:
  explicit SpaceLedger(const WorkerMap& workers) : workers_(workers) {}

  const WorkerMap& get_workers() const { return workers_; }

  // Throws InsufficientSpaceError, which lists each short disk, unless `requirement` fits beside the reservations of
  // the jobs other than `job_id`.
  void check_space(const std::string& job_id, const SpaceRequirement& requirement) const;
  // Replaces the job's reservation. Throws like check_space().
  void reserve_space(const std::string& job_id, const SpaceRequirement& requirement);
  // Raises the job's reservation to at least `requirement` on each disk, and returns it. Throws like check_space().
  const SpaceRequirement& raise_reservation(const std::string& job_id, const SpaceRequirement& requirement);
  // Reserves without a check, for a job that an earlier leader has admitted and whose files already occupy space.
  void restore_reservation(const std::string& job_id, const SpaceRequirement& requirement) {
    reservations_[job_id] = requirement;
  }
  void release_space(const std::string& job_id) { reservations_.erase(job_id); }
  // Returns the bytes that the jobs other than `job_id` have reserved on all disks.
  std::uint64_t sum_other_reservations(const std::string& job_id) const;
  std::shared_ptr<SecondReplicaUsage> get_second_replica_usage() const { return second_replica_usage_; }

  // Returns what a job requires if it writes nothing to `full_disks`, or nothing if it cannot run without them.
  using SpacePlanner = std::function<std::optional<SpaceRequirement>(const DiskIdSet& full_disks)>;

  // Returns the disks that the job must leave out so that each of the others has space for its share. The result is
  // empty if all disks have space, and if leaving out disks does not help: the reservation then names the short ones.
  DiskIdSet find_full_disks(const std::string& job_id, const SpacePlanner& plan_space) const;

  // Returns the workers without the available bytes that the jobs other than `job_id` have reserved.
  WorkerMap subtract_reservations(const std::string& job_id) const;

  // Returns the largest factor by which `requirement` could be multiplied and still fit; infinite if it is empty.
  double get_space_factor(const std::string& job_id, const SpaceRequirement& requirement) const;

  // Returns the bytes that `requirement` would still lack if it were spread ideally over its file systems.
  std::uint64_t get_min_shortage_bytes(const std::string& job_id, const SpaceRequirement& requirement) const;

  // Returns `requirement`, lowered on each file system to what fits there.
  SpaceRequirement limit_to_available_space(const std::string& job_id, SpaceRequirement requirement) const;

 private:
  const WorkerMap& workers_;
  std::map<std::string, SpaceRequirement> reservations_;
  std::shared_ptr<SecondReplicaUsage> second_replica_usage_ = std::make_shared<SecondReplicaUsage>();
};

}  // namespace pipesort::coordinator
