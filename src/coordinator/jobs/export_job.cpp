#include "coordinator/jobs/export_job.h"

#include <filesystem>

#include "coordinator/jobs/export_job_base.h"
#include "coordinator/jobs/export_selection.h"
#include "coordinator/jobs/export_space.h"
#include "coordinator/jobs/object_export_job.h"
#include "coordinator/jobs/sections.h"
#include "coordinator/tasks/worker_selection.h"
#include "storage/files/export_generation_path.h"

namespace pipesort::coordinator {
namespace {

// Writes each section as plain files on the worker that holds it. All live workers take part in each step, so that
// every export root gets a link and a marker. After a failure in any step, it starts over with a new generation.
class ExportJob final : public ExportJobBase {
 public:
  ExportJob(JobContext& context, ClusterState& cluster, const pb::JobRecord& record)
      : ExportJobBase(context, cluster, record) {
    validate_worker_path("directory", request_.directory());
  }

  void start() override {
    registry_.commit_abandonment();
    if (context_.try_wait_for_input()) return;
    // A worker may have returned with other disk indexes.
    dataset_ = context_.get_input(request_.name());
    participants_ = list_stable_workers();
    assign_files(list_file_writers());
    written_paths_.clear();
    task_ = make_export_inspection(cluster_.history, record_);
    run_step(pb::ExportTask::inspect, &ExportJob::prepare_directories);
  }

  pb::Prediction predict_time() const override {
    return predict_disk_passes(context_.get_workers(), dataset_->header(), /*pass_count=*/2);
  }

  void fill_status(pb::JobStatus& status) const override {
    const pb::DatasetHeader& header = dataset_->header();
    const std::uint64_t total_bytes = header.tally().record_count() * header.record_size();
    status.set_progress(written_paths_.empty() ? get_progress(tasks_.get_processed_bytes(), total_bytes) : 1);
    status.set_record_count(task_.marker().record_count());
    status.set_checksum(task_.marker().checksum());
  }

 private:
  using Continuation = void (ExportJob::*)(const TaskOutcomes&);

  // The sections of a worker that is draining or cannot write are read over the network by the others.
  std::vector<std::string> list_file_writers() const { return select_writers(participants_, failed_writers_); }

  void assign_files(const std::vector<std::string>& writers) {
    assignment_ = assign_writers(list_sections(*dataset_, context_.get_workers()), writers);
  }

  // Leaves out the writers whose roots lack space. Throws InsufficientSpaceError if none is left.
  void reserve_space(const TaskOutcomes& inspections) {
    std::vector<std::string> writers = list_file_writers();
    std::string first_shortage;
    while (true) {
      // The reservations of others include what they have written, which must not fail a job that has been admitted.
      const ExportSpacePlan plan =
          plan_export_space(context_, assignment_, dataset_->header().record_size(), inspections,
                            /*subtracts_reservations=*/!registry_.has_begun(context_.get_job_id()));
      if (plan.shortages.empty()) {
        return context_.reserve_space(
            context_.get_space_ledger().limit_to_available_space(context_.get_job_id(), plan.requirement));
      }
      if (first_shortage.empty()) first_shortage = plan.shortages.begin()->second;
      std::erase_if(writers, [&](const std::string& worker) { return plan.shortages.contains(worker); });
      if (writers.empty()) throw InsufficientSpaceError("not enough space in the export roots: {}", first_shortage);
      assign_files(writers);
    }
  }

  void run_step(pb::ExportTask::Step step, Continuation on_success) {
    context_.set_phase(pb::ExportTask::Step_Name(step));
    task_.set_step(step);
    TaskSpecs specs;
    for (const std::string& worker : participants_) {
      pb::DatasetTaskSpec& spec = get_or_add_spec(specs, worker, dataset_->header());
      pb::ExportTask& task = *spec.mutable_export_() = task_;
      if (step == pb::ExportTask::inspect) {
        *task.mutable_cleanups() = registry_.list_cleanups(worker);
        continue;
      }
      *task.mutable_paths() = paths_[worker];
      if (step == pb::ExportTask::write) {
        add_write_sections(assignment_[worker], spec);
      } else if (written_paths_.contains(worker)) {
        *task.mutable_written_paths() = written_paths_.at(worker);
      }
    }
    tasks_.run(std::move(specs), [this, on_success](const TaskOutcomes& outcomes) {
      for (const auto& [worker, outcome] : outcomes) record_result(worker, outcome);
      if (!record_task_failures(outcomes)) return (this->*on_success)(outcomes);
      for (const auto& [worker, outcome] : outcomes) {
        if (!outcome.has_succeeded()) record_failure(worker, outcome.report.failure());
      }
      start();
    });
  }

  void record_result(const std::string& worker, const TaskOutcome& outcome) {
    const pb::ExportResult& result = get_export_result(outcome);
    registry_.record_cleanups(worker, outcome.spec.export_(), result);
    paths_[worker] = result.paths();
    for (const std::string& reason : result.skip_reasons()) {
      skip_reason_ = attribute_error(worker, reason);
      context_.add_event("export_root_skipped", skip_reason_);
    }
  }

  void record_failure(const std::string& worker, const pb::TaskFailure& failure) {
    const bool is_read_failure = failure.cause() == pb::TaskFailure::bad_replica ||
                                 static_cast<ErrorCode>(failure.error().code()) == ErrorCode::kUnavailable;
    if (!failure.is_loss() && !is_read_failure) failed_writers_.insert(worker);
  }

  // Returns whether the job replaces `selected`. Throws RefusedError if it may not, but consumers could see it.
  bool should_replace(const SelectedExport& selected, const std::set<std::string>& inspected_workers) const {
    if (!is_live_generation(selected.generation)) return false;
    if (request_.replace() || (record_.status().request().retry_failed() && selected.is_written_by(record_)))
      return true;
    if (selected.is_visible() ||
        (!selected.is_plain() && !list_unavailable_holders(selected.generation, inspected_workers).empty())) {
      throw RefusedError("export directory {} already holds a completed export; --replace replaces it",
                         request_.directory());
    }
    // What remains of a plain export is unfinished. A generation without a link stays, because a user may have moved
    // that link elsewhere, but one that all its holders lack has been deleted by hand.
    return selected.is_plain() || (selected.directories.empty() && !selected.generation.holders().empty());
  }

  // The record of a plain export, or of one that the catalog has adopted, names no dataset.
  bool has_current_dataset(const SelectedExport& selected) const {
    const std::uint64_t dataset_id = dataset_->header().dataset_id();
    if (selected.generation.dataset_id() != 0) return selected.generation.dataset_id() == dataset_id;
    const pb::JobRecord* succeeded = cluster_.history.find_record(record_.succeeded_attempt_id());
    return record_.may_keep_result() && succeeded != nullptr && !succeeded->checks_result_only() &&
           succeeded->input_dataset_ids().at(request_.name()) == dataset_id;
  }

  // Ends the job if an earlier attempt has exported the same records, and consumers see all of those and no others.
  bool try_keep_export(const std::vector<SelectedExport>& exports) {
    if (!may_keep_export()) return false;
    const SelectedExport* const own = find_own_export(exports, record_);
    const pb::ExportMarker* const marker =
        own != nullptr && has_current_dataset(*own) ? own->find_intact_marker() : nullptr;
    if (marker == nullptr || !has_requested_encoding(*marker)) {
      record_outdated_export();
      return false;
    }
    *task_.mutable_marker() = *marker;
    context_.keep_result();
    return true;
  }

  void prepare_directories(const TaskOutcomes& outcomes) {
    inspections_ = outcomes;
    replaced_exports_ = select_exports(context_, registry_, task_, inspections_);
    if (try_keep_export(replaced_exports_)) return;
    const std::set<std::string> inspected_workers = list_completed_workers(inspections_);
    std::erase_if(replaced_exports_,
                  [&](const SelectedExport& selected) { return !should_replace(selected, inspected_workers); });
    refuse_pinned_exports(context_, replaced_exports_);
    reserve_space(inspections_);
    commit_attempt();
    run_step(pb::ExportTask::prepare, &ExportJob::write_files);
  }

  void commit_attempt() {
    generation_ = {};
    generation_.set_id(context_.generate_id());
    generation_.set_directory(request_.directory());
    generation_.set_job_id(context_.get_requested_job_id());
    generation_.set_client(record_.status().owner());
    generation_.set_dataset_id(dataset_->header().dataset_id());
    std::set<std::string> stored_paths;
    for (const auto& [worker, outcome] : inspections_) {
      // A container holds one directory, although links can lead from several roots to its parent.
      std::set<std::filesystem::path> container_paths;
      for (const pb::ExportPath& directory : get_export_result(outcome).directories()) {
        const std::filesystem::path path = storage::make_generation_path(directory.absolute(), generation_.id());
        if (!container_paths.insert(path.parent_path()).second) continue;
        *paths_[worker].Add() = path;
        stored_paths.insert(
            storage::make_generation_path(get_stored_path(directory, request_.directory()), generation_.id()));
      }
    }
    require_directory();
    generation_.mutable_paths()->Assign(stored_paths.begin(), stored_paths.end());
    generation_.set_attempt(registry_.commit_attempt(context_.get_job_id(), generation_));
    task_ = {};
  }

  // An empty dataset has no file whose write would fail.
  void require_directory() const {
    if (std::ranges::any_of(participants_, [this](const std::string& name) { return !paths_.at(name).empty(); }))
      return;
    throw Error(ErrorCode::kFailed, "no worker can write directory={} below any of its export_roots: {}",
                request_.directory(), skip_reason_);
  }

  void write_files(const TaskOutcomes& /*outcomes*/) {
    require_directory();
    run_step(pb::ExportTask::write, &ExportJob::check_files);
  }

  // Throws ProofError if the written records are not the dataset's.
  void check_files(const TaskOutcomes& outcomes) {
    context_.reserve_space({});
    ExportTotals totals;
    for (const auto& [worker, outcome] : outcomes) {
      totals.add_result(outcome.report.dataset_result());
      written_paths_[worker] = get_export_result(outcome).written_paths();
    }
    *task_.mutable_marker() = totals.make_marker(record_, dataset_->header(), generation_.attempt());
    run_step(pb::ExportTask::seal, &ExportJob::publish_directories);
  }

  void publish_directories(const TaskOutcomes& /*outcomes*/) {
    for (const SelectedExport& selected : replaced_exports_) {
      if (selected.is_plain() && !selected.directories.empty())
        task_.add_plain_export_ids(selected.directories.begin()->second->export_id());
    }
    run_step(pb::ExportTask::publish, &ExportJob::commit_generation);
  }

  void commit_generation(const TaskOutcomes& outcomes) {
    require_directory();
    std::map<std::uint64_t, std::set<std::string>> workers_by_part_id;
    for (const auto& [worker, outcome] : outcomes) {
      for (const std::uint64_t part_id : get_export_result(outcome).part_ids())
        workers_by_part_id[part_id].insert(worker);
      // Any marker stands for the whole of an empty export.
      if (task_.marker().file_count() == 0 && !paths_.at(worker).empty()) workers_by_part_id[0].insert(worker);
    }
    std::set<std::set<std::string>> groups;
    for (const auto& [part_id, workers] : workers_by_part_id) {
      if (groups.insert(workers).second)
        generation_.add_holders()->mutable_workers()->Assign(workers.begin(), workers.end());
    }
    const std::set<std::string> workers = list_completed_workers(inspections_);
    if (const std::set<std::string> holders = list_keeping_holders(replaced_exports_, workers); !holders.empty()) {
      context_.add_event("export_kept", fmt::format("workers [{}] keep their parts of the export of an earlier release "
                                                    "in directory={} until the next --replace or unexport",
                                                    fmt::join(holders, ", "), request_.directory()));
    }
    stage_export_removals(registry_, replaced_exports_, workers);
    registry_.stage_publication(generation_);
    context_.succeed();
  }

  using Paths = google::protobuf::RepeatedPtrField<std::string>;

  std::set<std::string> failed_writers_;
  // The latest one.
  std::string skip_reason_;
  // The rest describes the current attempt.
  std::vector<std::string> participants_;
  SectionAssignment assignment_;
  TaskOutcomes inspections_;
  std::vector<SelectedExport> replaced_exports_;
  // By worker: the generation's directories that it can still use, and the files that it has written.
  std::map<std::string, Paths> paths_;
  std::map<std::string, Paths> written_paths_;
};

}  // namespace

std::unique_ptr<Job> create_export_job(JobContext& context, ClusterState& cluster, const pb::JobRecord& record) {
  if (is_object_export(record)) return create_object_export_job(context, cluster, record);
  return std::make_unique<ExportJob>(context, cluster, record);
}

}  // namespace pipesort::coordinator
