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

  // Why a file is believed to lie on a disk.
  enum class Evidence : std::uint8_t { kEarlierManifest, kWorkerReport };

  // Records the file if it is surplus on `disk`.
  void add_file(const Dataset& dataset, const DiskId& disk, std::uint64_t file_id, Evidence evidence);
  void remove_worker(const std::string& worker);
  bool has_files(const std::string& worker) const;
  bool is_empty() const { return file_ids_by_disk_.empty(); }

  // Removes and returns the files on connected workers that the dataset does not need, because the listed files are all
  // there. The manifest alone is no evidence of that, because it may come from an old backup.
  FileIdsByDisk take_deletable_files(const Dataset& dataset, const Membership& membership);

  // Returns the manifest with those reported replicas added whose files lack others, or nothing if there are none. A
  // manifest from a backup does not list the replicas that a later repair has created.
  std::optional<pb::Manifest> list_needed_replicas(const Dataset& dataset, const Membership& membership) const;

 private:
  std::map<DiskId, std::map<std::uint64_t, Evidence>> file_ids_by_disk_;
};

}  // namespace pipesort::coordinator
