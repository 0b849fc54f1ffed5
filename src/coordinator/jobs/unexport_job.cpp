#include <cmath>

#include "coordinator/jobs/export_job.h"
#include "coordinator/jobs/export_selection.h"
#include "coordinator/tasks/job_support.h"
#include "coordinator/tasks/worker_selection.h"
#include "net/s3/object_url.h"
#include "storage/files/export_generation_path.h"

namespace pipesort::coordinator {
namespace {

constexpr int kMaxListedDirectoryCount = 1000;
// 100 years.
constexpr double kMaxAgeSeconds = 3.2e9;

// Commits the tombstones of the selected exports, and has the live workers delete them. The garbage collector repeats
// that for the others.
class UnexportJob final : public Job {
 public:
  UnexportJob(JobContext& context, ClusterState& cluster, const pb::JobRecord& record)
      : context_(context), cluster_(cluster), record_(record), tasks_(context) {
    if (net::is_object_url(request_.directory())) {
      throw InvalidInputError(
          "unexport does not apply to directory={}; delete its _SUCCESS and then its other objects in the store",
          request_.directory());
    }
    validate_worker_path("directory", request_.directory());
    const double age_seconds = request_.older_than_seconds();
    if (std::isnan(age_seconds) || age_seconds < 0 || age_seconds > kMaxAgeSeconds) {
      throw InvalidInputError("older_than_seconds={}, expected 0 to {}", age_seconds, kMaxAgeSeconds);
    }
  }

  void start() override {
    if (!request_.dry_run()) registry_.commit_abandonment();
    inspection_ = make_export_inspection(cluster_.history, record_);
    if (request_.has_older_than_seconds()) {
      inspection_.set_max_unix_ms(
          registry_.get_max_attempt_of_age(static_cast<std::int64_t>(request_.older_than_seconds() * 1e3)));
    }
    context_.set_phase("inspect");
    TaskSpecs specs;
    for (const std::string& worker : list_live_workers(context_.get_workers())) {
      pb::ExportTask& task = *specs[worker].mutable_export_() = inspection_;
      if (!request_.dry_run()) *task.mutable_cleanups() = registry_.list_cleanups(worker);
    }
    tasks_.run(std::move(specs), std::bind_front(&UnexportJob::commit_removals, this));
  }

  void fill_status(pb::JobStatus& status) const override {
    status.clear_export_directories();
    for (const std::string& name : names_) {
      if (status.export_directories_size() == kMaxListedDirectoryCount) break;
      status.add_export_directories(name);
    }
  }

 private:
  void commit_removals(const TaskOutcomes& outcomes) {
    inspections_ = outcomes;
    exports_ = select_exports(context_, registry_, inspection_, inspections_);
    for (const SelectedExport& selected : exports_) names_.insert(selected.names.begin(), selected.names.end());
    // After a failover, the earlier leader may have removed the export.
    if (exports_.empty() && !request_.has_older_than_seconds() && !registry_.has_begun(context_.get_job_id())) {
      throw_missing_export();
    }
    refuse_pinned_exports(context_, exports_);
    if (request_.dry_run() || exports_.empty()) {
      require_usable_roots(inspections_);
      return context_.succeed();
    }
    stage_export_removals(registry_, exports_, list_completed_workers(inspections_));
    registry_.commit_removals(context_.get_job_id());
    remove_files();
  }

  [[noreturn]] void throw_missing_export() const {
    require_usable_roots(inspections_);
    const std::vector<std::string> workers = list_other_workers(list_completed_workers(inspections_));
    if (workers.empty()) throw NotFoundError("no worker has an export in directory={}", request_.directory());
    // They may have a plain export, or one that is newer than a restored catalog.
    throw RefusedError("no worker that is up has an export in directory={}, and workers [{}] are down",
                       request_.directory(), fmt::join(workers, ", "));
  }

  void remove_files() {
    context_.set_phase("remove");
    std::set<std::uint64_t> ids;
    for (const SelectedExport& selected : exports_) ids.insert(selected.generation.id());
    TaskSpecs specs;
    for (const std::string& worker : list_live_workers(context_.get_workers())) {
      pb::ExportTask& task = *specs[worker].mutable_export_();
      task.set_step(pb::ExportTask::remove);
      for (const pb::ExportGeneration& cleanup : registry_.list_cleanups(worker)) {
        if (ids.contains(cleanup.id())) *task.add_cleanups() = cleanup;
      }
      if (inspections_.contains(worker)) add_plain_exports(get_export_result(inspections_.at(worker)), task);
    }
    tasks_.run(std::move(specs), std::bind_front(&UnexportJob::finish, this));
  }

  static void add_plain_exports(const pb::ExportResult& inspection, pb::ExportTask& task) {
    for (const pb::FoundExport& found : inspection.exports()) {
      if (!found.is_selected() || storage::find_generation_id(found.path().relative())) continue;
      task.add_paths(found.path().absolute());
      task.add_plain_export_ids(found.export_id());
    }
  }

  void finish(const TaskOutcomes& outcomes) {
    for (const auto& [worker, outcome] : outcomes)
      registry_.record_cleanups(worker, outcome.spec.export_(), get_export_result(outcome));
    const std::set<std::string> completed_workers = list_completed_workers(outcomes);
    registry_.stage_cleanup_progress();
    if (const std::vector<std::string> workers = list_other_workers(completed_workers); !workers.empty()) {
      context_.add_event(
          "unexport_deferred",
          fmt::format("workers [{}] are down or have an unusable export root, and remove their generations later, but "
                      "keep plain exports",
                      fmt::join(workers, ", ")));
    }
    require_usable_roots(inspections_);
    require_usable_roots(outcomes);
    // The nightly removal by age must succeed with a machine dead, and its next run finds the export.
    const std::set<std::string> holders = list_keeping_holders(exports_, completed_workers);
    if (!holders.empty() && !request_.has_older_than_seconds()) {
      throw Error(ErrorCode::kFailed,
                  "workers [{}] are down, and keep their parts of the export of an earlier release in directory={}; "
                  "repeat the command on their return",
                  fmt::join(holders, ", "), request_.directory());
    }
    context_.succeed();
  }

  // Returns an empty string if each worker has either used all its roots, or been lost.
  static std::string describe_unusable_root(const TaskOutcomes& outcomes) {
    for (const auto& [worker, outcome] : outcomes) {
      const pb::TaskFailure& failure = outcome.report.failure();
      if (!outcome.has_succeeded() && !failure.is_loss()) return attribute_error(worker, failure.error().message());
      const auto& reasons = get_export_result(outcome).skip_reasons();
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

  JobContext& context_;
  ClusterState& cluster_;
  ExportRegistry& registry_ = cluster_.exports;
  const pb::JobRecord& record_;
  const pb::UnexportRequest request_ = record_.status().request().unexport();
  TaskGroup tasks_;
  pb::ExportTask inspection_;
  TaskOutcomes inspections_;
  std::vector<SelectedExport> exports_;
  std::set<std::string> names_;
};

}  // namespace

std::unique_ptr<Job> create_unexport_job(JobContext& context, ClusterState& cluster, const pb::JobRecord& record) {
  return std::make_unique<UnexportJob>(context, cluster, record);
}

}  // namespace pipesort::coordinator
