#pragma once

#include <optional>
#include <string>

#include "coordinator/leader/job_queue.h"

namespace pipesort::coordinator {

// Submits a repair job of the lowest priority when datasets have lacked replicas for the repair delay, which doubles
// after each repair that leaves some lacking.
class RepairTrigger {
 public:
  RepairTrigger(const ClusterState& cluster, JobQueue& queue) : cluster_(cluster), queue_(queue) {}

  void handle_tick();

 private:
  bool has_repairable_dataset() const;

  const ClusterState& cluster_;
  JobQueue& queue_;
  double checked_seconds_ = 0;
  std::optional<double> repairable_since_seconds_;
  int attempt_count_ = 0;
};

}  // namespace pipesort::coordinator
