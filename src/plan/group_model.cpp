#include "plan/group_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "plan/bucket_settings.h"
#include "plan/groups/disk_shares.h"
#include "plan/groups/group_layout.h"
#include "record/sort_key.h"
#include "util/error.h"

namespace pipesort::plan {
namespace {

constexpr double kRoundStartSeconds = 0.5;
constexpr double kRoundStartSecondsPerNode = 0.005;
// Measured on 50 and on 400 workers; see journal/recovery-on-400-machines.md.
constexpr double kRoundEndSecondsPerNode = 0.025;
constexpr double kMaxRoundEndSeconds = 10;
// Disks seek between buckets and the other files, and wait at the start and the end of a round.
constexpr double kGroupDiskTimeFactor = 1.04;

// The mean memory of the holders.
struct HolderMemory {
  // For the records that wait for their segments, which are never compressed.
  double open_bytes = 0;
  double total_bytes = 0;
  // The records that the holder with the least memory never spills.
  double min_resident_bytes = HUGE_VAL;
};

HolderMemory estimate_holder_memory(std::span<const pb::NodeHardware> nodes, const SortShape& shape,
                                    std::span<const std::uint32_t> group_sizes) {
  const pb::NodeHardware& smallest = *std::ranges::min_element(nodes, {}, &pb::NodeHardware::memory_bytes);
  const GroupRoundShapes shapes =
      make_group_round_shapes(make_round_shape(nodes, shape, pb::ExchangeRoute::direct), group_sizes.size(),
                              std::ranges::max(group_sizes), smallest.memory_bytes());
  const std::uint32_t step_count = choose_bucket_step_count(nodes, shapes);
  HolderMemory memory;
  for (const pb::NodeHardware& node : nodes) {
    const pb::HolderSpec holder = choose_holder_settings(node, shapes, step_count);
    const double page_bytes = static_cast<double>(holder.page_bytes()) / static_cast<double>(nodes.size());
    memory.open_bytes += static_cast<double>(step_count * holder.segment_page_count()) / 2 * page_bytes;
    memory.total_bytes += static_cast<double>(holder.page_count()) * page_bytes;
    const std::size_t resident_bytes = get_store_settings(holder).get_max_resident_page_count() *
                                       round_down(holder.page_bytes(), shape.record_size + record::kOrdinalSize);
    memory.min_resident_bytes = std::min(memory.min_resident_bytes, static_cast<double>(resident_bytes));
  }
  return memory;
}

}  // namespace

GroupPrediction predict_groups(std::span<const pb::NodeHardware> nodes, std::span<const NodeInput> inputs,
                               const SortShape& shape, const SortScenario& scenario) {
  std::vector<std::string> racks(nodes.size());
  std::ranges::transform(scenario.uplinks, racks.begin(), &Uplink::rack);
  const std::vector<std::uint32_t> group_sizes = count_group_members(assign_merge_groups(racks));
  const std::vector<NodeModel> models = make_node_models(nodes, inputs, shape, scenario, pb::ExchangeRoute::direct);
  const double range_bytes = shape.get_bytes() * shape.sorted_fraction / static_cast<double>(nodes.size());
  const double tagged_bytes = range_bytes * (1 + static_cast<double>(record::kOrdinalSize) / shape.record_size);
  const HolderMemory memory = estimate_holder_memory(nodes, shape, group_sizes);
  const double ratio = tagged_bytes > memory.total_bytes ? models[models.size() / 2].get_compression_ratio() : 1;
  const auto get_costs = [&](pb::RoundKind kind) {
    std::vector<pb::RoundCosts> costs;
    costs.reserve(models.size());
    for (const NodeModel& model : models) costs.push_back(model.get_group_costs(range_bytes, kind, ratio > 1));
    return find_limiting_costs(costs, /*ignored_fraction=*/0.5);
  };

  GroupPrediction sort{.sample = models.front().predict_sample(),
                       .commit = models.front().predict_commit(),
                       .costs = get_costs(pb::distribution_round),
                       .node_count = nodes.size(),
                       .group_size = std::ranges::min(group_sizes)};
  sort.spilled_bytes_per_node =
      std::max(0.0, (tagged_bytes - memory.open_bytes) / ratio + memory.open_bytes - memory.total_bytes);
  const double spilled_fraction = sort.spilled_bytes_per_node * ratio / tagged_bytes;
  sort.distribution = predict_time(
      sort.costs, Work{.first_read = 1, .rebuild = 1, .exchange = 1, .spill = spilled_fraction}, kGroupDiskTimeFactor);
  sort.merge = predict_time(get_costs(pb::merge_round),
                            Work{.second_read = spilled_fraction, .exchange = 1, .output = 1}, kGroupDiskTimeFactor);
  if (shape.largest_range_factor > 0) {
    // Its records come from all holders, so its owner only receives and writes them.
    const WorkTime largest = predict_time(
        models.front().get_group_costs(shape.largest_range_factor * range_bytes, pb::merge_round, ratio > 1),
        Work{.exchange = 1, .output = 1}, kGroupDiskTimeFactor);
    if (largest.seconds > sort.merge.seconds) sort.merge = {largest.seconds, largest.bottleneck, sort.merge.disk_bytes};
  }
  sort.merge.seconds += predict_round_start_seconds(nodes.size());
  return sort;
}

WorkTime predict_group_recovery(const GroupPrediction& sort, const SortShape& shape, const SortScenario& scenario) {
  const double loss_seconds =
      scenario.node_loss_progress.value_or(1) * (sort.distribution.seconds + sort.merge.seconds);
  const double distributed_seconds = std::min(loss_seconds, sort.distribution.seconds);
  const auto survivor_count = static_cast<double>(std::max<std::size_t>(2, sort.group_size) - 1);
  // The lost pieces are distributed again, and the survivors rebuild the lost node's part of what is left to scan.
  const double scan_seconds = sort.distribution.seconds - distributed_seconds + distributed_seconds / survivor_count;
  const double rebuild_factor = shape.get_reads_per_moved_byte() / 2 / static_cast<double>(sort.node_count);
  return {.seconds = scenario.failure_timeout_seconds + predict_round_change_seconds(sort.node_count) +
                     predict_round_start_seconds(sort.node_count) + distributed_seconds / survivor_count +
                     rebuild_factor * scan_seconds + sort.merge.seconds / survivor_count,
          .bottleneck = sort.distribution.bottleneck};
}

// The sizes of the groups hardly change the memory of a store, so racks are ignored.
double estimate_spilled_fraction(std::span<const pb::NodeHardware> nodes, const SortShape& shape) {
  if (shape.record_count == 0) return 1;
  const double held_bytes = kMaxShareFactor * static_cast<double>(shape.record_count) *
                            static_cast<double>(shape.record_size + record::kOrdinalSize) / std::ssize(nodes);
  try {
    const HolderMemory memory = estimate_holder_memory(
        nodes, shape, count_group_members(assign_merge_groups(std::vector<std::string>(nodes.size()))));
    return std::max(0.0, 1 - memory.min_resident_bytes / held_bytes);
  } catch (const RefusedError&) {
    // The plan of the sort reports that.
    return 1;
  }
}

double predict_round_start_seconds(std::size_t node_count) {
  return kRoundStartSeconds + kRoundStartSecondsPerNode * static_cast<double>(node_count);
}

double predict_round_change_seconds(std::size_t node_count) {
  return std::min(kMaxRoundEndSeconds, kRoundEndSecondsPerNode * static_cast<double>(node_count)) +
         predict_round_start_seconds(node_count);
}

}  // namespace pipesort::plan
