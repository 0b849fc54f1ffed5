#include "coordinator/jobs/export_job.h"
#include "coordinator/jobs/export_job_base.h"
#include "coordinator/jobs/export_selection.h"
#include "coordinator/jobs/object_export_job.h"
#include "coordinator/tasks/worker_selection.h"

namespace pipesort::coordinator {
namespace {

// Succeeds if the files that an earlier attempt has exported are intact. It cannot write them again.
class ExportCheckJob final : public Job {
 public:
  ExportCheckJob(JobContext& context, ClusterState& cluster, const pb::JobRecord& record)
      : context_(context), cluster_(cluster), record_(record), tasks_(context) {}

  void start() override {
    inspection_ = make_export_inspection(cluster_.history, record_);
    context_.set_phase("inspect");
    TaskSpecs specs;
    for (const std::string& worker : list_live_workers(context_.get_workers()))
      *specs[worker].mutable_export_() = inspection_;
    tasks_.run(std::move(specs), std::bind_front(&ExportCheckJob::check_files, this));
  }

  void fill_status(pb::JobStatus& status) const override {
    status.set_record_size(marker_.record_size());
    status.set_record_count(marker_.record_count());
    status.set_checksum(marker_.checksum());
  }

 private:
  void check_files(const TaskOutcomes& outcomes) {
    const std::vector<SelectedExport> exports = select_exports(context_, cluster_.exports, inspection_, outcomes);
    const SelectedExport* const own = find_own_export(exports, record_);
    const pb::ExportMarker* const marker = own != nullptr ? own->find_intact_marker() : nullptr;
    if (marker == nullptr) fail_export_check(context_, cluster_, record_);
    marker_ = *marker;
    context_.keep_result();
  }

  JobContext& context_;
  ClusterState& cluster_;
  const pb::JobRecord& record_;
  TaskGroup tasks_;
  pb::ExportTask inspection_;
  pb::ExportMarker marker_;
};

}  // namespace

std::unique_ptr<Job> create_export_check_job(JobContext& context, ClusterState& cluster, const pb::JobRecord& record) {
  if (is_object_export(record)) return create_object_export_job(context, cluster, record);
  return std::make_unique<ExportCheckJob>(context, cluster, record);
}

}  // namespace pipesort::coordinator
