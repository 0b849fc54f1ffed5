#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/leader/job_scheduler.h"
#include "coordinator/leader/result_checker.h"

namespace pipesort::coordinator {

// The unfinished jobs. A JobScheduler decides which of them run.
class JobQueue {
 public:
  static constexpr std::size_t kMaxJobCount = 1000;

  // Takes the jobs out of `entries`, passes the finished ones to the history, and resumes a sort that had started.
  JobQueue(ClusterState& cluster, catalog::CatalogEntries& entries);

  // Commits a new job, unless an earlier one with its ID answers the request. Returns the ID of either. Throws
  // CheckPendingError while is_check_pending().
  std::string submit_job(pb::JobRequest request, const std::string& client_name = "",
                         const std::vector<std::string>& path_prefixes = {});
  bool is_check_pending(const pb::JobRequest& request) const {
    return result_checker_.is_pending(resolve_attempt_id(request));
  }
  bool has_check(const pb::JobRequest& request) const { return result_checker_.has_check(resolve_attempt_id(request)); }
  // Throws what submit_job() would throw for the names in `request`.
  void check_names(const pb::JobRequest& request) const;

  // Whether a repair without a scrub is unfinished. Otherwise even a full queue accepts one.
  bool has_repair() const;
  // Whether a job that fits only without the reservations of others would wait for them.
  bool has_budget_holder() const {
    return std::ranges::any_of(jobs_, [](const auto& entry) { return entry.second->has_budget(); });
  }
  // Returns null unless the job is unfinished.
  JobRunner* find_job(const std::string& job_id) const;
  const std::map<std::string, std::unique_ptr<JobRunner>>& get_jobs() const { return jobs_; }
  // The remaining time of a queued job includes that of the jobs ahead of it.
  pb::JobStatus get_status(const JobRunner& job) const;
  // Of all unfinished jobs, by JobRecord.sequence.
  std::map<std::uint64_t, pb::JobStatus> list_statuses() const;

  void handle_tick();
  // Call it after the removal of a dataset, which may refuse unfinished jobs.
  void request_scheduling() { needs_scheduling_ = true; }
  // Destroys the finished jobs, and starts those whose turn it is. Returns whether a job was started or destroyed.
  // Takes constant time unless something has changed.
  bool schedule_jobs();

 private:
  // A client may name one attempt, by the ID that it was told. Returns `request` with the job_id of all attempts.
  pb::JobRequest resolve_attempt_id(pb::JobRequest request) const;
  void restore_job(pb::JobRecord record, catalog::CatalogEntries& entries);
  std::unique_ptr<JobRunner> create_runner(pb::JobRecord record);
  // Applies the outcome of a job with an output to the later jobs.
  void stage_outcome(const pb::JobRecord& ended);
  NameWriters list_writers() const;
  void check_and_bind_names(pb::JobRecord& record) const;
  // Returns null unless the job is unfinished or in the history.
  const pb::JobRecord* find_record(const std::string& job_id) const;
  // Returns the jobs that `request` repeats, in order of submission.
  std::vector<const pb::JobRecord*> list_attempts(const pb::JobRequest& request, const std::string& client_name) const;
  // Returns false if `request` must run as a new attempt. Throws RefusedError if it must not, but the job is outdated.
  bool is_result_current(const pb::JobRecord& succeeded, pb::JobRequest request);
  // Skips the IDs of other jobs. `last_attempt` may be null.
  std::string choose_attempt_id(const std::string& requested_job_id, const pb::JobRecord* last_attempt) const;
  void add_job(pb::JobRecord record);
  JobScheduler create_scheduler() const;
  std::vector<JobRunner*> list_by_sequence() const;
  // Ends the waits for writers that have ended, and refuses the jobs that cannot take effect in their order.
  void update_names();
  // The producer of a stream may be waiting for a job that waits for the stream's put.
  void refuse_readers_of_stalled_streams();

  ClusterState& cluster_;
  ResultChecker result_checker_{cluster_};
  std::map<std::string, std::unique_ptr<JobRunner>> jobs_;
  std::uint64_t last_sequence_ = 0;
  // The files of their previous attempts are deleted once the workers have registered. Until then, the catalog may be
  // an outdated snapshot, and those attempts may have succeeded.
  std::vector<std::string> restarted_job_ids_;
  bool needs_scheduling_ = true;
  std::uint64_t scheduled_end_count_ = 0;
};

}  // namespace pipesort::coordinator
