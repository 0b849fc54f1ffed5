// The methods of JobRunner that a running job calls through its context.

#include <algorithm>
#include <utility>

#include "coordinator/leader/job_identity.h"
#include "coordinator/leader/job_runner.h"
#include "util/fingerprint.h"

namespace pipesort::coordinator {

bool JobRunner::try_wait_for_input() {
  if (!is_waiting_for_input()) return false;
  request_requeue("input_wait", "the input needs a worker that is down");
  return true;
}

ManifestPointer JobRunner::get_input(const std::string& name) const {
  return cluster_.datasets.find_by_id(record_.input_dataset_ids().at(name))->get_manifest();
}

ManifestPointer JobRunner::find_replaced_dataset() const {
  const RequestNames& names = descriptor_.names;
  if (!names.has_output || !cluster_.datasets.has_name(names.output)) return nullptr;
  return cluster_.datasets.get_by_name(names.output)->get_manifest();
}

std::vector<ManifestPointer> JobRunner::list_all_datasets() const {
  std::vector<ManifestPointer> manifests;
  for (const DatasetPin& dataset : cluster_.datasets.list_all()) manifests.push_back(dataset->get_manifest());
  return manifests;
}

ManifestPointer JobRunner::find_own_output() const {
  ManifestPointer output = find_replaced_dataset();
  return output && is_own_output(output->header(), record_) ? output : nullptr;
}

bool JobRunner::may_keep_output() const {
  const ManifestPointer output = find_own_output();
  if (!output) return false;
  const DatasetCondition& condition = cluster_.datasets.get_by_name(get_output_name())->get_condition(get_membership());
  return condition.health != pb::DatasetStatus::unavailable &&
         (record_.may_keep_result() ||
          output->header().command_fingerprint() == compute_command_fingerprint(get_request()));
}

void JobRunner::commit_listed_file_counts(const std::map<std::string, std::uint64_t>& file_counts) {
  *record_.mutable_listed_file_counts() = {file_counts.begin(), file_counts.end()};
  stage_record();
  term_.catalog.commit();
}

void JobRunner::commit_scrubbed_dataset(std::uint64_t dataset_id) {
  record_.add_scrubbed_dataset_ids(dataset_id);
  stage_record();
  term_.catalog.commit();
}

std::uint64_t JobRunner::get_scrub_id() const {
  return compute_fingerprint(fmt::format("{} {}", get_job_id(), record_.status().submitted_unix_ms()));
}

bool JobRunner::is_dataset_scrubbed(std::uint64_t dataset_id) const {
  return std::ranges::count(record_.scrubbed_dataset_ids(), dataset_id) > 0;
}

void JobRunner::reserve_space(const SpaceRequirement& requirement) {
  if (std::exchange(is_resumed_upload_, false)) return cluster_.space.restore_reservation(get_job_id(), requirement);
  space_admission_.prepare_reservation(get_job_id(), requirement, claimed_space_);
  if (descriptor_.recovery != JobRecovery::kResume) return cluster_.space.reserve_space(get_job_id(), requirement);
  // A sort keeps the space for further losses, which only its admission requires.
  for (const auto& [worker, bytes] : cluster_.space.raise_reservation(get_job_id(), requirement)) {
    (*record_.mutable_reserved_space())[worker].mutable_bytes()->Assign(bytes.begin(), bytes.end());
  }
}

TaskId JobRunner::start_task(const std::string& worker, pb::TaskSpec spec, CommonSpecPointer common_spec,
                             TaskCallback callback) {
  const TaskId task_id = generate_id();
  spec.set_job_id(get_job_id());
  TaskDefinition definition = define_task(task_id, get_workers(), worker, std::move(spec), std::move(callback));
  if (common_spec) {
    definition.build_spec = [common_spec = std::move(common_spec),
                             get_own_spec = std::move(definition.build_spec)]() -> pb::TaskSpec& {
      return common_spec->build_spec(get_own_spec());
    };
  }
  add_task(std::move(definition));
  return task_id;
}

void JobRunner::add_task(TaskDefinition definition) {
  if (is_finished()) return;
  if (definition.build_spec) {
    if (!has_budget() && (record_.needs_main_pool() || needs_budget(definition.build_spec()))) {
      wait_for_budget("waiting_to_" + record_.status().phase());
      deferred_tasks_.emplace(TaskId{definition.task_id}, std::move(definition));
      return;
    }
    definition.build_spec = [this, build_spec = std::move(definition.build_spec)]() -> pb::TaskSpec& {
      pb::TaskSpec& spec = build_spec();
      *spec.mutable_budget() = budget_;
      spec.set_priority(get_request().priority());
      spec.set_is_repair(descriptor_.is_repair);
      return spec;
    };
  }
  definition.callback = [this, worker = definition.worker, callback = std::move(definition.callback)](
                            const pb::TaskReport& report) { handle_report(worker, callback, report); };
  usage_.add_task(definition.task_id, definition.worker);
  cluster_.tasks.add_task(std::move(definition));
}

void JobRunner::handle_report(const std::string& worker, const TaskCallback& callback, const pb::TaskReport& report) {
  if (usage_.apply_report(report)) record_progress();
  if (report.failure().cause() == pb::TaskFailure::needs_main_pool && wait_ != JobWait::kRequeue) {
    request_requeue("main_pool_needed", fmt::format("worker {}: {}", worker, report.failure().error().message()));
    record_.set_needs_main_pool(true);
  }
  if (wait_ == JobWait::kRequeue) return;
  if (report.state() == pb::TaskReport::failed && report.failure().cause() == pb::TaskFailure::bad_replica) {
    mark_replica_bad(worker, report.failure().file_id());
  }
  run_guarded([&] {
    try {
      callback(report);
    } catch (const InsufficientSpaceError&) {
      // An import knows its size only after the listing.
      if (!is_awaiting_second_replicas() || reporter_.has_event("space_wait")) throw;
      request_requeue("space_wait", "a put is deleting its second replicas");
    }
  });
}

void JobRunner::release_task(TaskId task_id) {
  deferred_tasks_.erase(task_id);
  usage_.remove_task(task_id);
  cluster_.tasks.release_task(task_id);
}

void JobRunner::mark_replica_bad(const std::string& worker, std::uint64_t file_id) {
  cluster_.membership.get_damage().set_replica_bad(worker, file_id, true);
}

void JobRunner::commit_progress(const pb::SortProgress& progress) {
  stage_record();
  cluster_.membership.stage_changed_records();
  stored_progress_.stage_put(term_.catalog, get_job_id(), progress);
  term_.catalog.commit();
}

void JobRunner::update_placement(pb::Manifest manifest,
                                 const std::vector<std::pair<std::string, std::uint64_t>>& rewritten_replicas) {
  cluster_.datasets.stage_placement(std::move(manifest));
  for (const auto& [worker, file_id] : rewritten_replicas)
    cluster_.membership.get_damage().set_replica_bad(worker, file_id, false);
  term_.catalog.commit();
}

}  // namespace pipesort::coordinator
