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
  std::string submit_job(pb::JobRequest request, const std::string& client_name = "");
  bool is_check_pending(const pb::JobRequest& request) const { return result_checker_.is_pending(request); }
  // Throws what submit_job() would throw for the names in `request`.
  void check_names(const pb::JobRequest& request) const;

  bool is_full() const { return jobs_.size() >= kMaxJobCount; }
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
  // Destroys the finished jobs, and starts those whose turn it is. Returns whether a job was started or destroyed.
  // Takes constant time unless something has changed.
  bool schedule_jobs();

 private:
  void restore_job(pb::JobRecord record, catalog::CatalogEntries& entries);
  // Returns the jobs that `request` repeats, by attempt number.
  std::map<std::uint32_t, const pb::JobRecord*> list_attempts(const pb::JobRequest& request) const;
  // Returns null if `request` must run as a new attempt.
  const pb::JobRecord* choose_attempt(const std::map<std::uint32_t, const pb::JobRecord*>& attempts,
                                      const pb::JobRequest& request);
  void add_job(pb::JobRequest request, const std::string& job_id, const std::string& client_name);
  JobScheduler create_scheduler() const;
  std::vector<JobRunner*> list_by_sequence() const;
  // Binds the pending names whose writers have ended. Returns the names that unfinished jobs other than puts write.
  std::set<std::string> update_names();

  ClusterState& cluster_;
  ResultChecker result_checker_{cluster_};
  std::map<std::string, std::unique_ptr<JobRunner>> jobs_;
  std::uint64_t last_sequence_ = 0;
  bool needs_scheduling_ = true;
  std::uint64_t scheduled_end_count_ = 0;
};

}  // namespace pipesort::coordinator
