#pragma once

#include <filesystem>

#include "io/disk/disk_set.h"

namespace pipesort::worker {

// Returns the failed disk on which an import or export root seems to lie, or null. That is one whose directory has more
// leading components in common with `root` than that of any usable disk. It compares only the paths, because the mount
// point of an unmounted disk is an ordinary empty directory.
const io::Disk* find_failed_disk_of_root(const io::DiskSet& disks, const std::filesystem::path& root);

}  // namespace pipesort::worker
