#include "coordinator/core/inventory.h"

#include <algorithm>

namespace pipesort::coordinator {

Inventory::Inventory(const pb::Registration& registration) : registration_(registration) {
  for (const pb::StoredDataset& stored : registration.datasets()) {
    for (const std::uint64_t file_id : stored.file_ids()) files_.emplace(file_id, stored.disk_index());
  }
  // The intact blocks of a damaged file still count, unless the worker has an undamaged copy.
  for (const pb::DamagedFile& file : registration.damaged_files()) {
    const auto entry = files_.lower_bound({file.file_id(), 0});
    if (entry == files_.end() || entry->first != file.file_id()) files_.emplace(file.file_id(), file.disk_index());
  }
}

// An import root lies in or beside the directory of its disk, so that is the disk whose path is the most similar.
std::uint32_t Inventory::find_imported_disk_index(const pb::Replica& replica) const {
  int best_index = static_cast<int>(replica.disk_index() % std::max(1, registration_.disks_size()));
  if (replica.imported().is_external()) return best_index;
  const std::string& path = replica.imported().path();
  const auto count_common_components = [&](int disk_index) {
    const std::string directory = registration_.disks(disk_index).directory() + "/";
    return std::count(path.begin(), std::ranges::mismatch(path, directory).in1, '/');
  };
  for (int index = 0; index < registration_.disks_size(); ++index) {
    const bool is_other_file_system =
        registration_.disks(index).file_system_id() != registration_.disks(best_index).file_system_id();
    const bool contains_file = path.starts_with(registration_.disks(index).directory() + "/");
    if ((is_other_file_system || contains_file) && count_common_components(index) > count_common_components(best_index))
      best_index = index;
  }
  return best_index;
}

std::optional<std::uint32_t> Inventory::find_disk_index(std::uint64_t file_id, const pb::Replica& replica) const {
  if (replica.has_imported()) return find_imported_disk_index(replica);
  if (files_.contains({file_id, replica.disk_index()})) return replica.disk_index();
  const auto entry = files_.lower_bound({file_id, 0});
  if (entry == files_.end() || entry->first != file_id) return std::nullopt;
  return entry->second;
}

}  // namespace pipesort::coordinator
