#include "net/transport/shard_selector.h"

#include <algorithm>
#include <utility>

namespace pipesort::net {
namespace {

constexpr Seconds kLoadSampleInterval{0.05};
// A shard is given up when the others would stay this far below the highest load.
constexpr double kHysteresisFactor = 0.75;

}  // namespace

ShardSelector::ShardSelector(std::size_t shard_count, double max_load, GetCpuSeconds get_cpu_seconds)
    : max_load_(max_load),
      get_cpu_seconds_(std::move(get_cpu_seconds)),
      used_count_(max_load == 0 ? shard_count : 1),
      cpu_seconds_(shard_count) {}

std::size_t ShardSelector::select_shard(std::size_t connection_number, Clock::time_point now) {
  if (now - sample_time_ >= kLoadSampleInterval) {
    update_used_count(Seconds(now - std::exchange(sample_time_, now)).count());
  }
  return connection_number % used_count_;
}

// CPU time, unlike elapsed time, stays low on a machine that has no CPU to spare.
void ShardSelector::update_used_count(double elapsed_seconds) {
  double total_load = 0;
  double highest_load = 0;
  for (std::size_t index = 0; index < cpu_seconds_.size(); ++index) {
    const double seconds = get_cpu_seconds_(index);
    const double load = (seconds - std::exchange(cpu_seconds_[index], seconds)) / elapsed_seconds;
    total_load += load;
    highest_load = std::max(highest_load, load);
  }
  if (highest_load >= max_load_) {
    used_count_ = std::min(used_count_ + (used_count_ + 1) / 2, cpu_seconds_.size());
  } else if (total_load < kHysteresisFactor * max_load_ * static_cast<double>(used_count_ - 1)) {
    --used_count_;
  }
}

}  // namespace pipesort::net
