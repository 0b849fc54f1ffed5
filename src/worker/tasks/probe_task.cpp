#include <atomic>
#include <ctime>

#include "net/rpc/link_calibration.h"
#include "util/clock.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

constexpr std::chrono::milliseconds kLinkProbeDuration{1000};
// Several periods of a cgroup's CPU quota.
constexpr double kCpuProbeSeconds = 0.5;
constexpr std::uint64_t kWordsPerBatch = 4096;

double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return Seconds(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec)).count();
}

// The threads hash with scalar instructions, so the result does not depend on the instruction set.
pb::ProbeResult probe_processor(std::uint32_t thread_count, const std::stop_token& stop) {
  std::atomic<std::uint64_t> hash = 1;
  std::atomic<double> byte_count = 0;
  std::atomic<double> cpu_seconds = 0;
  const Stopwatch stopwatch;
  ThreadGroup threads(stop);
  for (std::uint32_t index = 0; index < thread_count; ++index) {
    threads.spawn("probe", [&](const std::stop_token& /*thread_stop*/) {
      do {
        std::uint64_t word = hash;
        for (std::uint64_t count = 0; count < kWordsPerBatch; ++count) word = mix_bits(word);
        hash = word;
        byte_count += kWordsPerBatch * sizeof(word);
      } while (stopwatch.get_seconds() < kCpuProbeSeconds);
      cpu_seconds += get_thread_cpu_seconds();
    });
  }
  threads.join();
  pb::ProbeResult result;
  result.set_bytes_per_second(byte_count / stopwatch.get_seconds());
  result.set_bytes_per_cpu_second(byte_count / cpu_seconds);
  return result;
}

}  // namespace

void run_probe_task(TaskRun& run, const std::stop_token& stop) {
  const WorkerContext& context = run.get_context();
  const pb::ProbeTask& task = run.get_spec().probe();
  pb::DatasetTaskResult result;
  if (!task.check_addresses().empty()) {
    const std::vector<std::string> addresses(task.check_addresses().begin(), task.check_addresses().end());
    result.mutable_probe()->set_bytes_per_second(
        net::check_link_rate(*context.storage.transport, addresses, task.sufficient_bytes_per_second(), stop));
  } else if (task.peer_address().empty()) {
    *result.mutable_probe() =
        probe_processor(std::clamp(task.thread_count(), 1U, context.hardware.thread_count()), stop);
  } else {
    result.mutable_probe()->set_bytes_per_second(
        net::measure_link_rate(*context.storage.transport, task.peer_address(), kLinkProbeDuration, stop));
  }
  run.add_result(result);
}

}  // namespace pipesort::worker
