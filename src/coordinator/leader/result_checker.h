#pragma once

#include <map>
#include <optional>
#include <string>

#include "coordinator/core/cluster_state.h"
#include "coordinator/leader/name_order.h"
#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {

using CheckPendingError = CodedError<ErrorCode::kUnavailable, struct CheckPendingErrorTag>;

// Decides whether the success of an earlier job still answers a repeated submission: its result must exist, and its
// input must be unchanged. What only the workers know, it asks them anew for each submission. It stores nothing.
class ResultChecker {
 public:
  explicit ResultChecker(ClusterState& cluster) : cluster_(cluster) {}

  // Returns why the result of `job` is outdated, or nothing. Throws CheckPendingError while workers have yet to answer:
  // repeat the call with the same `request` after notify_job_changed(). Throws Error if they cannot answer,
  // and RefusedError if an outdated job must not run again.
  std::optional<std::string> find_outdated_reason(const pb::JobRecord& job, const pb::JobRequest& request,
                                                  const NameWriters& writers);

  bool is_pending(const pb::JobRequest& request) const;
  // Returns whether a check for `request` has started, and no call has taken its result yet.
  bool has_check(const pb::JobRequest& request) const {
    return checks_.contains({request.job_id(), request.submission_id()});
  }

  // Ends the checks whose submitters have left.
  void handle_tick();

 private:
  // Job ID and submission ID.
  using CheckKey = std::pair<std::string, std::uint64_t>;

  struct Check {
    std::string job_id;
    std::set<TaskId> running_task_ids;
    TaskOutcomes outcomes;
    double expiry_seconds = 0;
  };

  std::optional<std::string> check_catalog(const pb::JobRecord& job, const pb::JobRequest& request) const;
  TaskSpecs plan_tasks(const pb::JobRecord& job) const;
  std::optional<std::string> check_outcomes(const pb::JobRecord& job, const pb::JobRequest& request,
                                            TaskOutcomes outcomes) const;
  Check& start_check(const CheckKey& key, const pb::JobRecord& job);
  void handle_report(const CheckKey& key, const std::string& worker, const pb::TaskReport& report);
  void erase_check(const CheckKey& key);

  ClusterState& cluster_;
  std::map<CheckKey, Check> checks_;
};

}  // namespace pipesort::coordinator
