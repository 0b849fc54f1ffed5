#include "coordinator/core/surplus_replicas.h"

#include <algorithm>

#include "storage/files/stored_files.h"

namespace pipesort::coordinator {
namespace {

bool is_listed(const pb::DataFile* file, const DiskId& disk) {
  return file != nullptr && std::ranges::any_of(file->replicas(), [&](const pb::Replica& replica) {
           return !replica.has_imported() && DiskId(replica.worker(), replica.disk_index()) == disk;
         });
}

// A connected worker has listed each usable managed replica in its inventory, or has acknowledged writing it since.
// Nothing shows that an imported file still exists, so imported replicas alone do not suffice.
bool has_enough_replicas(const pb::DataFile& file, std::uint32_t replica_count, const Membership& membership) {
  std::uint32_t usable_count = 0;
  bool has_managed_replica = false;
  for (const pb::Replica& replica : file.replicas()) {
    if (!membership.is_connected(replica.worker()) ||
        !is_replica_usable(membership.get_workers(), file.id(), replica)) {
      continue;
    }
    ++usable_count;
    has_managed_replica |= !replica.has_imported();
  }
  return has_managed_replica && usable_count >= replica_count;
}

bool needs_replica(const pb::DataFile& file, const pb::Replica& replica, std::uint32_t replica_count,
                   const WorkerMap& workers) {
  const auto is_usable = std::bind_front(is_replica_usable, std::cref(workers), file.id());
  return is_usable(replica) && std::ranges::count(file.replicas(), replica.worker(), &pb::Replica::worker) == 0 &&
         std::ranges::count_if(file.replicas(), is_usable) < replica_count;
}

}  // namespace

void SurplusReplicas::add_file(const Dataset& dataset, const DiskId& disk, std::uint64_t file_id, Evidence evidence) {
  if (!is_listed(dataset.find_file(file_id), disk)) file_ids_by_disk_[disk][file_id] = evidence;
}

bool SurplusReplicas::has_files(const std::string& worker) const {
  return std::ranges::any_of(file_ids_by_disk_,
                             [&](const auto& entry) { return entry.first.first == worker && !entry.second.empty(); });
}

void SurplusReplicas::remove_worker(const std::string& worker) {
  std::erase_if(file_ids_by_disk_, [&](const auto& entry) { return entry.first.first == worker; });
}

SurplusReplicas::FileIdsByDisk SurplusReplicas::take_deletable_files(const Dataset& dataset,
                                                                     const Membership& membership) {
  // A worker lists its files again when it registers.
  std::erase_if(file_ids_by_disk_,
                [&](const auto& entry) { return entry.second.empty() || !membership.is_connected(entry.first.first); });
  const auto is_superfluous = [&](const pb::DataFile* file) {
    if (file != nullptr) return has_enough_replicas(*file, dataset.get_replica_count(file->id()), membership);
    return !membership.is_awaiting_workers() && dataset.get_condition(membership).health == pb::DatasetStatus::healthy;
  };
  FileIdsByDisk deletable_files;
  for (auto& entry : file_ids_by_disk_) {
    std::erase_if(entry.second, [&](const auto& surplus_file) {
      const std::uint64_t file_id = surplus_file.first;
      const pb::DataFile* file = dataset.find_file(file_id);
      if (is_listed(file, entry.first)) return true;
      if (!is_superfluous(file)) return false;
      deletable_files[entry.first].insert(file_id);
      return true;
    });
  }
  return deletable_files;
}

std::optional<pb::Manifest> SurplusReplicas::list_needed_replicas(const Dataset& dataset,
                                                                  const Membership& membership) const {
  std::map<std::uint64_t, pb::DataFile> changed_files;
  for (const auto& [disk, files] : file_ids_by_disk_) {
    pb::Replica replica;
    replica.set_worker(disk.first);
    replica.set_disk_index(disk.second);
    for (const auto& [file_id, evidence] : files) {
      const pb::DataFile* file = changed_files.contains(file_id) ? &changed_files[file_id] : dataset.find_file(file_id);
      if (file == nullptr || evidence != Evidence::kWorkerReport ||
          !needs_replica(*file, replica, dataset.get_replica_count(file->id()), membership.get_workers())) {
        continue;
      }
      *changed_files.try_emplace(file_id, *file).first->second.add_replicas() = replica;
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
