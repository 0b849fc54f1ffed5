#include "coordinator/core/surplus_replicas.h"

#include <algorithm>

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

}  // namespace

void SurplusReplicas::add_file(const Dataset& dataset, const DiskId& disk, std::uint64_t file_id) {
  if (!is_listed(dataset.find_file(file_id), disk)) file_ids_by_disk_[disk].insert(file_id);
}

void SurplusReplicas::remove_worker(const std::string& worker) {
  std::erase_if(file_ids_by_disk_, [&](const auto& entry) { return entry.first.first == worker; });
}

SurplusReplicas::FileIdsByDisk SurplusReplicas::take_deletable_files(const Dataset& dataset,
                                                                     const Membership& membership) {
  // A worker lists its files again when it registers.
  std::erase_if(file_ids_by_disk_, [&](const auto& entry) { return !membership.is_connected(entry.first.first); });
  const auto is_superfluous = [&](const pb::DataFile* file) {
    if (file != nullptr) return has_enough_replicas(*file, dataset.get_header().replica_count(), membership);
    return !membership.is_awaiting_workers() && dataset.get_condition(membership).health == pb::DatasetStatus::healthy;
  };
  FileIdsByDisk deletable_files;
  for (auto& entry : file_ids_by_disk_) {
    std::erase_if(entry.second, [&](std::uint64_t file_id) {
      const pb::DataFile* file = dataset.find_file(file_id);
      if (is_listed(file, entry.first)) return true;
      if (!is_superfluous(file)) return false;
      deletable_files[entry.first].insert(file_id);
      return true;
    });
  }
  return deletable_files;
}

}  // namespace pipesort::coordinator
