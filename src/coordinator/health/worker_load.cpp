#include "coordinator/health/worker_load.h"

#include "util/numeric.h"

namespace pipesort::coordinator {
namespace {

// A part below both of these only handles control messages, which say nothing about its rate.
constexpr double kIdleBytesPerSecond = 256 * kKiB;
constexpr double kIdleBusyFraction = 0.5;

}  // namespace

void WorkerLoad::PartMeters::add_interval(const pb::PartLoad& start, const pb::PartLoad& end, double seconds) {
  const auto byte_count = static_cast<double>(subtract_saturating(end.bytes(), start.bytes()));
  const double busy_time = end.busy_seconds() - start.busy_seconds();
  bytes.add_sample(byte_count, seconds);
  busy_seconds.add_sample(busy_time, seconds);
  queue_seconds.add_sample(end.queue_seconds() - start.queue_seconds(), seconds);
  if (byte_count > kIdleBytesPerSecond * seconds || busy_time > kIdleBusyFraction * seconds) {
    busy_bytes.add_sample(byte_count, busy_time);
  }
}

void WorkerLoad::add_report(const pb::NodeLoad& load, const pb::NodeUsage& usage) {
  double disk_busy_seconds = 0;
  for (const pb::DiskUsage& disk : usage.disks()) disk_busy_seconds += disk.busy_seconds() / usage.disks_size();
  const double seconds = load.seconds() - previous_load_.seconds();
  if (previous_load_.seconds() > 0 && seconds > 0) {
    parts_[kCpu].add_interval(previous_load_.cpu(), load.cpu(), seconds);
    parts_[kSend].add_interval(previous_load_.send(), load.send(), seconds);
    parts_[kReceive].add_interval(previous_load_.receive(), load.receive(), seconds);
    cpu_seconds_.add_sample(load.cpu_seconds() - previous_load_.cpu_seconds(), seconds);
    disk_busy_seconds_.add_sample(disk_busy_seconds - previous_disk_busy_seconds_, seconds);
  }
  previous_load_ = load;
  previous_disk_busy_seconds_ = disk_busy_seconds;
}

PartMeans WorkerLoad::get_means(Part part) const {
  const PartMeters& meters = parts_[part];
  return {.bytes_per_second = meters.bytes.get_rate(),
          .busy_fraction = meters.busy_seconds.get_rate(),
          .queue_length = meters.queue_seconds.get_rate(),
          .bytes_per_busy_second = meters.busy_bytes.get_rate()};
}

}  // namespace pipesort::coordinator
