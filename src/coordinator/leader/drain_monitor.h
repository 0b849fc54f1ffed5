#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/leader/job_queue.h"

namespace pipesort::coordinator {

// Finds the records that draining workers still hold. It asks the workers, because the catalog does not list
// every export, and users can delete them.
class DrainMonitor {
 public:
  DrainMonitor(ClusterState& cluster, const JobQueue& queue) : cluster_(cluster), queue_(queue) {}

  void handle_tick();
  // Call it when the worker starts or stops draining, or is removed.
  void discard_listing(const std::string& worker);

  // Sets the state and the remaining datasets, jobs and exports of a draining worker.
  void fill_node_status(const WorkerInfo& worker, pb::NodeStatus& status) const;
  // Throws RefusedError if the catalog or the worker's listing shows a part of an export that only it has.
  void refuse_remaining_exports(const std::string& worker) const;
  // Throws RefusedError if the worker is down, and a dataset that lists it is unavailable or still being checked.
  void refuse_unavailable_datasets(const std::string& worker) const;

 private:
  struct Listing {
    std::optional<TaskId> task_id;
    double next_start_seconds = 0;
    // ExportRegistry::find_settled_version() when `directories_by_part_id` was requested.
    std::optional<std::uint64_t> version;
    std::map<std::uint64_t, std::string> directories_by_part_id;
    // One for each root or directory that could not be read.
    std::set<std::string> skip_reasons;
    // The catalog no longer names the worker as the holder of an export.
    bool is_released = false;
  };

  // Returns the unfinished jobs that have begun to write a dataset, and the repairs in a step that writes files.
  std::set<std::string> list_writing_jobs() const;
  // Returns those that have been writing ever since this leader first saw the worker draining.
  std::set<std::string> list_remaining_jobs(const std::string& worker) const;
  void request_listing(const std::string& worker);
  bool has_current_listing(const std::string& worker) const;
  // Leaves out the directories that a worker which stays has listed too, because they are on shared storage. What could
  // not be read counts as an export.
  std::set<std::string> list_remaining_exports(const std::string& worker) const;

  ClusterState& cluster_;
  const JobQueue& queue_;
  // By draining worker: list_remaining_jobs() at the latest tick. Later jobs and repair steps avoid the worker.
  std::map<std::string, std::set<std::string>> earlier_job_ids_;
  std::map<std::string, Listing> listings_;
};

}  // namespace pipesort::coordinator
