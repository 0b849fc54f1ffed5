#pragma once

#include <memory>
#include <vector>

#include "io/disk/disk_set.h"

namespace pipesort::sort {

// One anonymous, append-only file for each disk, created on first use. Not thread-safe.
class ScratchFiles {
 public:
  struct Location {
    std::size_t disk_index = 0;
    std::uint64_t offset = 0;
  };

  // `disks` must outlive the object.
  explicit ScratchFiles(io::DiskSet& disks) : disks_(disks), files_(disks.get_disk_count()) {}

  // Reserves `size` bytes at the end of the file on the disk that the disk set chooses. Submit their write before the
  // next call. Throws IoError.
  Location append(std::size_t size) { return append_to_disk(disks_.choose_write_disk(size), size); }

  Location append_to_disk(std::size_t disk_index, std::size_t size) {
    Entry& entry = files_[disk_index];
    if (!entry.file) entry.file = disks_.get_disk(disk_index).create_scratch_file();
    return {disk_index, std::exchange(entry.size, entry.size + size)};
  }

  // append() must have returned `disk_index`.
  const std::shared_ptr<io::File>& get_file(std::size_t disk_index) const { return files_[disk_index].file; }

 private:
  struct Entry {
    std::shared_ptr<io::File> file;
    std::uint64_t size = 0;
  };

  io::DiskSet& disks_;
  std::vector<Entry> files_;
};

}  // namespace pipesort::sort
