#pragma once

#include <optional>
#include <string>

#include "coordinator/core/cluster_state.h"
#include "coordinator/leader/job_wait.h"

namespace pipesort::coordinator {

// Decides whether one job that lacks disk space waits for it, or is refused.
class SpaceAdmission {
 public:
  explicit SpaceAdmission(ClusterState& cluster) : cluster_(cluster) {}

  // Call it before each reservation. It asks puts for their second replicas if that would admit the job. Throws
  // InsufficientSpaceError if the job would take `claimed_space`, for which jobs ahead of it wait. That may be null.
  void prepare_reservation(const std::string& job_id, const SpaceRequirement& requirement,
                           const SpaceLedger* claimed_space);
  // Call it after a start has failed for space. Returns kNone if the job is refused. It waits for deletions for a
  // limited time, and for other jobs only if `may_wait_for_jobs`.
  JobWait choose_wait(bool may_wait_for_jobs);
  // Makes the next start also wait for the deletions that begin until then.
  void restart_deletion_wait() { shortage_seconds_.reset(); }
  // What the job has last tried to reserve.
  const SpaceRequirement& get_required_space() const { return required_space_; }

 private:
  ClusterState& cluster_;
  SpaceRequirement required_space_;
  // It would have fitted without the reservations of other jobs.
  bool fits_alone_ = false;
  // It would not fit on empty disks.
  bool exceeds_capacity_ = false;
  // On the job clock: since when only deletions could give the job the space that it lacks.
  std::optional<double> shortage_seconds_;
  // The same, but restart_deletion_wait() keeps it, so that a series of puts cannot prolong the wait.
  std::optional<double> first_shortage_seconds_;
};

}  // namespace pipesort::coordinator
