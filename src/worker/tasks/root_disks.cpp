#include "worker/tasks/root_disks.h"

#include <algorithm>

namespace pipesort::worker {

const io::Disk* find_failed_disk_of_root(const io::DiskSet& disks, const std::filesystem::path& root) {
  const io::Disk* nearest_disk = nullptr;
  // All absolute paths have one component in common. A usable disk wins a tie.
  std::pair<std::ptrdiff_t, bool> nearest_rank(1, true);
  for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
    const io::Disk& disk = disks.get_disk(index);
    const std::filesystem::path& directory = disk.get_directory();
    const auto common_end = std::mismatch(root.begin(), root.end(), directory.begin(), directory.end()).first;
    const std::pair rank(std::distance(root.begin(), common_end), disk.is_usable());
    if (rank <= nearest_rank) continue;
    nearest_rank = rank;
    nearest_disk = &disk;
  }
  return nearest_rank.second ? nullptr : nearest_disk;
}

}  // namespace pipesort::worker
