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
  // After a publication or an election, repairs the datasets for which the delay is of no use. Returns whether there
  // are any.
  bool encode_new_datasets();
  void submit_repair(const pb::RepairRequest& repair, const std::string& reason);

  const ClusterState& cluster_;
  JobQueue& queue_;
  double checked_seconds_ = 0;
  std::optional<double> repairable_since_seconds_;
  int attempt_count_ = 0;
  std::optional<std::uint64_t> publication_count_;
};

}  // namespace pipesort::coordinator
