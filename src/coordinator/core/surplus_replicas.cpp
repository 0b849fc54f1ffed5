#include "coordinator/core/surplus_replicas.h"

#include <algorithm>

#include "coordinator/health/replica_spread.h"
#include "storage/files/stored_files.h"

namespace pipesort::coordinator {
namespace {

bool is_listed(const pb::DataFile* file, const DiskId& disk) {
  return file != nullptr && std::ranges::any_of(file->replicas(), [&](const pb::Replica& replica) {
           return !replica.has_imported() && DiskId(replica.worker(), replica.disk_index()) == disk;
         });
}

bool is_superfluous(const Dataset& dataset, std::uint64_t file_id, const WorkerInfo& holder,
                    const Membership& membership) {
  const pb::DataFile* file = dataset.find_file(file_id);
  if (file == nullptr) {
    return !membership.is_awaiting_workers() && dataset.get_condition(membership).health == pb::DatasetStatus::healthy;
  }
  // An index can be computed again.
  if (holder.is_draining && dataset.is_key_index(file_id)) return true;
  const ReplicaSpread spread = get_replica_spread(*file, membership.get_workers(), DrainPolicy::kKeep);
  const std::uint32_t replica_count = dataset.get_replica_count(file_id);
  // Users remove imported files without notice, so those alone suffice only where the holder has to be emptied.
  return (spread.has_managed_replica || holder.is_draining) && spread.domains.size() >= replica_count &&
         !improves_spread(spread, holder, replica_count);
}

// A manifest lists one replica for each worker, so an unusable one on another disk is replaced by `replica`.
bool needs_replica(const Dataset& dataset, const pb::DataFile& file, const pb::Replica& replica,
                   const WorkerMap& workers) {
  if (!is_disk_reachable(workers, replica)) return false;
  const WorkerInfo& holder = workers.at(replica.worker());
  return !(holder.is_draining && dataset.is_key_index(file.id())) &&
         improves_spread(get_replica_spread(file, workers, DrainPolicy::kKeep), holder,
                         dataset.get_replica_count(file.id()));
}

}  // namespace

void SurplusReplicas::add_file(const Dataset& dataset, const DiskId& disk, std::uint64_t file_id, FileState state) {
  if (is_listed(dataset.find_file(file_id), disk)) return;
  const bool is_discarded = discarded_files_.contains(disk) && discarded_files_.at(disk).contains(file_id);
  file_ids_by_disk_[disk][file_id] = is_discarded ? FileState::kSuspect : state;
}

void SurplusReplicas::mark_suspect(const DiskId& disk) {
  if (!file_ids_by_disk_.contains(disk)) return;
  for (auto& [file_id, state] : file_ids_by_disk_.at(disk)) state = FileState::kSuspect;
}

void SurplusReplicas::mark_discarded(const DiskId& disk, std::uint64_t file_id) {
  file_ids_by_disk_[disk].erase(file_id);
  discarded_files_[disk].insert(file_id);
}

bool SurplusReplicas::has_files(const std::string& worker) const {
  return std::ranges::any_of(file_ids_by_disk_,
                             [&](const auto& entry) { return entry.first.first == worker && !entry.second.empty(); });
}

void SurplusReplicas::remove_worker(const std::string& worker) {
  std::erase_if(file_ids_by_disk_, [&](const auto& entry) { return entry.first.first == worker; });
  std::erase_if(discarded_files_, [&](const auto& entry) { return entry.first.first == worker; });
}

void SurplusReplicas::remove_outdated_files(const Dataset& dataset, const Membership& membership) {
  for (auto& entry : file_ids_by_disk_) {
    std::erase_if(entry.second,
                  [&](const auto& file) { return is_listed(dataset.find_file(file.first), entry.first); });
  }
  std::erase_if(file_ids_by_disk_,
                [&](const auto& entry) { return entry.second.empty() || !membership.is_connected(entry.first.first); });
}

SurplusReplicas::FileIdsByDisk SurplusReplicas::list_deletable_files(const Dataset& dataset,
                                                                     const Membership& membership) const {
  FileIdsByDisk deletable_files;
  for (const auto& [disk, files] : file_ids_by_disk_) {
    const WorkerInfo& holder = membership.get_workers().at(disk.first);
    for (const auto& [file_id, state] : files) {
      if (is_superfluous(dataset, file_id, holder, membership)) deletable_files[disk].insert(file_id);
    }
  }
  return deletable_files;
}

bool SurplusReplicas::has_needed_files(const std::string& worker, const Dataset& dataset,
                                       const Membership& membership) const {
  for (const auto& [disk, files] : file_ids_by_disk_) {
    if (disk.first != worker) continue;
    for (const auto& [file_id, state] : files) {
      if (!is_superfluous(dataset, file_id, membership.get_workers().at(worker), membership)) return true;
    }
  }
  return false;
}

std::optional<pb::Manifest> SurplusReplicas::list_needed_replicas(const Dataset& dataset,
                                                                  const Membership& membership) const {
  std::map<std::uint64_t, pb::DataFile> changed_files;
  for (const auto& [disk, files] : file_ids_by_disk_) {
    pb::Replica replica;
    replica.set_worker(disk.first);
    replica.set_disk_index(disk.second);
    for (const auto& [file_id, state] : files) {
      const pb::DataFile* file = changed_files.contains(file_id) ? &changed_files[file_id] : dataset.find_file(file_id);
      if (file == nullptr || state != FileState::kIntact ||
          !needs_replica(dataset, *file, replica, membership.get_workers())) {
        continue;
      }
      auto& replicas = *changed_files.try_emplace(file_id, *file).first->second.mutable_replicas();
      const auto replaced = std::ranges::find(replicas, replica.worker(), &pb::Replica::worker);
      (replaced != replicas.end() ? *replaced : *replicas.Add()) = replica;
    }
  }
  if (changed_files.empty()) return std::nullopt;
  pb::Manifest manifest = *dataset.get_manifest();
  for (pb::DataFile* file : storage::list_stored_files(manifest)) {
    if (changed_files.contains(file->id())) *file = changed_files.at(file->id());
  }
  return manifest;
}

}  // namespace pipesort::coordinator
