#include "coordinator/store/job_history.h"

#include <algorithm>
#include <utility>

#include "record/query/record_filter.h"
#include "util/numeric.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxDetailBytes = 8 * kMiB;

// Moves what can be large out of `status`.
pb::JobStatus extract_detail(pb::JobStatus& status) {
  pb::JobStatus detail;
  detail.mutable_nodes()->Swap(status.mutable_nodes());
  detail.mutable_utilization()->Swap(status.mutable_utilization());
  detail.mutable_events()->Swap(status.mutable_events());
  detail.mutable_slowdowns()->Swap(status.mutable_slowdowns());
  detail.set_allocated_breakdown(status.release_breakdown());
  if (status.has_skipped()) detail.mutable_skipped()->mutable_paths()->Swap(status.mutable_skipped()->mutable_paths());
  if (status.request().has_put()) {
    detail.mutable_request()->mutable_put()->mutable_source_paths()->Swap(
        status.mutable_request()->mutable_put()->mutable_source_paths());
  }
  // JobRecord.argument_fingerprint stands for them from now on.
  if (status.has_request()) record::remove_literals(*status.mutable_request());
  return detail;
}

}  // namespace

bool is_terminal_state(pb::JobStatus::State state) {
  return state != pb::JobStatus::queued && state != pb::JobStatus::running;
}

void fill_deadline_status(pb::JobStatus& status) {
  const double deadline_seconds = status.request().deadline_seconds();
  if (deadline_seconds == 0) return status.clear_deadline_at_risk();
  status.set_lateness_seconds(std::max(0.0, status.elapsed_seconds() + status.remaining_seconds() - deadline_seconds));
  status.set_deadline_at_risk(status.lateness_seconds() > 0 ||
                              (status.deadline_at_risk() && !is_terminal_state(status.state())));
}

void JobHistory::restore_job(pb::JobRecord record, std::string detail) {
  // Release 0.2.0 stored no lateness.
  fill_deadline_status(*record.mutable_status());
  last_end_sequence_ = record.end_sequence();
  job_ids_.push_back(record.key());
  keys_by_job_id_.emplace(record.status().job_id(), record.key());
  detail_bytes_ += detail.size();
  entries_[job_ids_.back()] = {std::move(record), std::move(detail)};
}

void JobHistory::stage_job(pb::JobRecord record) {
  const std::string key = record.key();
  ++staged_count_;
  record.set_end_sequence(last_end_sequence_ + 1);
  const pb::JobStatus detail = extract_detail(*record.mutable_status());
  term_.catalog.put(make_catalog_key(kJobPrefix, key), record);
  term_.catalog.put(make_catalog_key(kJobDetailPrefix, key), detail);
  restore_job(std::move(record), detail.SerializeAsString());

  while (job_ids_.size() > std::max<std::size_t>(term_.options.max_finished_job_count, 1)) {
    const std::string& oldest_key = job_ids_.front();
    stage_detail_deletion(oldest_key);
    term_.catalog.erase(make_catalog_key(kJobPrefix, oldest_key));
    keys_by_job_id_.erase({entries_.at(oldest_key).record.status().job_id(), oldest_key});
    entries_.erase(oldest_key);
    job_ids_.pop_front();
  }
  for (std::size_t index = 0; index + 1 < job_ids_.size() && detail_bytes_ > kMaxDetailBytes; ++index) {
    if (!entries_.at(job_ids_[index]).detail.empty()) stage_detail_deletion(job_ids_[index]);
  }
}

void JobHistory::stage_detail_deletion(const std::string& key) {
  detail_bytes_ -= std::exchange(entries_.at(key).detail, {}).size();
  term_.catalog.erase(make_catalog_key(kJobDetailPrefix, key));
}

const pb::JobRecord* JobHistory::find_record(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : &entry->second.record;
}

std::vector<const pb::JobRecord*> JobHistory::list_attempts(const std::string& job_id) const {
  std::vector<const pb::JobRecord*> records;
  for (auto entry = keys_by_job_id_.lower_bound({job_id, ""}); entry != keys_by_job_id_.end() && entry->first == job_id;
       ++entry) {
    records.push_back(find_record(entry->second));
  }
  return records;
}

pb::JobStatus JobHistory::get_status(const std::string& key) const {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) throw NotFoundError("job {:?} does not exist", key);
  pb::JobStatus status = entry->second.record.status();
  if (!status.MergeFromString(entry->second.detail)) {
    throw CorruptionError("catalog key={} is not a valid JobStatus", make_catalog_key(kJobDetailPrefix, key));
  }
  return status;
}

}  // namespace pipesort::coordinator
