#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "coordinator/core/cluster_state.h"
#include "coordinator/leader/coordinator.h"

namespace pipesort::coordinator {

// Users change and remove imported files, and mounts come and go, without notice. This has each worker confirm its
// imported replicas, marks those that fail as bad, and clears the mark of those that pass. A worker is checked every
// minute, when it has restarted, when a reader has marked a replica, and more often after a failure.
class ImportMonitor {
 public:
  explicit ImportMonitor(ClusterState& cluster) : cluster_(cluster) {}

  void handle_tick();

  // Starts checks now, and returns a request number for is_checked().
  std::uint64_t request_check(ImportCheckScope scope);
  // Returns whether each connected worker of the request has finished a check that began after it.
  bool is_checked(std::uint64_t request_number) const;

 private:
  struct CheckedFile {
    std::uint64_t dataset_id = 0;
    // A mark that a reader sets during the check is newer than its result.
    bool was_bad = false;
  };

  struct WorkerCheck {
    // The latest requests: of all, before the running check, and before the last finished check.
    std::uint64_t requested_number = 0;
    std::uint64_t started_number = 0;
    std::uint64_t finished_number = 0;
    std::uint64_t incarnation = 0;
    // The size of WorkerInfo::bad_file_ids that this monitor has accounted for.
    std::size_t known_bad_count = 0;
    double due_seconds = 0;
    std::optional<double> first_failure_seconds;

    // The running check, which has one task at a time. Zero if there is none.
    TaskId task_id = 0;
    std::deque<std::uint64_t> pending_dataset_ids;
    // The next replica of the first pending dataset.
    std::size_t replica_index = 0;
    // Those of the task, by ID.
    std::map<std::uint64_t, CheckedFile> files;
    bool has_failure = false;
    // It started because is_outdated() was true, so the worker is suspect until it ends.
    bool was_outdated = false;
  };

  static bool is_outdated(const WorkerInfo& worker, const WorkerCheck& check);
  void start_check_if_due(const WorkerInfo& worker, WorkerCheck& check);
  // Starts the next task of the check, or finishes it.
  void continue_check(const WorkerInfo& worker, WorkerCheck& check);
  pb::ConfirmTask take_next_files(const WorkerInfo& worker, WorkerCheck& check) const;
  void handle_report(const std::string& name, const pb::TaskReport& report);
  void apply_result(const WorkerInfo& worker, WorkerCheck& check, const pb::DatasetTaskResult& result);

  ClusterState& cluster_;
  std::map<std::string, WorkerCheck> checks_;
  std::uint64_t request_count_ = 0;
};

}  // namespace pipesort::coordinator
