#pragma once

#include <map>
#include <optional>
#include <string>

#include "coordinator/leader/job_queue.h"

namespace pipesort::coordinator {

// Submits a repair job of the lowest priority for the datasets that have lacked protection for the repair delay. The
// delay of a dataset doubles after each repair that leaves it lacking. A scrub is interrupted by any other repair.
class RepairTrigger {
 public:
  RepairTrigger(const ClusterState& cluster, JobQueue& queue) : cluster_(cluster), queue_(queue) {}

  void handle_tick();

 private:
  struct RepairNeed {
    // When the need was noticed, or the latest repair of the dataset ended.
    std::optional<double> since_seconds;
    int attempt_count = 0;
  };

  void interrupt_scrub();
  // Updates `needs_`, and submits a repair if some dataset is due and `may_submit`.
  void check_datasets(bool may_submit);
  // After a publication or an election, repairs the datasets for which the delay is of no use. Returns whether there
  // are any.
  bool encode_new_datasets();
  void submit_repair(const pb::RepairRequest& repair, const std::string& reason);

  const ClusterState& cluster_;
  JobQueue& queue_;
  double checked_seconds_ = 0;
  // By dataset ID.
  std::map<std::uint64_t, RepairNeed> needs_;
  std::optional<std::uint64_t> publication_count_;
};

}  // namespace pipesort::coordinator
