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
    *task_.mutable_marker() = make_export_marker(context_.get_job_id());
    if (request_.has_older_than_seconds()) {
      task_.set_max_unix_ms(static_cast<std::int64_t>(ledger_.get_next_attempt()) -
                            static_cast<std::int64_t>(request_.older_than_seconds() * 1e3));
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
    for (const std::string& worker : list_live_workers(context_.get_workers()))
      *specs[worker].mutable_export_() = task_;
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
    if (directories_.empty() && !request_.has_older_than_seconds() && !ledger_.has_begun(context_.get_job_id()) &&
        list_pending_workers(outcomes).empty()) {
      throw NotFoundError("no worker has an export in directory={}", request_.directory());
    }
    refuse_imported_export_files(context_, task_, outcomes);
    if (request_.dry_run()) return context_.succeed();
    task_.mutable_marker()->set_attempt(ledger_.begin_attempt(task_));
    run_step(pb::ExportTask::remove, std::bind_front(&UnexportJob::finish, this));
  }

  void finish(const TaskOutcomes& outcomes) {
    if (const std::vector<std::string> workers = list_pending_workers(outcomes); !workers.empty()) {
      context_.add_event(
          "unexport_deferred",
          fmt::format("workers [{}] are down or have an unusable export root, and remove their files later",
                      fmt::join(workers, ", ")));
    }
    ledger_.stage_success(context_.get_job_id(), list_completed_workers(outcomes));
    context_.succeed();
  }

  std::vector<std::string> list_pending_workers(const TaskOutcomes& outcomes) const {
    const std::set<std::string> completed_workers = list_completed_workers(outcomes);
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
  std::set<std::string> directories_;
};

}  // namespace

std::unique_ptr<Job> create_unexport_job(const pb::UnexportRequest& request, JobContext& context,
                                         ExportLedger& ledger) {
  return std::make_unique<UnexportJob>(request, context, ledger);
}

}  // namespace pipesort::coordinator
