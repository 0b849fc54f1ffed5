#include "coordinator/health/dataset_condition.h"

#include <algorithm>
#include <utility>

#include "coordinator/health/protection.h"
#include "coordinator/health/racks.h"
#include "coordinator/health/replica_spread.h"

namespace pipesort::coordinator {
namespace {

// A failover alone must not make datasets look unavailable.
bool is_replica_present(const WorkerPresence& presence, std::uint64_t file_id, const pb::Replica& replica) {
  return is_replica_usable(presence.workers, file_id, replica) || presence.awaited_workers.contains(replica.worker());
}

void add_file_condition(const pb::DataFile& file, const ReplicationTarget& target, std::uint32_t domain_count,
                        const WorkerPresence& presence, const Protection& protection, DatasetCondition& condition) {
  const WorkerMap& workers = presence.workers;
  ReplicaSpread present;
  ReplicaSpread staying;
  bool has_draining_holder = false;
  for (const pb::Replica& replica : file.replicas()) {
    const bool is_draining = is_holder_draining(workers, replica);
    has_draining_holder |= is_draining;
    // A replica that is unusable now may be the only copy.
    if (is_draining) condition.needed_draining_workers.insert(replica.worker());
    if (!is_replica_present(presence, file.id(), replica)) {
      condition.has_bad_replica |= can_scrub_replica(workers, file.id(), replica);
      condition.has_unreachable_replica |= !is_disk_reachable(workers, replica);
      continue;
    }
    const WorkerInfo& holder = workers.at(replica.worker());
    present.add_replica(holder, replica);
    if (!is_draining) staying.add_replica(holder, replica);
  }
  if (target.is_met(staying)) {
    condition.is_repairable |= has_draining_holder || lacks_shared_reader(file, workers) ||
                               find_redundant_replica(file, workers, target.domain_count).has_value();
    return;
  }
  if (present.domains.empty() && protection.get_file_tolerance(file) < 0) {
    condition.health = pb::DatasetStatus::unavailable;
    return;
  }
  if (present.domains.size() < target.domain_count) {
    condition.health = std::max(condition.health, pb::DatasetStatus::degraded);
  }
  condition.is_repairable |= staying.domains.size() < domain_count || target.lacks_rack(staying);
}

// A parity file that is unusable now matters only while the dataset lacks protection.
void add_draining_parity(const pb::Manifest& manifest, const WorkerPresence& presence, DatasetCondition& condition) {
  const bool is_protected = condition.tolerance >= get_reachable_tolerance(manifest.header(), presence.workers);
  for (const pb::ParityGroup& group : manifest.parity_groups()) {
    for (const pb::DataFile& file : group.files()) {
      for (const pb::Replica& replica : file.replicas()) {
        if (!is_holder_draining(presence.workers, replica)) continue;
        const bool is_present = is_replica_present(presence, file.id(), replica);
        if (is_present || !is_protected) condition.needed_draining_workers.insert(replica.worker());
        condition.is_repairable |= is_present;
      }
    }
  }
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
      condition.has_unreachable_replica |= !is_disk_reachable(workers, replica);
      return false;
    }
    if (workers.at(replica.worker()).is_draining) draining_workers.insert(replica.worker());
    return !workers.at(replica.worker()).is_draining;
  });
  if (condition.survives_rack_loss == false && can_parity_survive_rack_loss(workers, get_rack_policy(header))) {
    condition.is_repairable = true;
    condition.needs_encoding = !has_absent_replica;
  }
  if (staying.get_dataset_tolerance() >= get_reachable_tolerance(header, workers)) return;
  condition.is_repairable |= count_writable_failure_domains(workers) > 0;
  condition.needs_encoding = condition.is_repairable && !has_absent_replica && draining_workers.empty();
}

void add_key_index_condition(const pb::Manifest& manifest, const WorkerPresence& presence, bool can_write_index,
                             DatasetCondition& condition) {
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::KeyIndex& index : partition.key_indexes()) {
      bool is_present = false;
      for (const pb::Replica& replica : index.file().replicas()) {
        is_present |= is_replica_present(presence, index.file().id(), replica);
        if (!is_holder_draining(presence.workers, replica)) continue;
        condition.needed_draining_workers.insert(replica.worker());
        condition.is_repairable = true;
      }
      condition.is_repairable |= can_write_index && !is_present;
    }
  }
}

// Returns whether the partition's files, or the parity that would stand in for some, have failed a check of its tally.
bool has_wrong_records(const WorkerPresence& presence, const pb::Partition& partition) {
  const auto is_absent = [&](const pb::DataFile& file) {
    return std::ranges::none_of(file.replicas(), std::bind_front(is_replica_present, std::cref(presence), file.id()));
  };
  return partition.is_corrupt() || (partition.has_wrong_parity() && std::ranges::any_of(partition.files(), is_absent));
}

}  // namespace

DatasetCondition compute_condition(const storage::ParityIndex& index, const WorkerPresence& presence) {
  const pb::Manifest& manifest = index.get_manifest();
  DatasetCondition condition;
  const std::uint32_t domain_count = count_writable_failure_domains(presence.workers);
  const ReplicationTarget target = get_replication_target(manifest.header(), presence.workers);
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
      add_file_condition(file, target, domain_count, presence, protection, condition);
    }
  }
  if (manifest.header().parity_count() > 0 && condition.tolerance >= 0)
    add_parity_condition(index, presence, condition);
  add_draining_parity(manifest, presence, condition);
  add_key_index_condition(manifest, presence, condition.health == pb::DatasetStatus::healthy && domain_count > 0,
                          condition);
  if (std::ranges::any_of(manifest.partitions(), std::bind_front(has_wrong_records, std::cref(presence)))) {
    condition.health = pb::DatasetStatus::unavailable;
    condition.tolerance = -1;
  }
  return condition;
}

}  // namespace pipesort::coordinator
