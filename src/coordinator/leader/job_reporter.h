#pragma once

#include <optional>
#include <string>

#include "coordinator/core/cluster_state.h"
#include "coordinator/health/slowdown_log.h"

namespace pipesort::coordinator {

// How much longer the jobs ahead of a queued job are expected to take.
struct QueueWait {
  double seconds = 0;
  bool is_lower_bound = false;
};

// Returns a new last event of `status`. A full list omits one of the middle, because the first events show the cause,
// and the latest ones the present state.
pb::JobEvent& append_job_event(pb::JobStatus& status);

// Maintains what users see of one job: its phases, events, slowdowns, progress and remaining time.
class JobReporter {
 public:
  // `record` must outlive this object.
  JobReporter(ClusterState& cluster, pb::JobRecord& record)
      : cluster_(cluster), key_(record.key()), status_(*record.mutable_status()) {}

  // Since the submission, by the wall clock.
  double get_elapsed_seconds() const;
  // On the job clock, as is the next one.
  double get_start_seconds() const { return start_seconds_; }
  // Since the latest record_progress().
  double get_idle_seconds() const { return cluster_.term.get_seconds() - progress_seconds_; }

  void record_start() { start_seconds_ = progress_seconds_ = cluster_.term.get_seconds(); }
  // See the methods of JobContext and ResumableJobContext with these names.
  void record_progress() { progress_seconds_ = cluster_.term.get_seconds(); }
  void advance_progress(double elapsed_seconds, double remaining_seconds);
  void set_phase(const std::string& phase);
  void add_event(const std::string& kind, const std::string& message);
  bool has_event(const std::string& kind) const { return status_.counters().contains(kind); }

  void confirm_slow_worker(const std::string& worker, const pb::Slowness& slowness);
  // For the job to which the cluster's utilization is attributed. Returns whether it has found a new straggler.
  bool record_slowdowns();

  // Adds the time since the latest change of phase to `status`.
  void add_phase_time(pb::JobStatus& status) const;
  // Sets the remaining time and the lateness of `status`, to which the job has added its own estimate, if any.
  void fill_remaining_time(const QueueWait& wait, pb::JobStatus& status) const;

 private:
  bool is_stalled() const;
  void extrapolate_remaining_time(pb::JobStatus& status) const;

  ClusterState& cluster_;
  const std::string key_;
  pb::JobStatus& status_;
  SlowdownLog slowdown_log_;
  // On the job clock.
  double start_seconds_ = 0;
  double progress_seconds_ = 0;
  double slowdown_check_seconds_ = 0;
  // The time that advance_progress() has counted.
  std::optional<double> active_seconds_;
};

}  // namespace pipesort::coordinator
