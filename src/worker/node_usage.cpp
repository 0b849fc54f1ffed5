#include "worker/node_usage.h"

#include <sys/resource.h>

#include "io/small_file.h"
#include "util/concurrency/blocked_time.h"
#include "util/numeric.h"

namespace pipesort::worker {
namespace {

double convert_to_seconds(const timeval& time) {
  return Seconds(std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec)).count();
}

// ru_maxrss would include the memory of the parent process before execve(). Returns zero without /proc.
std::uint64_t read_peak_rss_bytes() {
  constexpr std::string_view kField = "\nVmHWM:";
  const std::string status = io::try_read_small_file("/proc/self/status");
  const std::size_t index = status.find(kField);
  return index == std::string::npos ? 0 : std::stoull(status.substr(index + kField.size())) * kKiB;
}

}  // namespace

pb::NodeUsage measure_usage(const io::DiskSet& disks, const net::Transport& transport) {
  pb::NodeUsage usage;
  for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
    *usage.add_disks() = disks.get_disk(index).get_usage();
    usage.add_queued_write_bytes(disks.get_disk(index).get_queued_bytes(io::IoDirection::kWrite));
  }
  const net::LinkUsage link = transport.get_link_usage();
  usage.set_link_bytes_sent(link.bytes_sent);
  usage.set_link_bytes_received(link.bytes_received);
  usage.set_uplink_bytes_sent(link.uplink_bytes_sent);
  usage.set_uplink_bytes_received(link.uplink_bytes_received);
  rusage process{};
  getrusage(RUSAGE_SELF, &process);
  usage.set_cpu_seconds(convert_to_seconds(process.ru_utime) + convert_to_seconds(process.ru_stime));
  usage.set_peak_rss_bytes(read_peak_rss_bytes());
  for (std::size_t index = 0; index < kBlockerCount; ++index)
    usage.add_blocked_seconds(get_blocked_seconds(static_cast<Blocker>(index)));
  return usage;
}

pb::NodeUsage subtract_usage(pb::NodeUsage usage, const pb::NodeUsage& start) {
  for (int index = 0; index < start.disks_size(); ++index) {
    pb::DiskUsage& disk = *usage.mutable_disks(index);
    disk.set_bytes_read(disk.bytes_read() - start.disks(index).bytes_read());
    disk.set_bytes_written(disk.bytes_written() - start.disks(index).bytes_written());
    disk.set_seek_count(disk.seek_count() - start.disks(index).seek_count());
    disk.set_busy_seconds(disk.busy_seconds() - start.disks(index).busy_seconds());
  }
  usage.set_link_bytes_sent(usage.link_bytes_sent() - start.link_bytes_sent());
  usage.set_link_bytes_received(usage.link_bytes_received() - start.link_bytes_received());
  usage.set_uplink_bytes_sent(usage.uplink_bytes_sent() - start.uplink_bytes_sent());
  usage.set_uplink_bytes_received(usage.uplink_bytes_received() - start.uplink_bytes_received());
  usage.set_cpu_seconds(usage.cpu_seconds() - start.cpu_seconds());
  usage.clear_blocked_seconds();
  usage.clear_queued_write_bytes();
  return usage;
}

}  // namespace pipesort::worker
