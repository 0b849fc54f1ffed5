#include "coordinator/leader/space_admission.h"

#include <numeric>

namespace pipesort::coordinator {
namespace {

bool exceeds_disk_capacity(const WorkerMap& workers, const SpaceRequirement& requirement) {
  double required_bytes = 0;
  for (const auto& [worker, bytes] : requirement)
    required_bytes = std::accumulate(bytes.begin(), bytes.end(), required_bytes);
  double total_bytes = 0;
  for (const auto& [name, worker] : workers) {
    for (const pb::DiskStatus& disk : worker.disks) total_bytes += static_cast<double>(disk.total_bytes());
  }
  return total_bytes > 0 && required_bytes > total_bytes;
}

}  // namespace

void SpaceAdmission::prepare_reservation(const std::string& job_id, const SpaceRequirement& requirement,
                                         const SpaceLedger* claimed_space) {
  const WorkerMap& workers = cluster_.membership.get_workers();
  const SpaceLedger empty_ledger(workers);
  fits_alone_ = empty_ledger.get_space_factor(job_id, requirement) >= 1;
  exceeds_capacity_ = exceeds_disk_capacity(workers, requirement);
  required_space_ = requirement;
  // The release must admit the job now, or make it fit alone, after which it can wait for the reservations of others.
  const SpaceLedger& ledger = fits_alone_ ? cluster_.space : empty_ledger;
  const std::shared_ptr<SecondReplicaUsage> usage = cluster_.space.get_second_replica_usage();
  if (!exceeds_capacity_ && cluster_.space.get_space_factor(job_id, requirement) < 1 &&
      ledger.get_min_shortage_bytes(job_id, requirement) <= usage->get_max_released_bytes()) {
    usage->request_release(cluster_.term.get_seconds());
  }
  if (claimed_space != nullptr && fits_alone_) claimed_space->check_space(job_id, requirement);
}

JobWait SpaceAdmission::choose_wait(bool may_wait_for_jobs) {
  if (may_wait_for_jobs && fits_alone_) {
    shortage_seconds_ = first_shortage_seconds_ = std::nullopt;
    return JobWait::kReservedSpace;
  }
  if (exceeds_capacity_) return JobWait::kNone;
  const double seconds = cluster_.term.get_seconds();
  if (!shortage_seconds_) shortage_seconds_ = seconds;
  if (!first_shortage_seconds_) first_shortage_seconds_ = seconds;
  if (cluster_.space.get_second_replica_usage()->should_wait_for_release(*first_shortage_seconds_, seconds))
    return JobWait::kSecondReplicas;
  // The job blocks those behind it, and a busy cluster is always deleting some files, so later deletions do not count.
  return cluster_.collector.is_reclaiming_space(*shortage_seconds_) ? JobWait::kDeletions : JobWait::kNone;
}

}  // namespace pipesort::coordinator
