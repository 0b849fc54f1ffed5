#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/core/dataset.h"

namespace pipesort::coordinator {

// The managed files of one dataset that lie on disks where its manifest does not list them: replicas that repair has
// replaced, and files whose writer or job gave up before it learned of them.
class SurplusReplicas {
 public:
  using FileIdsByDisk = std::map<DiskId, std::set<std::uint64_t>>;

  // Whether the file was last known to be present and undamaged.
  enum class FileState : std::uint8_t { kSuspect, kIntact };

  // Records the file if it is surplus on `disk`.
  void add_file(const Dataset& dataset, const DiskId& disk, std::uint64_t file_id, FileState state);
  // For a new list of the disk's files, of which add_file() then restores the state of those that are still there.
  void mark_suspect(const DiskId& disk);
  void remove_worker(const std::string& worker);
  bool has_files(const std::string& worker) const;
  bool is_empty() const { return file_ids_by_disk_.empty(); }

  // Forgets the files that the manifest lists, and those of disconnected workers, which list them again on their
  // return.
  void remove_outdated_files(const Dataset& dataset, const Membership& membership);
  // Returns the files that the dataset does not need if its usable replicas exist, which the caller has to confirm.
  // Call remove_outdated_files() first.
  FileIdsByDisk list_deletable_files(const Dataset& dataset, const Membership& membership) const;
  // Returns whether list_deletable_files() leaves out some file of the worker.
  bool has_needed_files(const std::string& worker, const Dataset& dataset, const Membership& membership) const;
  // A report that was under way may add the file again, but only as kSuspect.
  void mark_discarded(const DiskId& disk, std::uint64_t file_id);

  // Returns the manifest with those intact replicas added whose files lack others, or nothing if there are none. A
  // manifest from a backup does not list the replicas that a later repair has created.
  std::optional<pb::Manifest> list_needed_replicas(const Dataset& dataset, const Membership& membership) const;

 private:
  std::map<DiskId, std::map<std::uint64_t, FileState>> file_ids_by_disk_;
  FileIdsByDisk discarded_files_;
};

}  // namespace pipesort::coordinator
