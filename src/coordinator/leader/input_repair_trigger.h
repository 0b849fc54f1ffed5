#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/leader/job_queue.h"

namespace pipesort::coordinator {

// Submits a repair without the repair delay, and at the sort's priority, when the input of a long sort loses a worker
// or a disk. That repair runs beside the sort in the memory reserve, or in plan::kReplicaRepairBytes. The repair of
// parity needs more than those. Without a reserve it would stop the sort for as long as it takes, so it is submitted
// only once the input would not survive a further loss, and the sort has more left to do than the repair. The sort then
// lends it the main pool before its next round.
class InputRepairTrigger {
 public:
  InputRepairTrigger(const ClusterState& cluster, JobQueue& queue) : cluster_(cluster), queue_(queue) {}

  // Call it after the detection of failures, and before the jobs' tick, in which a sort may start its next round.
  void handle_tick();

 private:
  std::vector<DatasetPin> list_degraded_inputs(const JobRunner& sort) const;
  // Returns null if no input repair is unfinished for one of `inputs`.
  JobRunner* find_repair(const std::vector<DatasetPin>& inputs) const;
  // Returns those of the degraded `inputs` whose repair should start now.
  std::vector<DatasetPin> select_due_inputs(const JobRunner& sort, std::vector<DatasetPin> inputs) const;
  bool is_without_tolerance(const DatasetPin& input) const;
  void check_sort(JobRunner& sort);
  // Ends the loan of a sort that no longer has to wait.
  void check_loan(JobRunner& sort);
  JobRunner* submit_repair(const JobRunner& sort, const std::vector<DatasetPin>& inputs);
  // Requeues a running repair below `priority` that is busy with other datasets than `inputs`.
  void interrupt_other_repair(const std::vector<DatasetPin>& inputs, std::int32_t priority);

  const ClusterState& cluster_;
  JobQueue& queue_;
  // By the ID of a running sort whose input is degraded: the live workers when its latest repair was submitted. After
  // a repair that has failed among the same workers, the RepairTrigger repeats it with growing delays.
  std::map<std::string, std::size_t> live_worker_counts_;
};

}  // namespace pipesort::coordinator
