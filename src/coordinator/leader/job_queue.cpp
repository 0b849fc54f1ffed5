#include "coordinator/leader/job_queue.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "coordinator/leader/name_order.h"
#include "coordinator/tasks/needed_workers.h"
#include "util/attempt_id.h"
#include "util/fingerprint.h"
#include "util/name.h"
#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

// Leaves out the fields that do not affect the result, which a repeated request may change.
std::uint64_t compute_argument_fingerprint(pb::JobRequest request) {
  request.clear_job_id();
  request.clear_priority();
  request.clear_deadline_seconds();
  request.clear_retry_failed();
  request.clear_submission_id();
  if (request.has_put()) request.mutable_put()->clear_source_fingerprint();
  return compute_fingerprint(request.SerializeAsString());
}

void check_arguments(const pb::JobRecord& earlier, const pb::JobRequest& request) {
  if (earlier.argument_fingerprint() == compute_argument_fingerprint(request)) return;
  throw RefusedError("job_id={} belongs to a {} job with other arguments", earlier.status().job_id(),
                     earlier.status().kind());
}

std::string get_base_job_id(const pb::JobRequest& request) { return request.retry_failed() ? request.job_id() : ""; }

bool has_running_job(const std::map<std::string, std::unique_ptr<JobRunner>>& jobs) {
  return std::ranges::any_of(jobs, [](const auto& entry) { return entry.second->is_running(); });
}

}  // namespace

JobQueue::JobQueue(ClusterState& cluster, catalog::CatalogEntries& entries) : cluster_(cluster) {
  std::vector<pb::JobRecord> records = take_catalog_entries<pb::JobRecord>(entries, kJobPrefix);
  std::ranges::sort(records, {}, &pb::JobRecord::sequence);
  for (pb::JobRecord& record : records) {
    last_sequence_ = record.sequence();
    restore_job(std::move(record), entries);
  }
  for (const auto& [job_id, job] : jobs_) {
    const auto entry = entries.find(make_catalog_key(kSortPrefix, job_id));
    if (entry != entries.end()) job->resume(parse_catalog_entry<pb::SortProgress>(*entry));
  }
}

void JobQueue::restore_job(pb::JobRecord record, catalog::CatalogEntries& entries) {
  const std::string job_id = record.status().job_id();
  if (record.argument_fingerprint() == 0) {
    record.set_argument_fingerprint(compute_argument_fingerprint(record.status().request()));
  }
  if (is_terminal_state(record.status().state())) {
    cluster_.history.restore_job(std::move(record), std::move(entries[make_catalog_key(kJobDetailPrefix, job_id)]));
    return;
  }
  JobRunner& job = *(jobs_[job_id] = std::make_unique<JobRunner>(cluster_, std::move(record), needs_scheduling_));
  job.add_event("coordinator_failover", "a new leader has taken over the job");
  const pb::JobRequest& request = job.get_request();
  if (job.get_output_dataset_id() != 0 && !request.has_put() && !request.has_sort()) {
    job.stage_new_output_dataset();
  }
}

void JobQueue::check_names(const pb::JobRequest& request) const {
  const RequestNames names = get_request_names(request);
  for (const std::string& input : names.inputs) validate_name("dataset name", input);
  if (names.has_output) validate_name("dataset name", names.output);
  for (const std::string& input : names.inputs) cluster_.datasets.get_by_name(input);
  check_output_name(cluster_.datasets, names, get_base_job_id(request));
  if (!names.has_output || names.replaces_output) return;
  for (const auto& [job_id, job] : jobs_) {
    // The client of a put may have died. It must not keep its own retry from taking the name.
    if (!job->get_request().has_put() && get_request_names(job->get_request()).output == names.output) {
      throw RefusedError("dataset {} is the output of the unfinished job {}", names.output, job_id);
    }
  }
}

std::map<std::uint32_t, const pb::JobRecord*> JobQueue::list_attempts(const pb::JobRequest& request) const {
  std::map<std::uint32_t, const pb::JobRecord*> attempts;
  const auto add_attempt = [&](const std::string& job_id) {
    const std::optional<std::uint32_t> number = parse_attempt_number(job_id, request.job_id());
    if (!number || (*number > 1 && !request.retry_failed())) return;
    const JobRunner* job = find_job(job_id);
    const pb::JobRecord* record = job != nullptr ? &job->get_record() : cluster_.history.find_record(job_id);
    if (record != nullptr) attempts[*number] = record;
  };
  for (const std::string& job_id : cluster_.history.get_job_ids()) add_attempt(job_id);
  for (const auto& entry : jobs_) add_attempt(entry.first);
  return attempts;
}

const pb::JobRecord* JobQueue::choose_attempt(const std::map<std::uint32_t, const pb::JobRecord*>& attempts,
                                              const pb::JobRequest& request) {
  const pb::JobRecord* succeeded = nullptr;
  for (const auto& [number, record] : attempts) {
    const pb::JobStatus& status = record->status();
    const bool is_resent = request.submission_id() != 0 && status.request().submission_id() == request.submission_id();
    if (is_resent || !is_terminal_state(status.state())) return record;
    if (status.state() == pb::JobStatus::succeeded) {
      succeeded = record;
    } else if (!request.retry_failed()) {
      return record;
    } else if (status.request().has_export_()) {
      // An export that fails removes the files of the earlier one, on some workers only later.
      succeeded = nullptr;
    }
  }
  if (succeeded == nullptr) return nullptr;
  if (!request.retry_failed() || succeeded->status().kind() != get_job_kind(request))
    check_arguments(*succeeded, request);
  const std::optional<std::string> reason = result_checker_.find_outdated_reason(*succeeded, request);
  if (!reason) return succeeded;
  const std::string message =
      fmt::format("job {} has succeeded, but is outdated: {}", succeeded->status().job_id(), *reason);
  if (!request.retry_failed()) throw RefusedError("{}; --retry-failed runs it again", message);
  cluster_.term.record_event(succeeded->status().job_id(), "job_outdated", message);
  return nullptr;
}

std::string JobQueue::submit_job(pb::JobRequest request, const std::string& client_name) {
  const std::string kind = get_job_kind(request);
  if (request.job_id().empty()) request.set_job_id(kind + "-" + format_id(cluster_.term.environment.generate_id()));
  validate_name("job_id", request.job_id());
  if (!std::isfinite(request.deadline_seconds()) || request.deadline_seconds() < 0) {
    throw InvalidInputError("deadline_seconds={} is negative or not finite", request.deadline_seconds());
  }
  const std::map<std::uint32_t, const pb::JobRecord*> attempts = list_attempts(request);
  if (const pb::JobRecord* earlier = choose_attempt(attempts, request)) {
    check_arguments(*earlier, request);
    return earlier->status().job_id();
  }
  const std::uint32_t last_number = attempts.empty() ? 0 : attempts.rbegin()->first;
  if (last_number == UINT32_MAX) throw RefusedError("job_id={} has no attempt number left", request.job_id());
  std::string job_id = make_attempt_id(request.job_id(), last_number + 1);
  validate_name("job_id", job_id);
  add_job(std::move(request), job_id, client_name);
  return job_id;
}

void JobQueue::add_job(pb::JobRequest request, const std::string& job_id, const std::string& client_name) {
  TermState& term = cluster_.term;
  const std::string kind = get_job_kind(request);
  check_names(request);
  if (is_full()) {
    throw RefusedError("the queue holds max_unfinished_job_count={} jobs", kMaxJobCount);
  }

  pb::JobRecord record;
  record.set_sequence(++last_sequence_);
  record.set_base_job_id(get_base_job_id(request));
  record.set_argument_fingerprint(compute_argument_fingerprint(request));
  request.set_job_id(job_id);
  if (get_request_names(request).has_output) record.set_output_dataset_id(term.environment.generate_id());
  pb::JobStatus& status = *record.mutable_status();
  status.set_job_id(job_id);
  status.set_kind(kind);
  status.set_submitted_by(client_name);
  status.set_phase("queued");
  status.set_submitted_unix_ms(term.environment.get_unix_ms());
  *status.mutable_request() = std::move(request);
  bind_names(cluster_.datasets, update_names(), record);

  auto job = std::make_unique<JobRunner>(cluster_, std::move(record), needs_scheduling_);
  job->validate_request();
  job->stage_record();
  term.catalog.commit();
  term.record_event(job_id, "job_submitted", kind);
  jobs_[job_id] = std::move(job);
  needs_scheduling_ = true;
}

JobRunner* JobQueue::find_job(const std::string& job_id) const {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() || entry->second->is_finished() ? nullptr : entry->second.get();
}

pb::JobStatus JobQueue::get_status(const JobRunner& job) const {
  return job.get_status(job.is_waiting_for_budget() ? create_scheduler().estimate_waits().at(&job) : QueueWait());
}

std::map<std::uint64_t, pb::JobStatus> JobQueue::list_statuses() const {
  std::map<std::uint64_t, pb::JobStatus> statuses;
  std::map<const JobRunner*, QueueWait> waits = create_scheduler().estimate_waits();
  for (const JobRunner* job : list_by_sequence()) statuses[job->get_record().sequence()] = job->get_status(waits[job]);
  return statuses;
}

void JobQueue::handle_tick() {
  for (const auto& [job_id, job] : jobs_) job->handle_tick();
  result_checker_.handle_tick();
  cluster_.network.handle_tick(/*has_job=*/!jobs_.empty());
  needs_scheduling_ = true;
}

std::vector<JobRunner*> JobQueue::list_by_sequence() const {
  std::vector<JobRunner*> jobs;
  for (const auto& [job_id, job] : jobs_) {
    if (!job->is_finished()) jobs.push_back(job.get());
  }
  std::ranges::sort(jobs, {}, [](const JobRunner* job) { return job->get_record().sequence(); });
  return jobs;
}

std::set<std::string> JobQueue::update_names() {
  std::set<std::string> written_names;
  for (JobRunner* job : list_by_sequence()) {
    job->update_names(written_names);
    if (!job->get_request().has_put()) written_names.insert(get_request_names(job->get_request()).output);
  }
  return written_names;
}

JobScheduler JobQueue::create_scheduler() const {
  return {list_by_sequence(), find_common_reserve_bytes(cluster_.membership.get_workers())};
}

bool JobQueue::schedule_jobs() {
  const bool has_job_ended =
      std::exchange(scheduled_end_count_, cluster_.history.get_staged_count()) != cluster_.history.get_staged_count();
  if (!needs_scheduling_ && !has_job_ended) return false;
  bool has_changed = std::erase_if(jobs_, [](const auto& entry) { return entry.second->is_finished(); }) > 0;
  needs_scheduling_ = false;
  update_names();
  for (auto& [job_id, job] : jobs_) {
    if (!job->needs_requeue()) continue;
    job->requeue();
    job = std::make_unique<JobRunner>(cluster_, job->get_record(), needs_scheduling_);
  }
  if (cluster_.membership.is_awaiting_workers()) return has_changed;

  // A job that was waiting for the space of a retired dataset gets it first.
  cluster_.datasets.stage_unpinned_deletions();
  cluster_.term.catalog.commit();
  const bool has_queued_job = !std::ranges::all_of(jobs_, [](const auto& entry) { return entry.second->is_running(); });
  if (has_queued_job && !cluster_.network.try_admit_job(has_running_job(jobs_))) return has_changed;
  return create_scheduler().schedule_jobs() || has_changed;
}

}  // namespace pipesort::coordinator
