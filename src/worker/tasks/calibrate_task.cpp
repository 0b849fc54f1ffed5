#include <algorithm>

#include "io/calibration.h"
#include "net/rpc/link_calibration.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

constexpr std::chrono::milliseconds kLinkMeasurementDuration{1000};

}  // namespace

void run_calibrate_task(TaskRun& run, const std::stop_token& stop) {
  const WorkerContext& context = run.get_context();
  const pb::CalibrateTask& task = run.get_spec().calibrate();
  // Its memory_bytes was measured at process start, when the arena was sized.
  pb::NodeHardware hardware = context.hardware;
  if (task.step() == pb::CalibrateTask::disks) {
    const io::DiskCalibration disks =
        io::calibrate_disks(*context.disks, *context.storage.arena, io::CalibrationMode::kFull, stop);
    hardware.mutable_disks()->Assign(disks.together.begin(), disks.together.end());
    pb::DatasetTaskResult result;
    *result.mutable_concurrent_disk_rates() = hardware.disks();
    result.mutable_isolated_disk_rates()->Assign(disks.alone.begin(), disks.alone.end());
    run.add_result(result);
  } else {
    double rate = 0;
    for (const std::string& peer : task.peer_workers()) {
      const std::string& address = run.get_spec().worker_addresses().at(peer);
      rate =
          std::max(rate, net::measure_link_rate(*context.storage.transport, address, kLinkMeasurementDuration, stop));
    }
    hardware.set_link_bytes_per_second(rate);
  }
  context.store_hardware(hardware);
}

}  // namespace pipesort::worker
