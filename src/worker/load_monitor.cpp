#include "worker/load_monitor.h"

#include <algorithm>
#include <sstream>

#include "io/paths.h"
#include "io/small_file.h"

namespace pipesort::worker {
namespace {

// Returns, by thread ID, the time in which each thread has run or has waited for a core or for its cgroup's quota.
// CPU time alone would make a starved process look idle.
std::map<std::string, double> read_runnable_seconds() {
  const std::filesystem::path directory = "/proc/self/task";
  std::map<std::string, double> seconds_by_thread;
  for (const std::string& thread_id : io::list_names(directory)) {
    double run_ns = 0;
    double wait_ns = 0;
    std::istringstream(io::try_read_small_file(directory / thread_id / "schedstat")) >> run_ns >> wait_ns;
    seconds_by_thread[thread_id] = (run_ns + wait_ns) / 1e9;
  }
  return seconds_by_thread;
}

}  // namespace

pb::NodeLoad LoadMonitor::measure_load(const pb::NodeUsage& usage) {
  try {
    update_cpu_times();
  } catch (const IoError&) {
    // The process has no free descriptor. The next measurement covers this interval.
  }
  std::uint64_t byte_count = usage.link_bytes_sent() + usage.link_bytes_received();
  for (const pb::DiskUsage& disk : usage.disks()) byte_count += disk.bytes_read() + disk.bytes_written();
  cpu_.set_bytes(byte_count);
  pb::NodeLoad load;
  load.set_seconds(Seconds(Clock::now().time_since_epoch()).count());
  load.set_cpu_seconds(usage.cpu_seconds());
  *load.mutable_cpu() = cpu_;
  link_monitor_.fill_load(load);
  return load;
}

// The processor is busy if one thread is always runnable, or as many as the worker has cores.
void LoadMonitor::update_cpu_times() {
  std::map<std::string, double> previous_seconds = std::exchange(runnable_seconds_, read_runnable_seconds());
  double total_seconds = 0;
  double max_seconds = 0;
  for (const auto& [thread_id, seconds] : runnable_seconds_) {
    const double added_seconds = std::max(0.0, seconds - previous_seconds[thread_id]);
    total_seconds += added_seconds;
    max_seconds = std::max(max_seconds, added_seconds);
  }
  cpu_.set_queue_seconds(cpu_.queue_seconds() + total_seconds);
  cpu_.set_busy_seconds(cpu_.busy_seconds() +
                        std::min(stopwatch_.restart(), std::max(max_seconds, total_seconds / thread_count_)));
}

}  // namespace pipesort::worker
