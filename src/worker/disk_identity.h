#pragma once

#include <cstdint>
#include <vector>

#include "io/disk_set.h"
#include "util/file_descriptor.h"

namespace pipesort::worker {

// Checks the identity markers of a worker's disks, and locks their directories against other workers.
//
// If no disk has a marker, the worker is new and all disks get one. Otherwise a disk without a marker is taken to be
// unmounted and is marked failed, unless the operator has created the file DISK/initialize.
class DiskIdentities {
 public:
  // Throws RefusedError if another process holds a disk, and InvalidInputError if no disk is usable.
  explicit DiskIdentities(io::DiskSet& disks);

  // Returns 0 for a disk without a marker.
  std::uint64_t get_disk_id(std::size_t disk_index) const { return disk_ids_[disk_index]; }

 private:
  std::vector<std::uint64_t> disk_ids_;
  std::vector<FileDescriptor> locks_;
};

}  // namespace pipesort::worker
