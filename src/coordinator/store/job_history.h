#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/store/term_state.h"

namespace pipesort::coordinator {

bool is_terminal_state(pb::JobStatus::State state);

// Sets lateness_seconds and deadline_at_risk from the elapsed and the remaining time. An unfinished job that has set
// deadline_at_risk keeps it, if it has a deadline.
void fill_deadline_status(pb::JobStatus& status);

// The most recently finished jobs. Their details (nodes, utilization, events, slowdowns, breakdown and paths) can be
// large, and are kept for fewer of them.
class JobHistory {
 public:
  explicit JobHistory(TermState& term) : term_(term) {}

  // Adds a record from the catalog, in the order of finishing. `detail` is the value of its `job_detail/` key, or
  // empty.
  void restore_job(pb::JobRecord record, std::string detail);
  // Stages `record`, and the deletion of what exceeds the limits.
  void stage_job(pb::JobRecord record);

  // The record lacks the details. Returns null for an unknown job.
  const pb::JobRecord* find_record(const std::string& key) const;
  // Throws NotFoundError.
  pb::JobStatus get_status(const std::string& key) const;
  // Returns the attempts of all jobs with `job_id`, in no particular order.
  std::vector<const pb::JobRecord*> list_attempts(const std::string& job_id) const;
  // Returns each JobRecord.key, in the order in which the attempts finished.
  const std::deque<std::string>& get_job_ids() const { return job_ids_; }
  // The number of calls of stage_job().
  std::uint64_t get_staged_count() const { return staged_count_; }

 private:
  struct Entry {
    pb::JobRecord record;
    std::string detail;
  };

  void stage_detail_deletion(const std::string& key);

  TermState& term_;
  std::map<std::string, Entry> entries_;
  std::deque<std::string> job_ids_;
  std::set<std::pair<std::string, std::string>> keys_by_job_id_;
  std::uint64_t staged_count_ = 0;
  std::uint64_t last_end_sequence_ = 0;
  std::size_t detail_bytes_ = 0;
};

}  // namespace pipesort::coordinator
