#include <algorithm>

#include "io/disk/calibration.h"
#include "net/rpc/link_calibration.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

constexpr std::chrono::milliseconds kLinkDuration{1000};
constexpr std::chrono::milliseconds kQuickLinkDuration{200};
// Lasts hundreds of round trips at 10 Gb/s, and bounds the CPU time on loopback.
constexpr std::size_t kQuickLinkBytes = 48 * kMiB;
constexpr std::chrono::milliseconds kUplinkDuration{1500};

std::vector<std::string> list_peer_addresses(const pb::DatasetTaskSpec& spec) {
  std::vector<std::string> addresses;
  for (const std::string& peer : spec.calibrate().peer_workers()) addresses.push_back(spec.worker_addresses().at(peer));
  return addresses;
}

void measure_disks(TaskRun& run, const std::stop_token& stop) {
  const WorkerContext& context = run.get_context();
  const io::DiskCalibration disks =
      io::calibrate_disks(*context.disks, *context.storage.arena, io::CalibrationMode::kFull, stop);
  pb::NodeHardware hardware = context.hardware;
  hardware.mutable_disks()->Assign(disks.together.begin(), disks.together.end());
  pb::DatasetTaskResult result;
  *result.mutable_concurrent_disk_rates() = hardware.disks();
  result.mutable_isolated_disk_rates()->Assign(disks.alone.begin(), disks.alone.end());
  run.add_result(result);
  context.store_hardware(hardware);
}

void measure_link(TaskRun& run, const std::stop_token& stop) {
  const WorkerContext& context = run.get_context();
  const bool is_quick = run.get_spec().calibrate().is_quick();
  double rate = 0;
  for (const std::string& address : list_peer_addresses(run.get_spec())) {
    rate = std::max(
        rate, net::measure_link_rate(*context.storage.transport, address, is_quick ? kQuickLinkDuration : kLinkDuration,
                                     stop, is_quick ? kQuickLinkBytes : SIZE_MAX));
  }
  pb::NodeHardware hardware = context.hardware;
  hardware.set_link_bytes_per_second(rate);
  is_quick ? context.set_network_rates(hardware) : context.store_hardware(hardware);
}

void measure_uplink(TaskRun& run, const std::stop_token& stop) {
  pb::DatasetTaskResult result;
  result.set_uplink_share_bytes_per_second(net::measure_uplink_share(
      *run.get_context().storage.transport, list_peer_addresses(run.get_spec()), kUplinkDuration, stop));
  run.add_result(result);
}

void store_uplink(TaskRun& run) {
  pb::NodeHardware hardware = run.get_context().hardware;
  hardware.set_uplink_bytes_per_second(run.get_spec().calibrate().uplink_bytes_per_second());
  run.get_context().set_network_rates(hardware);
}

}  // namespace

void run_calibrate_task(TaskRun& run, const std::stop_token& stop) {
  switch (const pb::CalibrateTask::Step step = run.get_spec().calibrate().step()) {
    case pb::CalibrateTask::disks:
      return measure_disks(run, stop);
    case pb::CalibrateTask::link:
      return measure_link(run, stop);
    case pb::CalibrateTask::uplink:
      return measure_uplink(run, stop);
    case pb::CalibrateTask::store_uplink:
      return store_uplink(run);
    default:
      throw InvalidInputError("calibration step={} is not known", static_cast<int>(step));
  }
}

}  // namespace pipesort::worker
