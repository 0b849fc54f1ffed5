#pragma once

#include <map>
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

  // Records the file if it is surplus on `disk`.
  void add_file(const Dataset& dataset, const DiskId& disk, std::uint64_t file_id);
  void remove_worker(const std::string& worker);

  // Removes and returns the files on connected workers that the dataset does not need, because the listed files are all
  // there. The manifest alone is no evidence of that, because it may come from an old backup.
  FileIdsByDisk take_deletable_files(const Dataset& dataset, const Membership& membership);

 private:
  FileIdsByDisk file_ids_by_disk_;
};

}  // namespace pipesort::coordinator
