#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/core/dataset.h"

namespace pipesort::coordinator {

// The managed copies of one dataset's files that lie on workers which its manifest does not list as their holders.
class SurplusReplicas {
 public:
  using FileIdsByWorker = std::map<std::string, std::set<std::uint64_t>>;

  // Records those of the worker's `file_ids` that are surplus.
  void add_files(const Dataset& dataset, const std::string& worker, const std::vector<std::uint64_t>& file_ids);

  // Removes and returns the copies on connected workers whose file has its full replica count on other connected
  // workers. The manifest alone is no evidence of that, because it may come from an old backup.
  FileIdsByWorker take_deletable_files(const Dataset& dataset, const Membership& membership);

 private:
  FileIdsByWorker file_ids_by_worker_;
};

}  // namespace pipesort::coordinator
