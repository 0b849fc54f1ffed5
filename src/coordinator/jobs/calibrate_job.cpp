#include "coordinator/health/network_measurement.h"
#include "coordinator/jobs/create_job.h"
#include "coordinator/tasks/job_support.h"
#include "coordinator/tasks/task_group.h"
#include "coordinator/tasks/worker_selection.h"

namespace pipesort::coordinator {
namespace {

// Below this ratio of concurrent to isolated bandwidth, the disks of a node are reported to share a bottleneck.
constexpr double kSharedBandwidthRatio = 0.8;

double add_read_rates(const google::protobuf::RepeatedPtrField<pb::DiskRates>& disks) {
  double sum = 0;
  for (const pb::DiskRates& rates : disks) sum += rates.read_bytes_per_second();
  return sum;
}

// Measures the disks of all live workers, and then their links and uplinks. The workers store the results and report
// them with their heartbeats. A worker that fails keeps its earlier measurement.
class CalibrateJob final : public Job {
 public:
  explicit CalibrateJob(JobContext& context) : context_(context), tasks_(context) {}

  void start() override {
    TaskSpecs specs;
    for (const std::string& worker : list_live_workers(context_.get_workers())) {
      specs[worker].mutable_calibrate()->set_step(pb::CalibrateTask::disks);
    }
    context_.set_phase("disks");
    tasks_.run(std::move(specs), [this](const TaskOutcomes& outcomes) {
      report_outcomes(outcomes);
      measure_links();
    });
  }

  void fill_status(pb::JobStatus& status) const override { status.set_progress(has_measured_disks_ ? 0.8 : 0); }

 private:
  void measure_links() {
    has_measured_disks_ = true;
    context_.set_phase("links");
    tasks_.run(plan_link_measurement(list_workers()), [this](const TaskOutcomes& outcomes) {
      report_outcomes(outcomes);
      tasks_.run(plan_uplink_measurement(list_workers()), std::bind_front(&CalibrateJob::store_uplinks, this));
    });
  }

  void store_uplinks(const TaskOutcomes& measurements) {
    report_outcomes(measurements);
    std::map<std::string, double> shares;
    for (const auto& [worker, outcome] : measurements) {
      shares[worker] = outcome.report.dataset_result().uplink_share_bytes_per_second();
    }
    tasks_.run(plan_uplink_storage(list_workers(), shares), [this](const TaskOutcomes& outcomes) {
      report_outcomes(outcomes);
      if (!failure_.empty()) throw Error(ErrorCode::kFailed, "calibration is incomplete: {}", failure_);
      context_.succeed();
    });
  }

  std::vector<const WorkerInfo*> list_workers() const { return list_measurable_workers(context_.get_workers()); }

  void report_outcomes(const TaskOutcomes& outcomes) {
    if (failure_.empty()) failure_ = describe_first_failure(outcomes);
    for (const auto& [worker, outcome] : outcomes) {
      const double concurrent_rate = add_read_rates(outcome.report.dataset_result().concurrent_disk_rates());
      const double isolated_rate = add_read_rates(outcome.report.dataset_result().isolated_disk_rates());
      if (concurrent_rate >= kSharedBandwidthRatio * isolated_rate) continue;
      context_.add_event("disks_share_bandwidth",
                         fmt::format("worker {}: the disks read {:.1f} MB/s together, but {:.1f} MB/s one at a time",
                                     worker, concurrent_rate / 1e6, isolated_rate / 1e6));
    }
  }

  JobContext& context_;
  TaskGroup tasks_;
  std::string failure_;
  bool has_measured_disks_ = false;
};

}  // namespace

std::unique_ptr<Job> create_calibrate_job(JobContext& context) { return std::make_unique<CalibrateJob>(context); }

}  // namespace pipesort::coordinator
