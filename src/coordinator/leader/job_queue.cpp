#include "coordinator/leader/job_queue.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "coordinator/leader/outdated_result.h"
#include "coordinator/tasks/needed_workers.h"
#include "util/name.h"
#include "util/name_pattern.h"
#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

// Jobs that release 0.4.1 or an earlier one has finished have no end_sequence.
std::pair<std::uint64_t, double> get_end_order(const pb::JobRecord& record) {
  return {record.end_sequence(),
          static_cast<double>(record.status().submitted_unix_ms()) / 1000 + record.status().elapsed_seconds()};
}

bool has_running_job(const std::map<std::string, std::unique_ptr<JobRunner>>& jobs) {
  return std::ranges::any_of(jobs, [](const auto& entry) { return entry.second->is_running(); });
}

}  // namespace

JobQueue::JobQueue(ClusterState& cluster, catalog::CatalogEntries& entries) : cluster_(cluster) {
  std::vector<pb::JobRecord> records = take_catalog_entries<pb::JobRecord>(entries, kJobPrefix);
  // The history is complete before the first unfinished job is restored.
  std::ranges::sort(records, {}, [](const pb::JobRecord& record) {
    const bool is_finished = is_terminal_state(record.status().state());
    return std::pair(!is_finished, is_finished ? get_end_order(record) : std::pair(record.sequence(), 0.0));
  });
  std::map<std::string, const JobRunner*> last_writers;
  for (pb::JobRecord& record : records) {
    last_sequence_ = std::max(last_sequence_, record.sequence());
    migrate_job_record(cluster_.history, record);
    const std::string key = record.key();
    const JobRunner*& last_writer = last_writers[get_request_names(record.status().request()).output];
    if (record.inherits_output_binding() && last_writer != nullptr)
      copy_output_binding(last_writer->get_record(), record);
    restore_job(std::move(record), entries);
    last_writer = find_job(key);
  }
  for (const auto& [key, job] : jobs_) {
    if (std::optional<pb::SortProgress> progress = StoredSortProgress::parse(entries, key))
      job->resume(*std::move(progress));
  }
}

void JobQueue::restore_job(pb::JobRecord record, catalog::CatalogEntries& entries) {
  const std::string key = record.key();
  if (is_terminal_state(record.status().state())) {
    cluster_.history.restore_job(std::move(record), std::move(entries[make_catalog_key(kJobDetailPrefix, key)]));
    return;
  }
  if (!record.has_current_bindings()) {
    migrate_bindings(cluster_.datasets, cluster_.history, record);
    // The generations in the stored record are no longer pinned.
    cluster_.term.catalog.put(make_catalog_key(kJobPrefix, key), record);
  }
  JobRunner& job = *(jobs_[key] = create_runner(std::move(record)));
  job.add_event("coordinator_failover", "a new leader has taken over the job");
  if (job.get_output_dataset_id() != 0 && job.get_descriptor().recovery == JobRecovery::kRestart) {
    restarted_keys_.push_back(key);
  }
}

std::unique_ptr<JobRunner> JobQueue::create_runner(pb::JobRecord record) {
  return std::make_unique<JobRunner>(cluster_, std::move(record), needs_scheduling_,
                                     std::bind_front(&JobQueue::stage_outcome, this));
}

void JobQueue::stage_outcome(const pb::JobRecord& ended) {
  std::map<std::string, const pb::JobRecord*> last_writers;
  for (JobRunner* job : list_by_sequence()) {
    const pb::JobRecord* previous_writer = std::exchange(last_writers[job->get_output_name()], &job->get_record());
    if (job->get_record().sequence() > ended.sequence()) job->stage_earlier_outcome(ended, previous_writer);
  }
}

NameWriters JobQueue::list_writers() const {
  NameWriters writers;
  for (const JobRunner* job : list_by_sequence()) writers.add_job(job->get_record());
  return writers;
}

pb::JobRequest JobQueue::expand_patterns(pb::JobRequest request) const {
  if (!has_input_pattern(request)) return request;
  return expand_input_patterns(std::move(request), list_writers().list_names(cluster_.datasets));
}

void JobQueue::check_names(const pb::JobRequest& request) const {
  pb::JobRecord record;
  *record.mutable_status()->mutable_request() = request;
  check_and_bind_names(record);
}

void JobQueue::check_and_bind_names(pb::JobRecord& record) const {
  const JobDescriptor descriptor = describe_job(record.status().request());
  const RequestNames& names = descriptor.names;
  for (const std::string& input : names.inputs) validate_name("dataset name", input);
  if (names.has_output) validate_name("dataset name", names.output);
  const NameWriters writers = list_writers();
  bind_names(cluster_.datasets, descriptor.is_upload() ? NameWriters() : writers, record);
  check_output_generation(cluster_.datasets, record);
  if (!names.has_output || names.replaces_output) return;
  if (const pb::JobRecord* writer = writers.find_awaited_job(names.output, names)) {
    throw RefusedError("dataset {} is the output of the unfinished job {}", names.output, writer->status().job_id());
  }
}

const pb::JobRecord* JobQueue::find_record(const std::string& key) const {
  const JobRunner* job = find_job(key);
  return job != nullptr ? &job->get_record() : cluster_.history.find_record(key);
}

JobAttempts JobQueue::list_attempts(const std::string& job_id) const {
  JobAttempts attempts = cluster_.history.list_attempts(job_id);
  for (const auto& [key, job] : jobs_) {
    if (!job->is_finished() && job->get_requested_job_id() == job_id) attempts.push_back(&job->get_record());
  }
  std::ranges::sort(attempts, {}, &pb::JobRecord::sequence);
  return attempts;
}

const pb::JobRecord* JobQueue::find_attempt(const std::string& reference, const std::string& client_name) const {
  const JobReference parsed = parse_job_reference(reference);
  const pb::JobRecord* attempt = select_attempt(list_attempts(parsed.job_id), parsed, client_name);
  // The key of an attempt of release 0.5.0 is the ID that its client was told, such as ID.2.
  return attempt != nullptr ? attempt : find_record(reference);
}

bool JobQueue::is_success_current(const pb::JobRecord& succeeded, const pb::JobRequest& request,
                                  pb::JobRecord& next_attempt) {
  if (!request.retry_failed() || succeeded.status().kind() != get_job_kind(request))
    check_arguments(succeeded, request);
  next_attempt.set_succeeded_attempt_id(succeeded.key());
  next_attempt.set_succeeded_dataset_id(succeeded.output_dataset_id());
  const NameWriters writers = list_writers();
  std::optional<std::string> reason = find_outdated_reason(cluster_, succeeded, request);
  if (!reason && has_input_pattern(request) && is_same_command(succeeded, request)) {
    const std::string name =
        find_added_input(request, succeeded.status().request(), writers.list_names(cluster_.datasets));
    if (!name.empty()) reason = fmt::format("dataset {} now matches its input", name);
  }
  if (reason) {
    require_repeatable_job(succeeded.status().request(), request, *reason);
    cluster_.term.record_event(succeeded.key(), "job_outdated", *reason);
    return false;
  }
  check_arguments_except_counts(succeeded, request);
  next_attempt.set_may_keep_result(is_same_command(succeeded, request));
  // Only an attempt can inspect files, or wait to see whether an unfinished job replaces an input.
  const RequestNames names = get_request_names(succeeded.status().request());
  const auto is_pending = [&](const std::string& name) { return writers.find_required_job(name, names) != nullptr; };
  // A result outlives the loss of its input.
  const auto is_lost = [&](const std::string& name) {
    return !cluster_.datasets.has_name(name) || is_unavailable(cluster_, name);
  };
  if (std::ranges::any_of(names.inputs, is_pending)) return false;
  if (!describe_job(request).checks_own_files) return true;
  next_attempt.set_checks_result_only(std::ranges::any_of(names.inputs, is_lost));
  return false;
}

const pb::JobRecord* JobQueue::find_answering_attempt(const JobAttempts& attempts, const pb::JobRequest& request,
                                                      pb::JobRecord& next_attempt) {
  const pb::JobRecord* succeeded = nullptr;
  for (const pb::JobRecord* attempt : attempts) {
    const pb::JobStatus& status = attempt->status();
    const bool is_resent = request.submission_id() != 0 && status.request().submission_id() == request.submission_id();
    if (is_resent || !is_terminal_state(status.state())) {
      check_arguments(*attempt, request);
      return attempt;
    }
    // Only an attempt that has had its inputs knows their generations.
    if (status.state() == pb::JobStatus::succeeded && (succeeded == nullptr || !attempt->checks_result_only()))
      succeeded = attempt;
  }
  if (succeeded != nullptr) return is_success_current(*succeeded, request, next_attempt) ? succeeded : nullptr;
  if (attempts.empty() || request.retry_failed()) return nullptr;
  check_arguments(*attempts.back(), request);
  return attempts.back();
}

std::string JobQueue::submit_job(pb::JobRequest request, const std::string& client_name,
                                 const std::vector<std::string>& path_prefixes) {
  const std::string kind = get_job_kind(request);
  if (request.job_id().empty()) request.set_job_id(kind + "-" + format_id(cluster_.term.environment.generate_id()));
  // A client of release 0.5.0 may repeat its command under the ID of an attempt, such as ID.2.
  if (const pb::JobRecord* named = find_record(request.job_id()); named != nullptr && is_same_command(*named, request))
    request.set_job_id(named->status().job_id());
  validate_name("job_id", request.job_id());
  if (!std::isfinite(request.deadline_seconds()) || request.deadline_seconds() < 0) {
    throw InvalidInputError("deadline_seconds={} is negative or not finite", request.deadline_seconds());
  }
  const JobAttempts attempts = select_repeated_job(list_attempts(request.job_id()), request, client_name);
  pb::JobRecord record;
  if (const pb::JobRecord* answer = find_answering_attempt(attempts, request, record)) return answer->key();

  record.set_argument_fingerprint(compute_argument_fingerprint(request));
  // The output must remember the IDs, such as ID.2, under which the job has been known.
  std::set<std::uint32_t> attempt_numbers;
  for (const pb::JobRecord* attempt : attempts)
    attempt_numbers.insert(attempt->earlier_attempt_numbers().begin(), attempt->earlier_attempt_numbers().end());
  record.mutable_earlier_attempt_numbers()->Assign(attempt_numbers.begin(), attempt_numbers.end());
  record.mutable_path_prefixes()->Assign(path_prefixes.begin(), path_prefixes.end());
  pb::JobStatus& status = *record.mutable_status();
  status.set_job_id(request.job_id());
  status.set_owner(attempts.empty() ? client_name : attempts.back()->status().owner());
  status.set_attempt(attempts.empty() ? 1 : attempts.back()->status().attempt() + 1);
  status.set_kind(kind);
  status.set_submitted_by(client_name);
  *status.mutable_request() = expand_patterns(std::move(request));
  // Logs have the key, which is simply the job ID for most jobs.
  const bool has_plain_key = status.attempt() == 1 && find_record(status.job_id()) == nullptr;
  std::string key = has_plain_key ? status.job_id() : format_job_reference(status);
  record.set_key(key);
  add_job(std::move(record));
  return key;
}

bool JobQueue::has_repair() const {
  return std::ranges::any_of(jobs_,
                             [](const auto& entry) { return entry.second->get_descriptor().restores_protection; });
}

void JobQueue::add_job(pb::JobRecord record) {
  TermState& term = cluster_.term;
  check_and_bind_names(record);
  const JobDescriptor descriptor = describe_job(record.status().request());
  if (jobs_.size() >= kMaxJobCount && (!descriptor.restores_protection || has_repair())) {
    throw RefusedError("the queue holds max_unfinished_job_count={} jobs", kMaxJobCount);
  }
  record.set_sequence(++last_sequence_);
  if (descriptor.names.has_output) record.set_output_dataset_id(term.environment.generate_id());
  record.mutable_status()->set_phase("queued");
  record.mutable_status()->set_submitted_unix_ms(term.environment.get_unix_ms());

  std::unique_ptr<JobRunner> job = create_runner(std::move(record));
  job->validate_request(list_writers());
  job->stage_record();
  term.catalog.commit();
  const std::string key = job->get_job_id();
  term.record_event(key, "job_submitted", job->get_record().status().kind());
  jobs_[key] = std::move(job);
  needs_scheduling_ = true;
}

JobRunner* JobQueue::find_job(const std::string& key) const {
  const auto entry = jobs_.find(key);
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
  for (const auto& [key, job] : jobs_) job->handle_tick();
  refuse_readers_of_stalled_streams();
  cluster_.network.handle_tick(/*has_job=*/!jobs_.empty());
  needs_scheduling_ = true;
}

std::vector<JobRunner*> JobQueue::list_by_sequence() const {
  std::vector<JobRunner*> jobs;
  for (const auto& [key, job] : jobs_) {
    if (!job->is_finished()) jobs.push_back(job.get());
  }
  std::ranges::sort(jobs, {}, [](const JobRunner* job) { return job->get_record().sequence(); });
  return jobs;
}

void JobQueue::update_names() {
  NameWriters writers;
  for (JobRunner* job : list_by_sequence()) {
    job->update_names(writers);
    if (!job->is_finished()) writers.add_job(job->get_record());
  }
}

void JobQueue::refuse_readers_of_stalled_streams() {
  std::map<std::string, const JobRunner*> last_writers;
  for (JobRunner* job : list_by_sequence()) {
    const std::string& output = job->get_output_name();
    for (const std::string& name : job->get_record().pending_names()) {
      const JobRunner* writer = last_writers[name];
      if (name == output || writer == nullptr || !writer->has_stalled_stream()) continue;
      job->abort(RefusedError(
          "input {} lacks the result of the earlier job {}, whose stream has stalled for no_progress_timeout={} s; if "
          "that stream depends on this job, start the put after this job",
          name, writer->get_requested_job_id(), cluster_.term.options.no_progress_timeout_seconds));
    }
    if (!job->is_finished()) last_writers[output] = job;
  }
}

JobScheduler JobQueue::create_scheduler() const {
  return {list_by_sequence(), find_common_reserve_bytes(cluster_.membership.get_workers())};
}

bool JobQueue::schedule_jobs() {
  const bool has_job_ended =
      std::exchange(scheduled_end_count_, cluster_.history.get_staged_count()) != cluster_.history.get_staged_count();
  if (!needs_scheduling_ && !has_job_ended) return false;
  update_names();
  bool has_changed = std::erase_if(jobs_, [](const auto& entry) { return entry.second->is_finished(); }) > 0;
  needs_scheduling_ = false;
  for (auto& [key, job] : jobs_) {
    if (!job->needs_requeue()) continue;
    job->requeue();
    job = create_runner(job->get_record());
  }
  if (cluster_.membership.is_awaiting_workers()) return has_changed;

  for (const std::string& key : std::exchange(restarted_keys_, {})) {
    if (JobRunner* job = find_job(key)) job->stage_new_output_dataset();
  }
  // A job that was waiting for the space of a retired dataset gets it first.
  cluster_.datasets.stage_unpinned_deletions();
  cluster_.term.catalog.commit();
  const bool has_queued_job = !std::ranges::all_of(jobs_, [](const auto& entry) { return entry.second->is_running(); });
  if (has_queued_job && !cluster_.network.try_admit_job(has_running_job(jobs_))) return has_changed;
  return create_scheduler().schedule_jobs() || has_changed;
}

}  // namespace pipesort::coordinator
