#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "storage/files/root_calls.h"

namespace pipesort::worker {

// Remembers the mount point of the volume of each import root and export root, and those below the roots, because an
// unmounted volume looks like an empty directory. Each disk stores them in DISK/root-mounts.json. Thread-safe.
class RootMounts {
 public:
  // Forgets the stored roots that are not among `roots`. Accesses no root.
  RootMounts(io::DiskSet& disks, const std::vector<std::filesystem::path>& roots);

  // Throws IoError if `root`, which is one of those of `calls`, or a directory below it has been on a volume that is
  // not mounted now.
  void require_mounted(const storage::RootCalls& calls, const std::filesystem::path& root);

 private:
  using MountPoints = std::map<std::string, std::string>;

  // Returns the paths in and below `root` whose known mount point lies below their current one. Records the others.
  std::vector<std::filesystem::path> update_mount_points(const std::filesystem::path& root);
  // Calls `action` with the file's path on each usable disk, and returns whether any call has succeeded.
  bool visit_files(const std::function<void(const std::filesystem::path&)>& action) const;
  void store_mount_points();

  const io::DiskSet& disks_;
  const storage::RootCalls disk_calls_;
  Mutex mutex_;
  // By root or mount point below one, unless its volume holds a disk, whose absence shows otherwise.
  MountPoints mount_points_ GUARDED_BY(mutex_);
  // Is locked before `mutex_`.
  Mutex file_mutex_;
  MountPoints stored_mount_points_ GUARDED_BY(file_mutex_);
};

}  // namespace pipesort::worker
