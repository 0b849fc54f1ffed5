#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <vector>

#include "io/disk/disk_set.h"
#include "util/concurrency/mutex.h"
#include "util/file_descriptor.h"

namespace pipesort::worker {

// Checks the identity markers of a worker's disks, locks their directories against other workers, and notices when a
// disk is unmounted or mounted. A disk is *attached* while its locked directory has the marker that was read from it.
//
// While no disk has shown a marker, the worker is new and each disk gets one. Otherwise a disk without a marker is
// taken to be unmounted and is marked failed, unless the operator has created the file DISK/initialize.
//
// Thread-safe, except that calls of try_attach_disk() for one disk must not overlap.
class DiskIdentities {
 public:
  // Waits until a disk is usable. Throws RefusedError if another process holds a disk, InvalidInputError if a file
  // system is not supported, and CancelledError.
  explicit DiskIdentities(io::DiskSet& disks, const std::stop_token& stop = {});

  // The disk_id is 0 for a disk that is not attached.
  pb::DiskStatus get_disk_status(std::size_t disk_index) const;

  // Marks the usable disks failed whose path no longer leads to their marker. Needs no disk I/O.
  void detect_unmounted_disks();

  // Returns whether try_attach_disk() could make the failed disk usable. One that has failed by an error needs a
  // restart.
  bool may_disk_return(std::size_t disk_index) const;

  // Attaches a failed disk, calls `scan_files`, and makes the disk usable. Returns false after an error. Blocks.
  bool try_attach_disk(std::size_t disk_index, const std::function<void()>& scan_files);

 private:
  struct Attachment {
    std::uint64_t disk_id = 0;
    bool has_new_marker = false;
    FileDescriptor lock;
    // Keeps the marker's path in the kernel's cache, and its inode number in use.
    FileDescriptor marker;
    io::FileStatus marker_status;
    // Why the disk is not attached.
    std::string failure;
  };

  // Throws as the constructor does, and IoError or CorruptionError if the disk is not usable.
  void attach_disk(std::size_t disk_index);
  static Attachment open_attachment(const std::filesystem::path& directory, bool is_new_disk);
  void request_initialization();
  bool is_new_disk(std::size_t disk_index) const;
  void clear_new_disks();
  // Returns false if only a disk that hangs could tell whether the worker is new.
  bool try_detect_markers();
  void detach_disk(std::size_t disk_index, const std::string& failure);
  bool try_attach_all_disks();

  io::DiskSet& disks_;
  mutable Mutex mutex_;
  // The disks that get a marker without the operator's request.
  std::set<std::size_t> new_disk_indexes_ GUARDED_BY(mutex_);
  std::vector<Attachment> attachments_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::worker
