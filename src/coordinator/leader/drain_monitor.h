#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/core/cluster_state.h"

namespace pipesort::coordinator {

// Finds the records that draining workers still hold. The catalog has no list of exports, so it asks the workers.
class DrainMonitor {
 public:
  explicit DrainMonitor(ClusterState& cluster) : cluster_(cluster) {}

  void handle_tick();
  // Call it when the worker starts or stops draining, or is removed.
  void discard_listing(const std::string& worker);

  // Sets the state and the remaining datasets and exports of a draining worker.
  void fill_node_status(const WorkerInfo& worker, pb::NodeStatus& status) const;
  // Throws RefusedError if the worker held a part of an export when it was last asked.
  void refuse_remaining_exports(const std::string& worker) const;

 private:
  struct Listing {
    std::optional<TaskId> task_id;
    double next_start_seconds = 0;
    // ExportLedger::find_settled_attempt() when `directories_by_hash` was requested.
    std::optional<std::uint64_t> attempt;
    std::map<std::uint64_t, std::string> directories_by_hash;
    // One for each root or directory that could not be read.
    std::set<std::string> skip_reasons;
  };

  void request_listing(const std::string& worker);
  bool has_current_listing(const std::string& worker) const;
  // Leaves out the directories that a worker which stays has listed too, because they are on shared storage. What could
  // not be read counts as an export.
  std::set<std::string> list_remaining_exports(const std::string& worker) const;

  ClusterState& cluster_;
  std::map<std::string, Listing> listings_;
};

}  // namespace pipesort::coordinator
