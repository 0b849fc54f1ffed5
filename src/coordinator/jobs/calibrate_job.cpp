#include "coordinator/jobs/create_job.h"
#include "coordinator/jobs/job_support.h"
#include "coordinator/jobs/task_group.h"
#include "coordinator/jobs/worker_selection.h"

namespace pipesort::coordinator {
namespace {

// Below this ratio of concurrent to isolated bandwidth, the disks of a node are reported to share a bottleneck.
constexpr double kSharedBandwidthRatio = 0.8;

double add_read_rates(const google::protobuf::RepeatedPtrField<pb::DiskRates>& disks) {
  double sum = 0;
  for (const pb::DiskRates& rates : disks) sum += rates.read_bytes_per_second();
  return sum;
}

// Measures the disks of all live workers, and then their links. The workers store the results and report them with
// their heartbeats. A worker that fails keeps its earlier measurement.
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
  // All workers send at once, each to a different peer. A second peer keeps one slow receiver from deciding the result.
  void measure_links() {
    has_measured_disks_ = true;
    const WorkerMap& workers = context_.get_workers();
    std::vector<PlacementNode> nodes;
    for (const std::string& name : list_live_workers(workers)) {
      nodes.push_back({name, workers.at(name).failure_domain, {0}});
    }
    const ReplicaPlacement ring(nodes);
    TaskSpecs specs;
    for (std::uint32_t node_index = 0; node_index < nodes.size(); ++node_index) {
      pb::DatasetTaskSpec& spec = specs[nodes[node_index].name];
      spec.mutable_calibrate()->set_step(pb::CalibrateTask::link);
      for (const std::size_t peer_index : {0, 1}) {
        // In a single failure domain this is the worker itself.
        const std::string& peer = nodes[ring.place_file(node_index, peer_index, 2).back().node_index].name;
        spec.mutable_calibrate()->add_peer_workers(peer);
        (*spec.mutable_worker_addresses())[peer] = workers.at(peer).address;
      }
    }
    context_.set_phase("links");
    tasks_.run(std::move(specs), [this](const TaskOutcomes& outcomes) {
      report_outcomes(outcomes);
      if (!failure_.empty()) throw Error(ErrorCode::kFailed, "calibration is incomplete: {}", failure_);
      context_.succeed();
    });
  }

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
