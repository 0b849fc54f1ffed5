#include "io/disk/write_placement.h"

#include <algorithm>

#include "util/numeric.h"

namespace pipesort::io {
namespace {

double get_remaining_seconds(const DiskLoad& load) {
  return static_cast<double>(load.read_bytes + load.queued_write_bytes) / load.bytes_per_second;
}

// Removes the disks that get no share of `write_bytes`, and returns the time at which the others finish.
// `loads` must ascend by remaining time.
double balance_writes(std::vector<DiskLoad>& loads, double write_bytes) {
  double total_bytes = write_bytes;
  double total_rate = 0;
  std::size_t writer_count = 0;
  for (const DiskLoad& load : loads) {
    if (writer_count > 0 && get_remaining_seconds(load) >= total_bytes / total_rate) break;
    total_bytes += static_cast<double>(load.read_bytes + load.queued_write_bytes);
    total_rate += load.bytes_per_second;
    ++writer_count;
  }
  loads.resize(writer_count);
  return total_bytes / total_rate;
}

}  // namespace

std::size_t choose_write_target(std::vector<DiskLoad> loads, std::uint64_t bytes, std::uint64_t future_write_bytes,
                                DiskPolicy policy) {
  if (policy == DiskPolicy::kSeparateRoles) {
    std::ranges::stable_sort(loads, {}, &DiskLoad::read_bytes);
    loads.resize(divide_rounding_up(loads.size(), 2));
  }
  std::ranges::stable_sort(loads, {}, get_remaining_seconds);
  const std::uint64_t write_bytes = std::max<std::uint64_t>(bytes, 1);
  const double finish_seconds = balance_writes(loads, static_cast<double>(std::max(future_write_bytes, write_bytes)));
  // Writers have too few buffers for queues in proportion to the shares, so a slow disk would never get its turn.
  const auto idle = std::ranges::find_if(loads, [&](const DiskLoad& load) {
    return get_remaining_seconds(load) == 0 &&
           static_cast<double>(write_bytes) < finish_seconds * load.bytes_per_second;
  });
  if (idle != loads.end()) return idle->disk_index;
  const auto get_share_per_queued_byte = [&](const DiskLoad& load) {
    const double share_bytes = (finish_seconds - get_remaining_seconds(load)) * load.bytes_per_second;
    return share_bytes / static_cast<double>(load.queued_write_bytes + write_bytes);
  };
  return std::ranges::max_element(loads, {}, get_share_per_queued_byte)->disk_index;
}

}  // namespace pipesort::io
