#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/core/job.h"

namespace pipesort::coordinator {

// The unreleased tasks of one job, and the resources that all its tasks have used.
class JobUsage {
 public:
  void add_task(TaskId task_id, const std::string& worker);
  // Returns whether the task has advanced since its previous report.
  bool apply_report(const pb::TaskReport& report);
  // Ignores an unknown task.
  void remove_task(TaskId task_id);

  std::vector<TaskId> list_task_ids() const;
  // Adds an element to `status.nodes` for each worker that has run a task, in name order.
  void fill_nodes(pb::JobStatus& status) const;

 private:
  struct Task {
    std::string worker;
    pb::NodeUsage usage;
    std::uint64_t progress_sum = 0;
  };

  std::map<TaskId, Task> tasks_;
  // The usage of removed tasks.
  std::map<std::string, pb::JobNodeStatus> nodes_;
};

}  // namespace pipesort::coordinator
