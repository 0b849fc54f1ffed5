#include "coordinator/core/surplus_replicas.h"

#include <algorithm>

namespace pipesort::coordinator {
namespace {

bool is_holder(const pb::DataFile& file, const std::string& worker) {
  return std::ranges::count(file.replicas(), worker, &pb::Replica::worker) > 0;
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

void SurplusReplicas::add_files(const Dataset& dataset, const std::string& worker,
                                const std::vector<std::uint64_t>& file_ids) {
  for (const std::uint64_t file_id : file_ids) {
    const pb::DataFile* file = dataset.find_file(file_id);
    if (file != nullptr && !is_holder(*file, worker)) file_ids_by_worker_[worker].insert(file_id);
  }
}

SurplusReplicas::FileIdsByWorker SurplusReplicas::take_deletable_files(const Dataset& dataset,
                                                                       const Membership& membership) {
  // A worker lists its files again when it registers.
  std::erase_if(file_ids_by_worker_, [&](const auto& entry) { return !membership.is_connected(entry.first); });
  FileIdsByWorker deletable_files;
  for (auto& entry : file_ids_by_worker_) {
    std::erase_if(entry.second, [&](std::uint64_t file_id) {
      const pb::DataFile& file = *dataset.find_file(file_id);
      if (is_holder(file, entry.first)) return true;
      if (!has_enough_replicas(file, dataset.get_header().replica_count(), membership)) return false;
      deletable_files[entry.first].insert(file_id);
      return true;
    });
  }
  return deletable_files;
}

}  // namespace pipesort::coordinator
