#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/leader/job_identity.h"
#include "coordinator/leader/job_scheduler.h"

namespace pipesort::coordinator {

// The unfinished jobs. A JobScheduler decides which of them run.
class JobQueue {
 public:
  static constexpr std::size_t kMaxJobCount = 1000;

  // Takes the jobs out of `entries`, passes the finished ones to the history, and resumes a sort that had started.
  JobQueue(ClusterState& cluster, catalog::CatalogEntries& entries);

  // Commits a new attempt, unless an earlier one answers the request. Returns the JobRecord.key of either.
  std::string submit_job(pb::JobRequest request, const std::string& client_name = "",
                         const std::vector<std::string>& path_prefixes = {});
  // Returns the attempt that a JobReference names for the client, or null. Throws InvalidInputError.
  const pb::JobRecord* find_attempt(const std::string& reference, const std::string& client_name = "") const;
  // Returns the unfinished and the remembered attempts of all jobs with `job_id`.
  JobAttempts list_attempts(const std::string& job_id) const;
  // Throws what submit_job() would throw for the names in `request`.
  void check_names(const pb::JobRequest& request) const;
  // Replaces the patterns among the inputs by the datasets and the outputs of unfinished jobs that match now. The
  // arguments that identify a job keep the patterns.
  pb::JobRequest expand_patterns(pb::JobRequest request) const;

  // Whether a repair without a scrub is unfinished. Otherwise even a full queue accepts one.
  bool has_repair() const;
  // Whether a job that fits only without the reservations of others would wait for them.
  bool has_budget_holder() const {
    return std::ranges::any_of(jobs_, [](const auto& entry) { return entry.second->has_budget(); });
  }
  // Returns null unless the job is unfinished.
  JobRunner* find_job(const std::string& key) const;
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
  void restore_job(pb::JobRecord record, catalog::CatalogEntries& entries);
  std::unique_ptr<JobRunner> create_runner(pb::JobRecord record);
  // Applies the outcome of a job with an output to the later jobs.
  void stage_outcome(const pb::JobRecord& ended);
  NameWriters list_writers() const;
  void check_and_bind_names(pb::JobRecord& record) const;
  // Returns null unless the job is unfinished or in the history.
  const pb::JobRecord* find_record(const std::string& key) const;
  // Returns the attempt that answers `request`. Otherwise returns null, and sets the fields of `next_attempt` that
  // refer to the latest success. Throws RefusedError if no attempt may follow.
  const pb::JobRecord* find_answering_attempt(const JobAttempts& attempts, const pb::JobRequest& request,
                                              pb::JobRecord& next_attempt);
  bool is_success_current(const pb::JobRecord& succeeded, const pb::JobRequest& request, pb::JobRecord& next_attempt);
  void add_job(pb::JobRecord record);
  JobScheduler create_scheduler() const;
  std::vector<JobRunner*> list_by_sequence() const;
  // Ends the waits for writers that have ended, and refuses the jobs that cannot take effect in their order.
  void update_names();
  // The producer of a stream may be waiting for a job that waits for the stream's put.
  void refuse_readers_of_stalled_streams();

  ClusterState& cluster_;
  // By JobRecord.key.
  std::map<std::string, std::unique_ptr<JobRunner>> jobs_;
  std::uint64_t last_sequence_ = 0;
  // The files of their previous attempts are deleted once the workers have registered. Until then, the catalog may be
  // an outdated snapshot, and those attempts may have succeeded.
  std::vector<std::string> restarted_keys_;
  bool needs_scheduling_ = true;
  std::uint64_t scheduled_end_count_ = 0;
};

}  // namespace pipesort::coordinator
