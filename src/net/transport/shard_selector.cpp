#include "net/transport/shard_selector.h"

#include <ctime>
#include <utility>

namespace pipesort::net {
namespace {

constexpr double kLoadSampleSeconds = 0.05;

double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return Seconds(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec)).count();
}

}  // namespace

std::optional<std::size_t> ShardSelector::select_shard(Service service) {
  if (shard_count_ == 1) return 0;
  if (measure_load() < activation_load_) return std::nullopt;
  // Shard 0 comes last, because it also runs the posted functions.
  return ++assigned_connection_counts_[service] % shard_count_;
}

// CPU time, unlike elapsed time, stays low on a machine that has no CPU to spare.
double ShardSelector::measure_load() {
  if (sample_stopwatch_.get_seconds() >= kLoadSampleSeconds) {
    const double cpu_seconds = get_thread_cpu_seconds();
    load_ = (cpu_seconds - std::exchange(sample_cpu_seconds_, cpu_seconds)) / sample_stopwatch_.restart();
  }
  return load_;
}

}  // namespace pipesort::net
