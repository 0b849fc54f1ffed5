#include "coordinator/leader/result_checker.h"

#include "coordinator/core/names.h"
#include "coordinator/jobs/copied_sources.h"
#include "coordinator/jobs/import_listing.h"
#include "coordinator/protection/replica_tasks.h"

namespace pipesort::coordinator {
namespace {

using Reason = std::optional<std::string>;

// A submitter that is still there repeats its call within these times.
constexpr double kPendingExpirySeconds = 15;
constexpr double kFinishedExpirySeconds = 1;

std::uint64_t get_source_fingerprint(const pb::DatasetHeader& header, const std::string& worker) {
  const auto entry = header.source_fingerprints().find(worker);
  return entry == header.source_fingerprints().end() ? 0 : entry->second;
}

Reason check_put(const pb::PutRequest& earlier, const pb::DatasetHeader& output, const pb::PutRequest& request) {
  const bool has_other_records =
      request.has_source_fingerprint() && request.source_fingerprint() != get_source_fingerprint(output, "");
  return has_other_records || request.expected_bytes() != earlier.expected_bytes() ? "its input has changed" : Reason();
}

bool has_other_expectation(const pb::ImportRequest& earlier, const pb::ImportRequest& request) {
  return (request.has_expected_file_count() && request.expected_file_count() != earlier.expected_file_count()) ||
         (request.has_expected_record_count() && request.expected_record_count() != earlier.expected_record_count());
}

// A copy stays valid without its files, so a dead worker or a lost disk does not count as a failure of its listing.
Reason check_listing_failures(const TaskOutcomes& outcomes, const WorkerMap& workers) {
  for (const auto& [worker, outcome] : outcomes) {
    const pb::TaskFailure& failure = outcome.report.failure();
    if (outcome.has_succeeded()) continue;
    const std::string message = attribute_error(worker, failure.error().message());
    if (outcome.report.state() != pb::TaskReport::failed || failure.cause() != pb::TaskFailure::permanent) {
      if (!workers.contains(worker) || !workers.at(worker).is_live) continue;
      throw UnavailableError("the input of the earlier import has not been listed: {}", message);
    }
    if (static_cast<ErrorCode>(failure.error().code()) == ErrorCode::kInvalidInput)
      return "its input has changed: " + message;
    throw RefusedError("the input of the earlier import cannot be checked: {}", message);
  }
  return std::nullopt;
}

// Asks the live workers for the files that they can list.
TaskSpecs plan_copied_import_check(pb::ImportRequest request, const WorkerMap& workers) {
  const auto addressed_workers = std::exchange(*request.mutable_workers(), {});
  for (const auto& [name, worker] : workers) {
    const bool is_addressed = addressed_workers.empty() || std::ranges::count(addressed_workers, name) > 0;
    if (is_addressed && worker.is_live) request.add_workers(name);
  }
  if (request.workers().empty()) return {};
  TaskSpecs specs = plan_import_listing(request, workers);
  for (auto& [worker, spec] : specs) spec.mutable_list()->set_skips_unusable_roots(true);
  return specs;
}

Reason check_import(const pb::ImportRequest& request, const pb::DatasetHeader& output, const TaskOutcomes& outcomes) {
  // On a shared file system, any worker that took part can answer for all.
  const bool is_shared = request.mode() == pb::ImportRequest::shared;
  bool has_confirmation = false;
  for (const auto& [worker, outcome] : outcomes) {
    if (is_shared && !output.source_fingerprints().contains(worker)) continue;
    if (outcome.has_succeeded()) {
      if (!has_listing_fingerprint(outcome.report.dataset_result(), get_source_fingerprint(output, worker))) {
        return fmt::format("its input files have changed on worker {}", worker);
      }
      has_confirmation = true;
    } else if (outcome.report.failure().cause() == pb::TaskFailure::permanent) {
      return "its input has changed: " + attribute_error(worker, outcome.report.failure().error().message());
    }
  }
  if (is_shared) return has_confirmation ? Reason() : "no worker that has listed its input files can confirm them";
  require_import_answers(outcomes);
  return std::nullopt;
}

TaskSpecs plan_export_check(const pb::JobStatus& job, const WorkerMap& workers) {
  TaskSpecs specs;
  for (const auto& [name, worker] : workers) {
    if (!worker.is_live) continue;
    pb::ExportTask& task = *specs[name].mutable_export_();
    task.set_step(pb::ExportTask::check);
    task.set_directory(job.request().export_().directory());
    task.mutable_marker()->set_job_id(job.job_id());
  }
  return specs;
}

// Several workers may see the same file.
Reason check_export(const pb::JobStatus& job, const TaskOutcomes& outcomes) {
  std::map<std::string, std::uint64_t> record_counts;
  bool has_marker = false;
  for (const auto& [worker, outcome] : outcomes) {
    const pb::DatasetTaskResult& result = outcome.report.dataset_result();
    if (result.export_record_size() == 0) continue;
    has_marker = true;
    for (const pb::ImportedFile& file : result.export_files()) {
      record_counts[file.path()] = file.size() / result.export_record_size();
    }
  }
  std::uint64_t record_count = 0;
  for (const auto& entry : record_counts) record_count += entry.second;
  if (has_marker && record_count == job.record_count()) return std::nullopt;
  return fmt::format("the workers that are up have record_count={} of its {} exported records under a marker",
                     record_count, job.record_count());
}

const WorkerMap& get_settled_workers(const Membership& membership) {
  if (membership.is_awaiting_workers()) throw UnavailableError("the new leader is waiting for the workers");
  return membership.get_workers();
}

void add_imported_replicas(const pb::Manifest& manifest, const Membership& membership, TaskSpecs& specs) {
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      for (const pb::Replica& replica : file.replicas()) {
        if (!replica.has_imported()) continue;
        const WorkerMap& workers = get_settled_workers(membership);
        const auto worker = workers.find(replica.worker());
        if (worker == workers.end() || !worker->second.is_live) continue;
        if (!worker->second.is_disk_usable(replica.disk_index())) continue;
        pb::DataFile& entry =
            *get_or_add_spec(specs, replica.worker(), manifest.header()).mutable_confirm()->add_files();
        entry.set_id(file.id());
        entry.set_record_count(file.record_count());
        *entry.add_replicas() = replica;
      }
    }
  }
}

Reason check_imported_replicas(const TaskOutcomes& outcomes) {
  const std::vector<ReplicaFailure> failures = list_replica_failures(outcomes);
  if (!failures.empty()) return "its input has changed: " + failures.front().message;
  if (const std::string failure = describe_first_failure(outcomes); !failure.empty()) {
    throw UnavailableError("the imported input of the earlier job could not be checked: {}", failure);
  }
  return std::nullopt;
}

bool has_later_writer(const JobHistory& history, const pb::JobRecord& job, const std::string& name) {
  return std::ranges::any_of(history.get_job_ids(), [&](const std::string& job_id) {
    const pb::JobRecord& other = *history.find_record(job_id);
    return other.sequence() > job.sequence() && other.status().state() == pb::JobStatus::succeeded &&
           get_request_names(other.status().request()).output == name;
  });
}

// A new attempt would wait for such a writer, and read its result.
Reason check_input_writers(const pb::JobRequest& request, const NameWriters& writers) {
  const RequestNames names = get_request_names(request);
  for (const std::string& name : names.inputs) {
    if (const pb::JobRecord* writer = writers.find_required_job(name, names)) {
      return fmt::format("its input {} is the output of the unfinished job {}", name, writer->status().job_id());
    }
  }
  return std::nullopt;
}

// A sort of several inputs into one of them is not idempotent. Returns `reason` unless it throws RefusedError.
Reason require_repeatable(const pb::JobStatus& job, Reason reason) {
  const pb::SortRequest& sort = job.request().sort();
  if (!reason || std::ranges::count(sort.inputs(), sort.output()) == 0 || sort.inputs_size() == 1) return reason;
  throw RefusedError(
      "job {} has succeeded, but is outdated: {}; another attempt could add records to dataset {} twice, so it needs a "
      "new job_id",
      job.job_id(), *reason, sort.output());
}

}  // namespace

Reason ResultChecker::find_outdated_reason(const pb::JobRecord& job, const pb::JobRequest& request,
                                           const NameWriters& writers) {
  if (Reason reason = check_catalog(job, request)) return require_repeatable(job.status(), reason);
  if (Reason reason = check_input_writers(job.status().request(), writers))
    return require_repeatable(job.status(), reason);
  const CheckKey key(request.job_id(), request.submission_id());
  if (checks_.contains(key) && checks_.at(key).job_id != job.status().job_id()) erase_check(key);
  Check& check = checks_.contains(key) ? checks_.at(key) : start_check(key, job);
  if (!check.running_task_ids.empty()) {
    check.expiry_seconds = cluster_.term.get_seconds() + kPendingExpirySeconds;
    throw CheckPendingError("job {} has succeeded, but worker_count={} workers have not confirmed its files yet",
                            check.job_id, check.running_task_ids.size());
  }
  return require_repeatable(job.status(), check_outcomes(job, request, checks_.extract(key).mapped().outcomes));
}

Reason ResultChecker::check_catalog(const pb::JobRecord& job, const pb::JobRequest& request) const {
  const DatasetRegistry& datasets = cluster_.datasets;
  const pb::JobRequest& earlier_request = job.status().request();
  for (const auto& [name, dataset_id] : job.input_dataset_ids()) {
    // A result outlives the removal of its input, but a verification does not.
    if (!datasets.has_name(name) && earlier_request.has_verify())
      return fmt::format("dataset {} has been removed", name);
    if (earlier_request.has_verify() &&
        datasets.get_by_name(name)->get_condition(cluster_.membership).health == pb::DatasetStatus::unavailable) {
      return fmt::format("dataset {} is unavailable", name);
    }
    const bool is_replaced = datasets.has_name(name)
                                 ? datasets.get_by_name(name)->get_id() != dataset_id &&
                                       datasets.get_by_name(name)->get_id() != job.output_dataset_id()
                                 : has_later_writer(cluster_.history, job, name);
    if (is_replaced) {
      return fmt::format("its input {} has been replaced", name);
    }
  }
  const RequestNames names = get_request_names(earlier_request);
  if (!names.has_output) return std::nullopt;
  if (!datasets.has_name(names.output)) return fmt::format("its output {} has been removed", names.output);
  const DatasetPin output = datasets.get_by_name(names.output);
  if (output->get_id() != job.output_dataset_id()) return fmt::format("its output {} has been replaced", names.output);
  if (output->get_condition(cluster_.membership).health == pb::DatasetStatus::unavailable) {
    return fmt::format("its output {} is unavailable", names.output);
  }
  return earlier_request.has_put() && request.has_put()
             ? check_put(earlier_request.put(), output->get_header(), request.put())
             : std::nullopt;
}

TaskSpecs ResultChecker::plan_tasks(const pb::JobRecord& job) const {
  const Membership& membership = cluster_.membership;
  const pb::JobRequest& request = job.status().request();
  TaskSpecs specs;
  if (request.import().parity()) return plan_copied_import_check(request.import(), get_settled_workers(membership));
  if (request.has_import()) return plan_import_listing(request.import(), get_settled_workers(membership));
  if (request.has_export_()) return plan_export_check(job.status(), get_settled_workers(membership));
  for (const auto& [name, dataset_id] : job.input_dataset_ids()) {
    const DatasetPin input = cluster_.datasets.find_by_id(dataset_id);
    if (input) add_imported_replicas(*input->get_manifest(), membership, specs);
  }
  return specs;
}

Reason ResultChecker::check_outcomes(const pb::JobRecord& job, const pb::JobRequest& request,
                                     TaskOutcomes outcomes) const {
  const pb::JobRequest& earlier = job.status().request();
  if (earlier.has_export_()) return check_export(job.status(), outcomes);
  if (!earlier.has_import()) return check_imported_replicas(outcomes);
  const ManifestPointer output = cluster_.datasets.find_by_id(job.output_dataset_id())->get_manifest();
  const bool is_count_corrected = has_other_expectation(earlier.import(), request.import());
  if (!is_count_corrected) drop_omitted_listings(job.status(), output->header(), outcomes);
  if (!earlier.import().parity()) return check_import(earlier.import(), output->header(), outcomes);
  if (Reason reason = check_listing_failures(outcomes, cluster_.membership.get_workers())) return reason;
  return compare_source_files(earlier.import(), request.import(), *output, outcomes, cluster_.membership.get_workers());
}

ResultChecker::Check& ResultChecker::start_check(const CheckKey& key, const pb::JobRecord& job) {
  TaskSpecs specs = plan_tasks(job);
  Check& check = checks_[key];
  check.job_id = job.status().job_id();
  for (auto& [worker, dataset_spec] : specs) {
    pb::TaskSpec spec;
    spec.set_job_id(check.job_id);
    *spec.mutable_dataset() = check.outcomes[worker].spec = std::move(dataset_spec);
    check.running_task_ids.insert(
        cluster_.tasks.start_task(cluster_.term.environment.generate_id(), worker, std::move(spec),
                                  std::bind_front(&ResultChecker::handle_report, this, key, worker)));
  }
  return check;
}

void ResultChecker::handle_report(const CheckKey& key, const std::string& worker, const pb::TaskReport& report) {
  if (report.state() == pb::TaskReport::running) return;
  Check& check = checks_.at(key);
  check.outcomes.at(worker).report = report;
  check.running_task_ids.erase(report.task_id());
  cluster_.tasks.release_task(report.task_id());
  if (!check.running_task_ids.empty()) return;
  check.expiry_seconds = cluster_.term.get_seconds() + kFinishedExpirySeconds;
  cluster_.term.environment.notify_job_changed(check.job_id);
}

bool ResultChecker::is_pending(const pb::JobRequest& request) const {
  const auto entry = checks_.find({request.job_id(), request.submission_id()});
  return entry != checks_.end() && !entry->second.running_task_ids.empty();
}

void ResultChecker::handle_tick() {
  std::vector<CheckKey> expired_keys;
  for (const auto& [key, check] : checks_) {
    if (check.expiry_seconds < cluster_.term.get_seconds()) expired_keys.push_back(key);
  }
  for (const CheckKey& key : expired_keys) erase_check(key);
}

void ResultChecker::erase_check(const CheckKey& key) {
  const auto node = checks_.extract(key);
  for (const TaskId task_id : node.mapped().running_task_ids) cluster_.tasks.release_task(task_id);
}

}  // namespace pipesort::coordinator
