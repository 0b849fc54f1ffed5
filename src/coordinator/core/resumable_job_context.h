#pragma once

#include "coordinator/core/job.h"
#include "coordinator/core/task_dispatcher.h"

namespace pipesort::coordinator {

// The further services that a job needs to continue its tasks under a new leader. Only sort does.
class ResumableJobContext : public virtual JobContext {
 public:
  virtual const Membership& get_membership() const = 0;
  // Since the job's submission.
  virtual double get_elapsed_seconds() const = 0;
  virtual const pb::JobRequest& get_request() const = 0;
  // Sets WorkerInfo::slowness, which outlasts the job.
  virtual void mark_worker_slow(const std::string& worker, const pb::Slowness& slowness) = 0;

  virtual const pb::MemoryBudget& get_budget() const = 0;
  // For a job without tasks. Returns whether it has a memory budget, and otherwise queues it for one. A preempted job
  // loses its budget here.
  virtual bool try_acquire_budget() = 0;
  // For a job without tasks. Releases its memory budget and its position in the queue for one. It keeps its reserved
  // space.
  virtual void release_budget() = 0;
  // For a job without tasks other than holders. Lets a repair of its input use the memory beside the buckets, if that
  // repair is urgent and has no other. The job must then start no task while is_lending_budget() holds.
  virtual bool try_lend_budget() = 0;
  virtual bool is_lending_budget() const = 0;
  // For a job without tasks. Declares that it needs no placement before that of get_input(), so that the files which a
  // repair has replaced can be deleted.
  virtual void acknowledge_input_placement() = 0;

  // Starts a task, or takes over one that an earlier leader has started.
  virtual void add_task(TaskDefinition definition) = 0;
  virtual void send_update(TaskId task_id) = 0;

  // Raises JobStatus.progress to the share of the job's time that has passed. `elapsed_seconds`, since the last call,
  // do not count while no task advances. `remaining_seconds` is positive.
  virtual void advance_progress(double elapsed_seconds, double remaining_seconds) = 0;

  // Commits `progress` together with the job's events. After a failover, a job with committed progress is started at
  // once, before any worker has registered.
  virtual void commit_progress(const pb::SortProgress& progress) = 0;
};

}  // namespace pipesort::coordinator
