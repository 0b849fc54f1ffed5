#pragma once

#include "coordinator/core/task_dispatcher.h"
#include "coordinator/health/network_measurement.h"

namespace pipesort::coordinator {

// Measures the links and the uplinks of workers that have started without those rates. It waits until no job runs and
// no further worker has registered for a moment, so workers that start together are measured together.
class NetworkMonitor {
 public:
  NetworkMonitor(TermState& term, const Membership& membership, TaskDispatcher& tasks)
      : term_(term), membership_(membership), tasks_(tasks) {}

  // `has_job` also counts queued jobs.
  void handle_tick(bool has_job);

  // Returns whether a job may start. It has to wait only while most workers have no rates, and no other job runs.
  // Otherwise this cancels the running measurement.
  bool try_admit_job(bool has_running_job);

  // Returns whether the first measurement of some worker runs, or is about to.
  bool is_pending(bool has_job) const;
  // Returns whether most workers are still before their first measurement.
  bool lacks_most_rates() const;

 private:
  struct Attempts {
    std::uint64_t incarnation = 0;
    int count = 0;
    double due_seconds = 0;
  };

  struct StoredUplink {
    double bytes_per_second = 0;
    // Of the task that stores the rate, or zero.
    TaskId task_id = 0;
  };

  // Returns the live workers that lack a rate and have had fewer than `max_attempt_count` attempts.
  std::vector<const WorkerInfo*> list_unmeasured_workers(int max_attempt_count) const;
  // Resets them for a new incarnation.
  Attempts& get_attempts(const WorkerInfo& worker);
  // Passes the uplink rates that traffic has raised by kSlowFactor to their workers, which keep them through a
  // failover.
  void store_corrected_rates();
  void start_measurement();
  void start_step(pb::CalibrateTask::Step step, const MeasurementTasks& specs);
  void handle_report(const std::string& worker, const pb::TaskReport& report);
  void finish_step();
  void release_tasks();

  TermState& term_;
  const Membership& membership_;
  TaskDispatcher& tasks_;
  std::map<std::string, Attempts> attempts_;
  std::map<std::string, StoredUplink> stored_uplinks_;
  double previous_tick_seconds_ = 0;
  double quiet_until_seconds_ = 0;

  // The running measurement, unless task_ids_ is empty.
  std::map<std::string, TaskId> task_ids_;
  std::vector<std::string> measured_workers_;
  bool delays_jobs_ = false;
  pb::CalibrateTask::Step step_ = pb::CalibrateTask::link;
  double step_deadline_seconds_ = 0;
  std::map<std::string, double> uplink_shares_;
};

}  // namespace pipesort::coordinator
