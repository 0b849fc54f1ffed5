#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/core/export_holders.h"
#include "coordinator/core/task_dispatcher.h"

namespace pipesort::coordinator {

// Returns the ID that stands for the copies of an export in ExportLedger::list_changing_export_ids().
inline std::uint64_t get_id_of_copies(std::uint64_t export_id) { return ~export_id; }

using WorkersByExportId = std::map<std::uint64_t, std::set<std::string>>;
// The ctime of a _SUCCESS by worker, in Unix milliseconds of the clock of its file system.
using MarkerCtimes = std::map<std::string, std::int64_t>;
using RemovedExportsByWorker = std::map<std::string, std::map<std::uint64_t, std::int64_t>>;

// Returns a task that runs `step` on every export below the roots of a worker.
pb::ExportTask make_export_search(pb::ExportTask::Step step);

// Numbers the attempts of exports, and cleans up after them. A worker may hold files or a marker that must not stay:
// because the job has not succeeded, or because it has succeeded while the worker or one of its roots was unreachable.
// After a replacement, it also holds a backup of the old export. The ledger keeps a task for each such worker until it
// has run, across restarts of both.
class ExportLedger {
 public:
  ExportLedger(TermState& term, const Membership& membership, TaskDispatcher& tasks,
               const catalog::CatalogEntries& entries);

  // Returns the attempts that have not succeeded, and may have written _SUCCESS.
  std::set<std::uint64_t> list_unsuccessful_attempts() const;
  // Returns the exports whose files a pending cleanup may remove or link again. They must not be imported.
  std::set<std::uint64_t> list_changing_export_ids() const;
  // Returns the parts of those exports that are gone, so that only copies of them can exist.
  std::set<std::uint64_t> list_removed_part_ids() const;

  // Returns ExportTask.removed_exports for each worker whose deferred removal of `directory` is pending, so that an
  // export need not wait for it. A worker that has run its removal may have kept a restored export.
  RemovedExportsByWorker list_removed_exports(const std::string& directory) const;

  bool has_begun(const std::string& job_id) { return find_running_job(job_id) != cleanups_.end(); }
  // Requires has_begun(job_id). The task has the inspected exports of all of the job's attempts.
  const pb::ExportTask& get_cleanup_task(const std::string& job_id) {
    return find_running_job(job_id)->second.record.task();
  }
  // Returns the number that an attempt would get now. It is about the Unix time in milliseconds.
  std::uint64_t get_next_attempt() const;
  // Returns the highest number of an attempt that is known to be at least `age_ms` old.
  std::int64_t get_max_attempt_of_age(std::int64_t age_ms) const;
  // Returns the number of the latest attempt, or nothing while the job of any attempt runs.
  std::optional<std::uint64_t> find_settled_attempt() const;

  // Commits an attempt of the job in `task.marker`, and returns a number above those of all earlier attempts.
  // `holders` are the workers on which it has found each export.
  std::uint64_t begin_attempt(pb::ExportTask task, const WorkersByExportId& holders = {},
                              const MarkerCtimes& inspected_ctimes_ms = {});
  // Commits that the job's attempt may move the old export and write _SUCCESS from now on. A catalog that lacks this
  // commit takes that _SUCCESS for confirmed.
  void begin_publication(const std::string& job_id);
  // An export must succeed in the same commit, and an unexport must end in it. `completed_workers` have a marker below
  // each of their roots.
  void stage_success(const std::string& job_id, const std::set<std::string>& completed_workers,
                     const ExportParts& inspected_parts = {});
  // Records the _SUCCESS that each worker has just written. The cleanups of later jobs keep any with a later ctime.
  void set_marker_ctimes(const MarkerCtimes& ctimes_ms);
  // Starts the cleanup after the commit. Ignores a job without an attempt.
  void stage_job_end(const std::string& job_id);

  // These keep what a draining worker held when it was last asked, for a later leader. The next tick stages a change.
  void set_remaining_exports(const std::string& worker, std::set<std::string> directories);
  std::set<std::string> get_remaining_exports(const std::string& worker) const;

  ExportHolders& get_holders() { return holders_; }

  void handle_registration(const std::string& worker);
  void handle_tick();

 private:
  // The cleanup of one export on one worker.
  struct Progress {
    std::optional<TaskId> task_id;
    double start_seconds = 0;
    double delay_seconds = 0;
    std::size_t retry_count = 0;
    // The reference workers that have answered in this try, and the exports that they have.
    std::set<std::string> inspected_workers;
    std::set<std::uint64_t> restored_export_ids;
    // The members of `inspected_workers` that have run their own cleanup, and could not search all of their roots.
    std::set<std::string> failed_workers;
    // The reference workers whose inspection has been slow in this try.
    std::set<std::string> late_workers;
    double inspection_start_seconds = 0;
  };

  struct Cleanup {
    // Without workers.
    pb::ExportCleanup record;
    std::map<std::string, Progress> workers;
    // All candidates for `record.reference_workers`. They are not stored, and are dropped at the job's end.
    WorkersByExportId holders = {};
  };

  std::map<std::uint64_t, Cleanup>::iterator find_running_job(const std::string& job_id);
  void start_task(std::uint64_t attempt, const std::string& worker);
  // Returns the members of `workers` that have run their own cleanup. If there is none, returns the other members of
  // `workers`, and some workers that have run it.
  std::vector<std::string> list_reference_workers(const Cleanup& cleanup,
                                                  const pb::ExportCleanup::Workers& workers) const;
  void handle_reference_report(std::uint64_t attempt, const std::string& worker, const std::string& reference_worker,
                               bool has_pending_cleanup, const pb::TaskReport& report);
  void schedule_retry(Progress& progress) const;
  void start_cleanup(std::uint64_t attempt, const std::string& worker);
  void handle_report(std::uint64_t attempt, const std::string& worker, const pb::TaskReport& report);
  void stage_record();

  TermState& term_;
  const Membership& membership_;
  TaskDispatcher& tasks_;
  ExportHolders holders_;
  std::uint64_t last_attempt_ = 0;
  // By the number of the job's last attempt.
  std::map<std::uint64_t, Cleanup> cleanups_;
  std::map<std::string, std::set<std::string>> remaining_exports_;
  MarkerCtimes marker_ctimes_ms_;
  bool has_changed_ = false;
};

}  // namespace pipesort::coordinator
