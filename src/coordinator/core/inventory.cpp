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

std::optional<std::uint32_t> Inventory::find_disk_index(std::uint64_t file_id, const pb::Replica& replica) const {
  // The disk of an imported file only selects an I/O queue.
  if (replica.has_imported()) return replica.disk_index() % std::max(1, registration_.disks_size());
  if (files_.contains({file_id, replica.disk_index()})) return replica.disk_index();
  const auto entry = files_.lower_bound({file_id, 0});
  if (entry == files_.end() || entry->first != file_id) return std::nullopt;
  return entry->second;
}

}  // namespace pipesort::coordinator
