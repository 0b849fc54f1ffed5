#pragma once

#include <map>
#include <optional>
#include <vector>

#include "coordinator/leader/job_runner.h"

namespace pipesort::coordinator {

// Decides which jobs run, and with which memory. It keeps no state between decisions, so construct it for each.
//
// A budget is granted on all workers at once, and a job that has one never waits for another, so there is no deadlock.
// One job has the main pool. Small jobs and repair share the reserve, and take the main pool only if no large job waits
// for it. A repair gives it back when one does. Within a pool, no job overtakes one that waits for memory, or takes
// the disk space for which one waits. A put takes the turn of a job that waits for its second replicas.
// Between two rounds, a sort may lend the main pool to the repair of its input.
class JobScheduler {
 public:
  // `jobs` are the unfinished ones in order of submission. `reserve_bytes` is the reserve of each worker.
  JobScheduler(std::vector<JobRunner*> jobs, std::size_t reserve_bytes);

  // Starts the jobs whose turn it is, grants budgets, and preempts for a deadline. Returns whether it has done any.
  bool schedule_jobs();

  // Returns how long each job that lacks a budget is expected to wait for it.
  std::map<const JobRunner*, QueueWait> estimate_waits() const;

 private:
  void sort_by_rank();
  bool is_waiting_for_earlier_job(const JobRunner& job) const;
  bool needs_main_pool(const JobRunner& job) const;
  bool is_excluded(const JobRunner& job) const;
  bool is_eligible(const JobRunner& job) const;
  // Whether a job that is later than `job`, both in submission and in the order, has the main pool.
  bool is_overtaken(const JobRunner& job) const;
  // Adds a job that has not started to excluded_jobs_, if only jobs that exclude it or have overtaken it keep it from
  // starting.
  void record_exclusion(const JobRunner& job);
  std::optional<pb::MemoryBudget> find_free_budget(const JobRunner& job, std::optional<std::size_t> demand_bytes) const;
  // Grants budgets to the puts that wait to encode their parity, because only then can they delete the second replicas
  // for which `waiting_job` waits. Returns whether it has granted any.
  bool grant_budgets_to_puts(JobRunner& waiting_job, const SpaceLedger& claimed_space);
  // Returns a job of lower rank without which `job` could run, or null.
  JobRunner* choose_preempted_job(const JobRunner& job) const;
  // Returns for each job the one that needs a budget first: itself, or one for whose output it waits. It may have none.
  std::map<const JobRunner*, JobRunner*> find_next_jobs() const;
  // Whether `job` would still lack disk space if it got a budget now.
  bool lacks_space(const JobRunner& job) const;
  bool preempt_for_deadline();
  bool move_repair_to_reserve();
  bool is_large_job_waiting() const;
  std::size_t get_free_reserve_bytes() const;
  JobRunner* find_main_holder() const;

  // In the order in which they get budgets.
  std::vector<JobRunner*> jobs_;
  // The highest priority among each job and those that wait for it.
  std::map<const JobRunner*, std::int32_t> ranks_;
  // For an export or unexport: the previous job with the same directory.
  std::map<const JobRunner*, const JobRunner*> earlier_exports_;
  // They keep their turn against the jobs that are later in the order.
  std::vector<const JobRunner*> excluded_jobs_;
  const std::size_t reserve_bytes_;
  // The reserve, or without one the budget of an input repair.
  const std::size_t grantable_bytes_;
  // A job that is earlier in the order waits for this pool.
  bool is_main_blocked_ = false;
  bool is_reserve_blocked_ = false;
};

}  // namespace pipesort::coordinator
