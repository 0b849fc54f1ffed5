#include "coordinator/health/dataset_condition.h"

#include <algorithm>
#include <utility>

#include "coordinator/health/protection.h"
#include "coordinator/health/racks.h"

namespace pipesort::coordinator {
namespace {

// A failover alone must not make datasets look unavailable.
bool is_replica_present(const WorkerPresence& presence, std::uint64_t file_id, const pb::Replica& replica) {
  return is_replica_usable(presence.workers, file_id, replica) || presence.awaited_workers.contains(replica.worker());
}

void add_file_condition(const pb::DataFile& file, std::uint32_t replica_count, std::uint32_t domain_count,
                        const WorkerPresence& presence, const Protection& protection, DatasetCondition& condition) {
  const WorkerMap& workers = presence.workers;
  std::uint32_t staying_count = 0;
  std::vector<std::string> draining_workers;
  for (const pb::Replica& replica : file.replicas()) {
    if (!is_replica_present(presence, file.id(), replica)) continue;
    if (workers.at(replica.worker()).is_draining) {
      draining_workers.push_back(replica.worker());
    } else {
      ++staying_count;
    }
  }
  if (staying_count >= replica_count) return;
  condition.needed_draining_workers.insert(draining_workers.begin(), draining_workers.end());
  const std::size_t usable_count = staying_count + draining_workers.size();
  if (usable_count == 0 && protection.get_file_tolerance(file) < 0) {
    condition.health = pb::DatasetStatus::unavailable;
    return;
  }
  if (usable_count < replica_count) condition.health = std::max(condition.health, pb::DatasetStatus::degraded);
  if (staying_count < domain_count) condition.is_repairable = true;
}

void add_parity_condition(const storage::ParityIndex& index, const WorkerPresence& presence,
                          DatasetCondition& condition) {
  const pb::DatasetHeader& header = index.get_manifest().header();
  const WorkerMap& workers = presence.workers;
  if (std::cmp_less(condition.tolerance, header.parity_count())) condition.health = pb::DatasetStatus::degraded;
  std::set<std::string> draining_workers;
  bool has_absent_replica = false;
  const Protection staying(index, workers, [&](std::uint64_t file_id, const pb::Replica& replica) {
    if (!is_replica_present(presence, file_id, replica)) {
      has_absent_replica = true;
      return false;
    }
    if (workers.at(replica.worker()).is_draining) draining_workers.insert(replica.worker());
    return !workers.at(replica.worker()).is_draining;
  });
  if (condition.survives_rack_loss == false && can_parity_survive_rack_loss(workers)) {
    condition.is_repairable = true;
    condition.needs_encoding = !has_absent_replica;
  }
  if (staying.get_dataset_tolerance() >= get_reachable_tolerance(header, workers)) return;
  condition.is_repairable |= count_writable_failure_domains(workers) > 0;
  condition.needs_encoding = condition.is_repairable && !has_absent_replica && draining_workers.empty();
  condition.needed_draining_workers.merge(draining_workers);
}

bool has_lost_key_index(const pb::Manifest& manifest, const WorkerPresence& presence) {
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::KeyIndex& index : partition.key_indexes()) {
      const auto is_staying = [&](const pb::Replica& replica) {
        return is_replica_present(presence, index.file().id(), replica) &&
               !presence.workers.at(replica.worker()).is_draining;
      };
      if (std::ranges::none_of(index.file().replicas(), is_staying)) return true;
    }
  }
  return false;
}

}  // namespace

DatasetCondition compute_condition(const storage::ParityIndex& index, const WorkerPresence& presence) {
  const pb::Manifest& manifest = index.get_manifest();
  DatasetCondition condition;
  const std::uint32_t domain_count = count_writable_failure_domains(presence.workers);
  const std::uint32_t replica_count = std::max(1U, manifest.header().replica_count());
  const Protection protection(index, presence.workers, std::bind_front(is_replica_present, std::cref(presence)));
  condition.tolerance = protection.get_dataset_tolerance();
  if (has_racks(presence.workers)) {
    const Protection racks(index, presence.workers, std::bind_front(is_replica_present, std::cref(presence)),
                           &WorkerInfo::rack);
    condition.survives_rack_loss = racks.get_dataset_tolerance() > 0;
  }
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      if (file.record_count() == 0) continue;
      add_file_condition(file, replica_count, domain_count, presence, protection, condition);
    }
  }
  if (manifest.header().parity_count() > 0 && condition.tolerance >= 0)
    add_parity_condition(index, presence, condition);
  if (condition.health == pb::DatasetStatus::healthy && domain_count > 0) {
    condition.is_repairable |= has_lost_key_index(manifest, presence);
  }
  return condition;
}

}  // namespace pipesort::coordinator
