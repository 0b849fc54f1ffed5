// The methods of JobRunner that end an attempt, and commit its outcome.

#include "coordinator/leader/contained_jobs.h"
#include "coordinator/leader/failure_advice.h"
#include "coordinator/leader/job_identity.h"
#include "coordinator/leader/job_runner.h"
#include "coordinator/leader/outdated_result.h"
#include "coordinator/tasks/job_support.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::coordinator {

void JobRunner::stage_attempt_end() {
  if (descriptor_.recovery == JobRecovery::kResume) stored_progress_.stage_erase(term_.catalog, get_job_id());
  term_.catalog.run_after_commit([this] {
    for (const TaskId task_id : usage_.list_task_ids()) release_task(task_id);
  });
}

void JobRunner::stage_end(pb::JobStatus::State state) {
  record_.mutable_status()->set_state(state);
  pb::JobRecord final_record = record_;
  if (final_record.has_put_commit()) {
    pb::PutCommitRequest summary;
    *summary.mutable_tally() = record_.put_commit().tally();
    summary.set_source_fingerprint(record_.put_commit().source_fingerprint());
    *final_record.mutable_put_commit() = std::move(summary);
  }
  final_record.clear_reserved_space();
  *final_record.mutable_status() = get_status();
  cluster_.history.stage_job(std::move(final_record));
  // A snapshot must not catch up by the ends of its revived jobs.
  if (cluster_.membership.has_any_registration()) cluster_.membership.stage_catalog_version();
  cluster_.membership.stage_changed_records();
  term_.catalog.run_after_commit([this, state] {
    term_.environment.notify_job_changed(get_job_id());
    term_.record_event(
        get_job_id(), "job_" + pb::JobStatus::State_Name(state),
        state == pb::JobStatus::succeeded ? record_.status().kind() : record_.status().error().message());
  });
  stage_attempt_end();
  cluster_.exports.stage_job_end(get_job_id());
}

void JobRunner::publish(pb::Manifest manifest) {
  const RequestNames& names = descriptor_.names;
  check_output_generation(cluster_.datasets, record_);
  pb::DatasetHeader& header = *manifest.mutable_header();
  if (header.tally().record_count() == 0 && !names.allows_empty_output && cluster_.datasets.has_name(names.output)) {
    const std::uint64_t record_count = cluster_.datasets.get_by_name(names.output)->get_header().tally().record_count();
    if (record_count > 0) {
      throw InvalidInputError(
          "{} is empty, and would replace dataset {} with record_count={}; --allow-empty accepts that",
          manifest.has_join()     ? "the join"
          : manifest.has_filter() ? "the filtered input"
                                  : "the input",
          names.output, record_count);
    }
  }
  header.set_format_version(storage::choose_format_version(manifest));
  header.set_name(names.output);
  header.set_dataset_id(record_.output_dataset_id());
  header.set_created_unix_ms(term_.environment.get_unix_ms());
  header.set_job_id(get_requested_job_id());
  header.set_requested_job_id(get_requested_job_id());
  header.set_command_fingerprint(compute_command_fingerprint(get_request()));
  const std::set<std::string> job_ids = list_contained_job_ids(cluster_.datasets, record_);
  manifest.mutable_contained_job_ids()->Assign(job_ids.begin(), job_ids.end());
  if (record_.has_put_commit()) (*header.mutable_source_fingerprints())[""] = record_.put_commit().source_fingerprint();
  term_.catalog.stage_and_commit([&] {
    stage_end(pb::JobStatus::succeeded);
    cluster_.datasets.stage_publication(std::move(manifest));
    on_outcome_(record_);
  });
}

void JobRunner::succeed() {
  term_.catalog.stage_and_commit([this] { stage_end(pb::JobStatus::succeeded); });
  cluster_.membership.announce_catalog_version();
}

void JobRunner::record_outdated_result(const std::string& reason) {
  require_repeatable_job(get_request(), get_request(), reason);
  add_event("job_outdated", reason);
}

bool JobRunner::try_keep_result() {
  const pb::JobRecord* succeeded = cluster_.history.find_record(record_.succeeded_attempt_id());
  if (!record_.may_keep_result() || descriptor_.checks_own_files || succeeded == nullptr) return false;
  if (const std::optional<std::string> reason = find_outdated_reason(cluster_, *succeeded, get_request())) {
    record_outdated_result(*reason);
    return false;
  }
  pb::JobStatus& status = *record_.mutable_status();
  status.set_record_size(succeeded->status().record_size());
  status.set_record_count(succeeded->status().record_count());
  status.set_input_record_count(succeeded->status().input_record_count());
  status.set_dropped_record_count(succeeded->status().dropped_record_count());
  if (succeeded->status().has_left()) {
    *status.mutable_left() = succeeded->status().left();
    *status.mutable_right() = succeeded->status().right();
  }
  status.set_checksum(succeeded->status().checksum());
  keep_result();
  return true;
}

void JobRunner::keep_result() {
  check_output_generation(cluster_.datasets, record_);
  record_.mutable_status()->set_is_unchanged(true);
  const ManifestPointer output = find_replaced_dataset();
  if (!output) return succeed();
  fill_dataset_status(output->header(), *record_.mutable_status());
  // The attempt has written no file under its own dataset ID. Later jobs on this name get the kept generation.
  record_.set_output_dataset_id(output->header().dataset_id());
  term_.catalog.stage_and_commit([this] {
    stage_end(pb::JobStatus::succeeded);
    on_outcome_(record_);
  });
  cluster_.membership.announce_catalog_version();
}

void JobRunner::cancel() {
  if (!get_request().has_unexport() || !cluster_.exports.has_begun(get_job_id())) {
    return abort(CancelledError("the job was cancelled"));
  }
  add_event("unexport_interrupted", "the removal had begun before the cancellation, so the workers finish it");
  abort(Error(ErrorCode::kFailed,
              "the job was cancelled during its removal, and exported files may remain in directory={}; repeat the "
              "command",
              get_request().unexport().directory()));
}

void JobRunner::abort(const Error& error) {
  if (is_finished()) return;
  pb::JobStatus& status = *record_.mutable_status();
  status.mutable_error()->set_code(static_cast<std::uint32_t>(error.get_code()));
  status.mutable_error()->set_message(error.what());
  const bool is_cancelled = error.get_code() == ErrorCode::kCancelled;
  if (!is_cancelled) status.set_advice(get_failure_advice(error, status));
  stage_end(is_cancelled ? pb::JobStatus::cancelled : pb::JobStatus::failed);
  if (record_.output_dataset_id() != 0) {
    cluster_.collector.stage_tombstone(record_.output_dataset_id(), pb::DatasetCommand::abandon);
    on_outcome_(record_);
  }
  term_.catalog.commit();
  if (record_.output_dataset_id() == 0) cluster_.membership.announce_catalog_version();
}

void JobRunner::requeue() {
  stage_attempt_end();
  if (!descriptor_.is_upload()) {
    record_.mutable_status()->set_state(pb::JobStatus::queued);
    record_.mutable_status()->clear_progress();
    set_phase("queued");
    if (record_.output_dataset_id() != 0) stage_new_output_dataset();
  }
  stage_record();
  term_.catalog.commit();
}

}  // namespace pipesort::coordinator
