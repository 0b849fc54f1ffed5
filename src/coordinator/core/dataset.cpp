#include "coordinator/core/dataset.h"

#include <algorithm>

#include "coordinator/core/protection.h"
#include "coordinator/core/racks.h"
#include "record/tally.h"
#include "storage/stored_files.h"

namespace pipesort::coordinator {
namespace {

// A failover alone must not make datasets look unavailable.
bool is_replica_present(const Membership& membership, std::uint64_t file_id, const pb::Replica& replica) {
  return is_replica_usable(membership.get_workers(), file_id, replica) || membership.is_awaited(replica.worker());
}

void add_file_condition(const pb::DataFile& file, std::uint32_t replica_count, std::uint32_t domain_count,
                        const Membership& membership, const Protection& protection, DatasetCondition& condition) {
  const WorkerMap& workers = membership.get_workers();
  std::uint32_t staying_count = 0;
  std::vector<std::string> draining_workers;
  for (const pb::Replica& replica : file.replicas()) {
    if (!is_replica_present(membership, file.id(), replica)) continue;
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

void add_parity_condition(const storage::ParityIndex& index, const Membership& membership,
                          DatasetCondition& condition) {
  const pb::DatasetHeader& header = index.get_manifest().header();
  const WorkerMap& workers = membership.get_workers();
  if (std::cmp_less(condition.tolerance, header.parity_count())) condition.health = pb::DatasetStatus::degraded;
  std::set<std::string> draining_workers;
  bool has_absent_replica = false;
  const Protection staying(index, workers, [&](std::uint64_t file_id, const pb::Replica& replica) {
    if (!is_replica_present(membership, file_id, replica)) {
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

bool has_lost_key_index(const pb::Manifest& manifest, const Membership& membership) {
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::KeyIndex& index : partition.key_indexes()) {
      const auto is_staying = [&](const pb::Replica& replica) {
        return is_replica_present(membership, index.file().id(), replica) &&
               !membership.get_workers().at(replica.worker()).is_draining;
      };
      if (std::ranges::none_of(index.file().replicas(), is_staying)) return true;
    }
  }
  return false;
}

}  // namespace

void Dataset::set_manifest(pb::Manifest manifest) {
  if (manifest.header().format_version() > storage::kManifestFormatVersion) {
    throw CorruptionError("dataset {} has format_version={}, but this program supports up to format_version={}",
                          manifest.header().name(), manifest.header().format_version(),
                          storage::kManifestFormatVersion);
  }
  auto pointer = std::make_shared<const pb::Manifest>(std::move(manifest));
  parity_index_ = std::make_shared<const storage::ParityIndex>(pointer);
  manifest_ = std::move(pointer);
  files_.clear();
  replicas_by_worker_.clear();
  condition_version_ = 0;
  const std::size_t protected_file_count = storage::list_files(*manifest_).size();
  for (const pb::DataFile* file : storage::list_stored_files(*manifest_)) {
    files_.push_back({file->id(), file, /*is_key_index=*/files_.size() >= protected_file_count});
    for (const pb::Replica& replica : file->replicas()) {
      replicas_by_worker_[replica.worker()].push_back({file->id(), &replica});
    }
  }
  std::ranges::sort(files_, {}, &FileEntry::id);
}

const pb::DataFile* Dataset::find_file(std::uint64_t file_id) const {
  const auto entry = std::ranges::lower_bound(files_, file_id, {}, &FileEntry::id);
  return entry != files_.end() && entry->id == file_id ? entry->file : nullptr;
}

std::uint32_t Dataset::get_replica_count(std::uint64_t file_id) const {
  return std::ranges::lower_bound(files_, file_id, {}, &FileEntry::id)->is_key_index ? 1 : get_header().replica_count();
}

std::span<const Dataset::HeldReplica> Dataset::get_replicas(const std::string& worker) const {
  const auto entry = replicas_by_worker_.find(worker);
  if (entry == replicas_by_worker_.end()) return {};
  return entry->second;
}

const DatasetCondition& Dataset::get_condition(const Membership& membership) const {
  if (has_current_condition(membership)) return condition_;
  condition_version_ = membership.get_version();
  condition_ = {};
  const std::uint32_t domain_count = count_writable_failure_domains(membership.get_workers());
  const std::uint32_t replica_count = std::max(1U, get_header().replica_count());
  const Protection protection(*parity_index_, membership.get_workers(),
                              std::bind_front(is_replica_present, std::cref(membership)));
  condition_.tolerance = protection.get_dataset_tolerance();
  if (has_racks(membership.get_workers())) {
    const Protection racks(*parity_index_, membership.get_workers(),
                           std::bind_front(is_replica_present, std::cref(membership)), &WorkerInfo::rack);
    condition_.survives_rack_loss = racks.get_dataset_tolerance() > 0;
  }
  for (const pb::Partition& partition : manifest_->partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      if (file.record_count() == 0) continue;
      add_file_condition(file, replica_count, domain_count, membership, protection, condition_);
    }
  }
  if (get_header().parity_count() > 0 && condition_.tolerance >= 0)
    add_parity_condition(*parity_index_, membership, condition_);
  if (condition_.health == pb::DatasetStatus::healthy && domain_count > 0) {
    condition_.is_repairable |= has_lost_key_index(*manifest_, membership);
  }
  return condition_;
}

pb::DatasetStatus Dataset::get_status(const Membership& membership) const {
  const pb::DatasetHeader& header = get_header();
  pb::DatasetStatus status;
  status.set_name(header.name());
  status.set_dataset_id(header.dataset_id());
  status.set_health(get_condition(membership).health);
  status.set_record_count(header.tally().record_count());
  status.set_record_size(header.record_size());
  if (header.has_checksum()) status.set_checksum(record::Tally::from_message(header.tally()).format_checksum());
  *status.mutable_key() = header.key();
  status.set_replica_count(header.replica_count());
  status.set_parity_count(header.parity_count());
  status.set_tolerated_loss_count(std::max(0, get_condition(membership).tolerance));
  if (const auto survives = get_condition(membership).survives_rack_loss) status.set_survives_rack_loss(*survives);
  status.set_partition_count(manifest_->partitions_size());
  status.set_created_unix_ms(header.created_unix_ms());
  return status;
}

}  // namespace pipesort::coordinator
