#include "coordinator/jobs/export_job.h"

#include "coordinator/jobs/export_space.h"
#include "coordinator/jobs/export_steps.h"
#include "coordinator/jobs/sections.h"
#include "coordinator/tasks/retry_budget.h"
#include "coordinator/tasks/worker_selection.h"
#include "record/tally.h"

namespace pipesort::coordinator {
namespace {

constexpr int kMaxLossCount = 2;

// Writes each section as plain files on the worker that holds it. All live workers take part in each step, so that
// every export directory is free of stale files and gets a marker. After a failure in any step, it starts over.
class ExportJob final : public Job {
 public:
  ExportJob(const pb::ExportRequest& request, const std::string& base_job_id, JobContext& context, ExportLedger& ledger)
      : context_(context),
        ledger_(ledger),
        dataset_(context.get_input(request.name())),
        tasks_(context),
        retries_(context) {
    validate_worker_path("directory", request.directory());
    task_.set_directory(request.directory());
    task_.set_base_job_id(base_job_id);
    task_.set_dataset(request.name());
    task_.set_mode(request.replace() ? pb::ExportTask::replace : pb::ExportTask::create);
  }

  void start() override {
    if (context_.try_wait_for_input()) return;
    // A worker may have returned with other disk indexes.
    dataset_ = context_.get_input(dataset_->header().name());
    select_participants();
    assign_writers(list_writers());
    written_paths_.clear();
    reset_export_task(context_, ledger_, task_);
    removed_exports_ = ledger_.list_removed_exports(task_.directory());
    // The ledger discards backups after the job only if this union is not empty.
    task_.clear_removed_exports();
    for (const auto& [worker, exports] : removed_exports_)
      task_.mutable_removed_exports()->insert(exports.begin(), exports.end());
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

  // A worker that keeps crashing is treated like one that is down.
  void select_participants() {
    participants_ = list_live_workers(context_.get_workers());
    const auto is_unstable = [this](const std::string& worker) { return loss_counts_[worker] >= kMaxLossCount; };
    if (!std::ranges::all_of(participants_, is_unstable)) std::erase_if(participants_, is_unstable);
  }

  // The sections of a worker that is draining or cannot write are read over the network by the others.
  std::vector<std::string> list_writers() const {
    std::vector<std::string> writers = participants_;
    std::erase_if(writers, [this](const std::string& worker) {
      return failed_writers_.contains(worker) || context_.get_workers().at(worker).is_draining;
    });
    return writers.empty() ? participants_ : writers;
  }

  void assign_writers(const std::vector<std::string>& writers) {
    assignment_ = assign_sections(dataset_, list_sections(*dataset_, context_.get_workers()), context_.get_workers(),
                                  {writers.begin(), writers.end()});
  }

  // Leaves out the writers whose roots lack space. Throws InsufficientSpaceError if none is left.
  void reserve_space(const TaskOutcomes& inspections) {
    std::vector<std::string> writers = list_writers();
    std::string first_shortage;
    while (true) {
      // The reservations of others include what they have written, which must not fail a job that has been admitted.
      const ExportSpacePlan plan =
          plan_export_space(context_, assignment_, dataset_->header().record_size(), inspections,
                            /*subtracts_reservations=*/!ledger_.has_begun(context_.get_job_id()));
      if (plan.shortages.empty()) {
        return context_.reserve_space(
            context_.get_space_ledger().limit_to_available_space(context_.get_job_id(), plan.requirement));
      }
      if (first_shortage.empty()) first_shortage = plan.shortages.begin()->second;
      std::erase_if(writers, [&](const std::string& worker) { return plan.shortages.contains(worker); });
      if (writers.empty()) throw InsufficientSpaceError("not enough space in the export roots: {}", first_shortage);
      assign_writers(writers);
    }
  }

  void run_step(pb::ExportTask::Step step, Continuation on_success) {
    context_.set_phase(pb::ExportTask::Step_Name(step));
    task_.set_step(step);
    TaskSpecs specs;
    for (const std::string& worker : participants_) {
      pb::DatasetTaskSpec& spec = get_or_add_spec(specs, worker, dataset_->header());
      pb::ExportTask& task = *spec.mutable_export_() = task_;
      const auto& removed_exports = removed_exports_[worker];
      *task.mutable_removed_exports() = {removed_exports.begin(), removed_exports.end()};
      if (step == pb::ExportTask::write) {
        add_sections(spec, *task.mutable_sections(), assignment_[worker], context_.get_workers());
      } else if (written_paths_.contains(worker)) {
        *task.mutable_written_paths() = written_paths_.at(worker);
      }
    }
    tasks_.run(std::move(specs), [this, on_success](const TaskOutcomes& outcomes) {
      if (!record_read_failures(context_, retries_, outcomes)) return (this->*on_success)(outcomes);
      for (const auto& [worker, outcome] : outcomes) {
        if (!outcome.has_succeeded()) record_failure(worker, outcome.report.failure());
      }
      start();
    });
  }

  void record_failure(const std::string& worker, const pb::TaskFailure& failure) {
    const bool is_read_failure = failure.cause() == pb::TaskFailure::bad_replica ||
                                 static_cast<ErrorCode>(failure.error().code()) == ErrorCode::kUnavailable;
    if (failure.is_loss()) {
      ++loss_counts_[worker];
    } else if (!is_read_failure) {
      failed_writers_.insert(worker);
    }
  }

  void prepare_directories(const TaskOutcomes& outcomes) {
    refuse_imported_export_files(context_, task_, outcomes);
    reserve_space(outcomes);
    inspected_parts_ = list_export_parts(outcomes);
    begin_export_attempt(ledger_, outcomes, task_);
    run_step(pb::ExportTask::prepare, &ExportJob::write_files);
  }

  void write_files(const TaskOutcomes& outcomes) {
    for (const auto& [worker, outcome] : outcomes) {
      for (const std::string& reason : outcome.report.dataset_result().export_skip_reasons()) {
        context_.add_event("export_root_skipped", attribute_error(worker, reason));
      }
    }
    run_step(pb::ExportTask::write, &ExportJob::check_files);
  }

  // Throws ProofError if the written records are not the dataset's.
  void check_files(const TaskOutcomes& outcomes) {
    context_.reserve_space({});
    record::Tally tally;
    std::uint64_t file_count = 0;
    for (const auto& [worker, outcome] : outcomes) {
      const pb::DatasetTaskResult& result = outcome.report.dataset_result();
      for (const pb::SectionResult& section : result.sections()) tally += record::Tally::from_message(section.tally());
      file_count += result.sections_size();
      written_paths_[worker] = result.export_paths();
    }
    const pb::DatasetHeader& header = dataset_->header();
    compare_tallies("the export", tally, "dataset " + header.name(), record::Tally::from_message(header.tally()),
                    header.has_checksum());
    pb::ExportMarker& marker = *task_.mutable_marker();
    marker.set_dataset(header.name());
    marker.set_record_size(header.record_size());
    marker.set_record_count(tally.record_count);
    marker.set_checksum(tally.format_checksum());
    marker.set_file_count(file_count);
    ledger_.begin_publication(context_.get_job_id());
    run_step(pb::ExportTask::retire, &ExportJob::publish_files);
  }

  void publish_files(const TaskOutcomes& /*outcomes*/) { run_step(pb::ExportTask::publish, &ExportJob::write_markers); }

  void write_markers(const TaskOutcomes& /*outcomes*/) { run_step(pb::ExportTask::complete, &ExportJob::finish); }

  void finish(const TaskOutcomes& outcomes) {
    // An empty dataset has no file whose write would have failed.
    const auto has_marker = [](const TaskOutcomes::value_type& entry) {
      return !entry.second.report.dataset_result().export_ids().empty();
    };
    if (std::ranges::none_of(outcomes, has_marker)) {
      throw Error(ErrorCode::kFailed, "no worker can write directory={} below any of its export_roots",
                  task_.directory());
    }
    const std::set<std::string> holders =
        ledger_.get_holders().list_uninspected_holders(task_, list_completed_workers(outcomes));
    if (!holders.empty()) {
      context_.add_event("export_kept", fmt::format("an older export in directory={} lies only on workers [{}], which "
                                                    "keep it until the next --replace or unexport",
                                                    task_.directory(), fmt::join(holders, ", ")));
    }
    ledger_.stage_success(context_.get_job_id(), list_completed_workers(outcomes), inspected_parts_);
    ledger_.set_marker_ctimes(list_marker_ctimes(outcomes));
    ledger_.get_holders().stage_export(task_, list_export_parts(outcomes));
    context_.succeed();
  }

  JobContext& context_;
  ExportLedger& ledger_;
  ManifestPointer dataset_;
  TaskGroup tasks_;
  RetryBudget retries_;
  std::map<std::string, int> loss_counts_;
  std::set<std::string> failed_writers_;
  // The rest describes the current attempt. This is what the tasks of all participants have in common.
  pb::ExportTask task_;
  RemovedExportsByWorker removed_exports_;
  ExportParts inspected_parts_;
  std::vector<std::string> participants_;
  std::map<std::string, std::vector<pb::Section>> assignment_;
  std::map<std::string, google::protobuf::RepeatedPtrField<std::string>> written_paths_;
};

}  // namespace

std::unique_ptr<Job> create_export_job(const pb::ExportRequest& request, const std::string& base_job_id,
                                       JobContext& context, ExportLedger& ledger) {
  return std::make_unique<ExportJob>(request, base_job_id, context, ledger);
}

}  // namespace pipesort::coordinator
