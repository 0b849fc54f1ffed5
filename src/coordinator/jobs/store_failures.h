#pragma once

#include <set>
#include <string>

#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {

// The workers of one job that have given up on the object store.
class StoreFailures {
 public:
  // Returns whether one of the tasks has failed so. Throws Error with its message once the store itself seems down.
  bool record_outcomes(const TaskOutcomes& outcomes);

  const std::set<std::string>& get_workers() const { return workers_; }

 private:
  std::set<std::string> workers_;
  int failure_count_ = 0;
};

}  // namespace pipesort::coordinator
