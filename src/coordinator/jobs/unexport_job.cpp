#include <cmath>
#include <filesystem>

#include "coordinator/jobs/export_job.h"
#include "coordinator/jobs/export_steps.h"
#include "coordinator/tasks/job_support.h"
#include "coordinator/tasks/worker_selection.h"
#include "util/utf8.h"

namespace pipesort::coordinator {
namespace {

constexpr int kMaxListedDirectoryCount = 1000;
// Workers that share a directory can make each other's removal fail.
constexpr int kMaxRemovalCount = 8;
// 100 years.
constexpr double kMaxAgeSeconds = 3.2e9;

// Removes exports from the live workers, and leaves the others to the ledger.
class UnexportJob final : public Job {
 public:
  UnexportJob(const pb::UnexportRequest& request, JobContext& context, ExportLedger& ledger)
      : request_(request), context_(context), ledger_(ledger), tasks_(context) {
    validate_worker_path("directory", request.directory());
    const double age_seconds = request.older_than_seconds();
    if (std::isnan(age_seconds) || age_seconds < 0 || age_seconds > kMaxAgeSeconds) {
      throw InvalidInputError("older_than_seconds={}, expected 0 to {}", age_seconds, kMaxAgeSeconds);
    }
  }

  void start() override {
    task_.set_mode(pb::ExportTask::unexport);
    task_.set_directory(request_.directory());
    reset_export_task(context_, ledger_, task_);
    if (request_.has_older_than_seconds()) {
      task_.set_max_unix_ms(
          ledger_.get_max_attempt_of_age(static_cast<std::int64_t>(request_.older_than_seconds() * 1e3)));
    }
    run_step(pb::ExportTask::inspect, std::bind_front(&UnexportJob::remove_exports, this));
  }

  void fill_status(pb::JobStatus& status) const override {
    status.clear_export_directories();
    for (const std::string& directory : directories_) {
      if (status.export_directories_size() == kMaxListedDirectoryCount) break;
      status.add_export_directories(directory);
    }
  }

 private:
  void run_step(pb::ExportTask::Step step, TaskGroup::Callback on_done) {
    context_.set_phase(pb::ExportTask::Step_Name(step));
    task_.set_step(step);
    TaskSpecs specs;
    for (const std::string& worker : list_live_workers(context_.get_workers())) {
      if (!completed_workers_.contains(worker)) *specs[worker].mutable_export_() = task_;
    }
    tasks_.run(std::move(specs), std::move(on_done));
  }

  void remove_exports(const TaskOutcomes& outcomes) {
    for (const auto& [worker, outcome] : outcomes) {
      for (const std::string& path : outcome.report.dataset_result().export_paths()) {
        const std::filesystem::path directory = request_.directory();
        directories_.insert(
            replace_invalid_utf8((path == "." ? directory : directory / path).lexically_normal().string()));
      }
    }
    // After a failover, the earlier leader may have removed the export.
    if (!request_.has_older_than_seconds() && !ledger_.has_begun(context_.get_job_id())) {
      if (directories_.empty() && !request_.dry_run()) {
        return forget_deleted_exports([this, outcomes] { require_export(outcomes); });
      }
      require_export(outcomes);
    }
    refuse_imported_export_files(context_, task_, outcomes);
    if (request_.dry_run()) {
      require_usable_roots(outcomes);
      return context_.succeed();
    }
    // No removal is left to the ledger if every inspection has failed.
    if (directories_.empty() && list_completed_workers(outcomes).empty() && !ledger_.has_begun(context_.get_job_id())) {
      require_usable_roots(outcomes);
    }
    inspected_parts_ = list_export_parts(outcomes);
    begin_export_attempt(ledger_, outcomes, task_);
    run_step(pb::ExportTask::remove, std::bind_front(&UnexportJob::finish, this));
  }

  // Searches all roots for the exports that the job has not located, so that `nodes remove` guards only existing ones.
  void forget_deleted_exports(std::function<void()> on_done) {
    std::set<std::uint64_t> export_ids = ledger_.get_holders().list_unlocated_exports(task_);
    if (export_ids.empty()) return on_done();
    TaskSpecs specs;
    for (const std::string& worker : list_live_workers(context_.get_workers())) {
      *specs[worker].mutable_export_() = make_export_search(pb::ExportTask::inspect);
    }
    tasks_.run(std::move(specs), [this, export_ids, on_done = std::move(on_done)](const TaskOutcomes& outcomes) {
      std::set<std::uint64_t> absent_ids = export_ids;
      for (const auto& [worker, outcome] : outcomes) {
        for (const std::uint64_t export_id : outcome.report.dataset_result().export_ids()) absent_ids.erase(export_id);
      }
      const std::set<std::string> workers = list_completed_workers(outcomes);
      if (workers.size() == outcomes.size()) {
        for (const std::uint64_t export_id : absent_ids) ledger_.get_holders().stage_absence(export_id, workers);
      }
      on_done();
    });
  }

  // Always throws if `directories_` is empty. A worker that has not answered removes only originals, so the job must
  // have found one.
  void require_export(const TaskOutcomes& outcomes) const {
    const std::vector<std::string> workers = list_other_workers(list_completed_workers(outcomes));
    if (workers.empty() && directories_.empty()) {
      throw NotFoundError("no worker has an export in directory={}", request_.directory());
    }
    int export_count = 0;
    int copy_count = 0;
    for (const auto& [worker, outcome] : outcomes) {
      export_count += outcome.report.dataset_result().export_ids_size();
      copy_count += outcome.report.dataset_result().export_copy_ids_size();
    }
    const bool has_only_copies = copy_count > 0 && copy_count == export_count;
    if (workers.empty() || (!directories_.empty() && !has_only_copies)) return;
    require_usable_roots(outcomes);
    throw RefusedError("{} in directory={}, and workers [{}] are down",
                       has_only_copies
                           ? "all workers must inspect the copy of an export, or an export of release 0.4.1 or earlier,"
                           : "no worker that is up has an export",
                       request_.directory(), fmt::join(workers, ", "));
  }

  void finish(const TaskOutcomes& outcomes) {
    completed_workers_.merge(list_completed_workers(outcomes));
    if (!describe_unusable_root(outcomes).empty() && ++removal_count_ < kMaxRemovalCount) {
      return run_step(pb::ExportTask::remove, std::bind_front(&UnexportJob::finish, this));
    }
    forget_deleted_exports([this, outcomes] { end_job(outcomes); });
  }

  void end_job(const TaskOutcomes& outcomes) {
    if (const std::vector<std::string> workers = list_other_workers(completed_workers_); !workers.empty()) {
      context_.add_event(
          "unexport_deferred",
          fmt::format("workers [{}] are down or have an unusable export root, and remove their files later",
                      fmt::join(workers, ", ")));
    }
    const std::set<std::string> holders = list_keeping_holders(completed_workers_);
    ledger_.stage_success(context_.get_job_id(), completed_workers_, inspected_parts_);
    require_usable_roots(outcomes);
    if (!holders.empty()) {
      throw Error(ErrorCode::kFailed,
                  "an export in directory={} lies only on workers [{}], which are down and keep it; repeat the command "
                  "on their return",
                  request_.directory(), fmt::join(holders, ", "));
    }
    context_.succeed();
  }

  // Returns the workers that fail the job, because they keep an export that none of `inspected_workers` has.
  std::set<std::string> list_keeping_holders(const std::set<std::string>& inspected_workers) {
    // The nightly removal by age must succeed with a machine dead, and its next run finds the export.
    if (request_.has_older_than_seconds()) return {};
    // After a failover, `task_` lacks the exports whose markers the earlier attempt has removed.
    return ledger_.get_holders().list_uninspected_holders(ledger_.get_cleanup_task(context_.get_job_id()),
                                                          inspected_workers);
  }

  // Returns an empty string if each worker has either used all its roots, or been lost.
  static std::string describe_unusable_root(const TaskOutcomes& outcomes) {
    for (const auto& [worker, outcome] : outcomes) {
      const pb::TaskFailure& failure = outcome.report.failure();
      if (!outcome.has_succeeded() && !failure.is_loss()) return attribute_error(worker, failure.error().message());
      const auto& reasons = outcome.report.dataset_result().export_skip_reasons();
      if (!reasons.empty()) return attribute_error(worker, reasons[0]);
    }
    return {};
  }

  static void require_usable_roots(const TaskOutcomes& outcomes) {
    if (const std::string reason = describe_unusable_root(outcomes); !reason.empty()) {
      throw Error(ErrorCode::kFailed, "exported files may remain in a directory that cannot be used: {}", reason);
    }
  }

  std::vector<std::string> list_other_workers(const std::set<std::string>& completed_workers) const {
    std::vector<std::string> workers;
    for (const auto& entry : context_.get_workers()) {
      if (!completed_workers.contains(entry.first)) workers.push_back(entry.first);
    }
    return workers;
  }

  const pb::UnexportRequest request_;
  JobContext& context_;
  ExportLedger& ledger_;
  TaskGroup tasks_;
  pb::ExportTask task_;
  ExportParts inspected_parts_;
  std::set<std::string> directories_;
  // Of the step remove.
  std::set<std::string> completed_workers_;
  int removal_count_ = 0;
};

}  // namespace

std::unique_ptr<Job> create_unexport_job(const pb::UnexportRequest& request, JobContext& context,
                                         ExportLedger& ledger) {
  return std::make_unique<UnexportJob>(request, context, ledger);
}

}  // namespace pipesort::coordinator
