#include "coordinator/sort/groups/bucket_plan.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "plan/groups/group_layout.h"
#include "plan/node_model.h"
#include "sort/partition/key_range.h"
#include "util/median.h"

namespace pipesort::coordinator {
namespace {

// A group that has kept less of its members than this, relative to all groups, would delay the sort more than a new
// distribution does. Its lost pieces come from half of the input anyway.
constexpr double kMinGroupFillFactor = 0.6;
// A smaller difference between the groups is within the error of their ranges.
constexpr double kMaxRegroupedFill = 0.99;

// A worker has buffers for its failed disks too, so a store that counted only the others would displace its runs.
std::vector<pb::NodeHardware> list_worker_hardware(WorkerList workers) {
  std::vector<pb::NodeHardware> nodes;
  nodes.reserve(workers.size());
  for (const WorkerInfo* worker : workers) nodes.push_back(worker->hardware);
  return nodes;
}

double find_typical_seek_bytes(std::span<const pb::NodeHardware> nodes) {
  std::vector<double> seek_bytes;
  for (const pb::NodeHardware& node : nodes) {
    for (const pb::DiskRates& disk : node.disks())
      seek_bytes.push_back(disk.read_bytes_per_second() * disk.seek_seconds());
  }
  return find_median(std::move(seek_bytes));
}

void add_holder(const WorkerInfo& worker, std::uint32_t group_index, pb::BucketPlan& buckets) {
  pb::Holder& holder = *buckets.add_holders();
  holder.set_worker(worker.name);
  holder.set_incarnation(worker.incarnation);
  holder.set_group_index(group_index);
}

// Returns for each group its holders divided by those with which it has started.
std::vector<double> list_group_fills(const pb::BucketPlan& buckets) {
  std::vector<double> fills(buckets.group_sizes_size());
  for (const pb::Holder& holder : buckets.holders())
    fills.at(holder.group_index()) += 1.0 / buckets.group_sizes(static_cast<int>(holder.group_index()));
  return fills;
}

// `ranges` are ascending, disjoint and not empty.
template <typename Ranges>
bool is_range_covered(const pb::KeyRange& range, const Ranges& ranges) {
  const std::vector<pb::KeyRange> parts = sort::intersect_ranges(range, ranges);
  const auto has_gap = [](const pb::KeyRange& left, const pb::KeyRange& right) {
    return left.upper() != right.lower();
  };
  return !parts.empty() && parts.front().lower() == range.lower() && parts.back().upper() == range.upper() &&
         std::ranges::adjacent_find(parts, has_gap) == parts.end();
}

}  // namespace

pb::BucketPlan create_bucket_plan(const plan::SortShape& shape, WorkerList receivers) {
  std::vector<std::string> racks(receivers.size());
  std::ranges::transform(receivers, racks.begin(), &WorkerInfo::rack);
  const std::vector<std::uint32_t> group_indexes = plan::assign_merge_groups(racks);
  const std::vector<std::uint32_t> group_sizes = plan::count_group_members(group_indexes);
  pb::BucketPlan buckets;
  buckets.mutable_group_sizes()->Add(group_sizes.begin(), group_sizes.end());
  for (std::size_t index = 0; index < receivers.size(); ++index)
    add_holder(*receivers[index], group_indexes[index], buckets);
  const std::vector<pb::NodeHardware> nodes = list_worker_hardware(receivers);
  *buckets.mutable_slices() = plan::choose_slice_layout({.record_count = shape.get_input_record_count(),
                                                         .record_size = shape.get_input_record_size(),
                                                         .member_count = receivers.size(),
                                                         .max_group_size = std::ranges::max(group_sizes),
                                                         .seek_bytes = find_typical_seek_bytes(nodes)});
  buckets.set_step_count(plan::choose_bucket_step_count(nodes, make_group_round_shapes(shape, receivers, buckets)));
  return buckets;
}

plan::GroupRoundShapes make_group_round_shapes(const plan::SortShape& shape, WorkerList receivers,
                                               const pb::BucketPlan& buckets) {
  const std::vector<pb::NodeHardware> nodes = list_worker_hardware(receivers);
  return plan::make_group_round_shapes(plan::make_round_shape(nodes, shape, pb::ExchangeRoute::direct),
                                       buckets.group_sizes_size(), std::ranges::max(buckets.group_sizes()),
                                       std::ranges::min(nodes, {}, &pb::NodeHardware::memory_bytes).memory_bytes());
}

// A worker returns to the group of its range. Any other joins the emptiest group of its rack, or else of all.
void add_missing_holders(WorkerList receivers, pb::BucketPlan& buckets) {
  std::map<std::string_view, std::uint32_t> planned_groups;
  for (const pb::BucketRange& range : buckets.ranges()) planned_groups.emplace(range.worker(), range.group_index());
  std::map<std::string_view, std::set<std::uint32_t>> groups_by_rack;
  std::vector<const WorkerInfo*> new_workers;
  for (const WorkerInfo* worker : receivers) {
    if (const pb::Holder* holder = find_holder(buckets, worker->name)) {
      groups_by_rack[worker->rack].insert(holder->group_index());
    } else if (const auto entry = planned_groups.find(worker->name); entry != planned_groups.end()) {
      add_holder(*worker, entry->second, buckets);
      groups_by_rack[worker->rack].insert(entry->second);
    } else {
      new_workers.push_back(worker);
    }
  }
  for (const WorkerInfo* worker : new_workers) {
    const std::vector<double> fills = list_group_fills(buckets);
    const std::set<std::uint32_t>& rack_groups = groups_by_rack[worker->rack];
    add_holder(*worker,
               rack_groups.empty()
                   ? std::ranges::min_element(fills) - fills.begin()
                   : std::ranges::min(rack_groups, {}, [&](std::uint32_t index) { return fills[index]; }),
               buckets);
  }
}

std::vector<pb::KeyRange> list_group_ranges(const pb::BucketPlan& buckets,
                                            std::span<const pb::KeyRange> unfinished_ranges) {
  std::vector<pb::KeyRange> ranges;
  for (const pb::BucketRange& planned : buckets.ranges()) {
    const pb::KeyRange range = sort::make_key_range(planned.lower(), planned.upper(), planned.group_index());
    for (pb::KeyRange& part : sort::intersect_ranges(range, unfinished_ranges)) {
      if (!ranges.empty() && ranges.back().member_index() == part.member_index() &&
          ranges.back().upper() == part.lower()) {
        ranges.back().set_upper(part.upper());
      } else {
        ranges.push_back(std::move(part));
      }
    }
  }
  return ranges;
}

std::string find_obstacle(const pb::BucketPlan& buckets, const UnfinishedRanges& unfinished, bool keeps_partitions) {
  const std::vector<pb::KeyRange> ranges = list_group_ranges(buckets, unfinished.ranges);
  for (const pb::KeyRange& range : unfinished.ranges) {
    if (!is_range_covered(range, ranges)) return "output that was finished before their creation is lost";
  }
  const std::vector<double> fills = list_group_fills(buckets);
  const double min_fill = kMinGroupFillFactor * buckets.holders_size() /
                          std::reduce(buckets.group_sizes().begin(), buckets.group_sizes().end());
  for (const pb::KeyRange& range : ranges) {
    if (fills[range.member_index()] < min_fill)
      return fmt::format("group {} has lost too many members", range.member_index());
  }
  for (const auto& [range_index, worker] : unfinished.continuing_workers) {
    const pb::Holder* holder = find_holder(buckets, worker);
    if (!keeps_partitions || holder == nullptr) continue;
    for (const pb::KeyRange& part : list_group_ranges(buckets, {&unfinished.ranges[range_index], 1})) {
      if (part.member_index() != holder->group_index())
        return fmt::format("worker {} continues a partition of another group", worker);
    }
  }
  return "";
}

// The emptiest group sets the time of the merge, which is at least that of the distribution. The new sample and the
// errors of this estimate get half of the gain.
bool is_regrouping_faster(const pb::BucketPlan& buckets, double held_fraction) {
  const double mean_fill = static_cast<double>(buckets.holders_size()) /
                           std::reduce(buckets.group_sizes().begin(), buckets.group_sizes().end());
  return (1 + 2 * held_fraction) * std::ranges::min(list_group_fills(buckets)) < kMaxRegroupedFill * mean_fill;
}

bool remove_incomplete_rounds(std::span<const pb::KeyRange> unfinished_ranges, pb::BucketPlan& buckets) {
  // Round IDs and group indexes.
  std::set<std::pair<std::uint64_t, std::uint32_t>> incomplete_rounds;
  for (const pb::KeyRange& range : list_group_ranges(buckets, unfinished_ranges)) {
    for (const pb::BucketPlan::Distribution& distribution : buckets.distributions()) {
      if (!is_range_covered(range, distribution.ranges()))
        incomplete_rounds.emplace(distribution.round_id(), range.member_index());
    }
  }
  std::set<std::uint64_t> held_round_ids;
  bool has_removed_round = false;
  for (pb::Holder& holder : *buckets.mutable_holders()) {
    auto& round_ids = *holder.mutable_round_ids();
    const auto is_incomplete = [&](std::uint64_t round_id) {
      return incomplete_rounds.contains({round_id, holder.group_index()});
    };
    has_removed_round |= std::ranges::any_of(round_ids, is_incomplete);
    round_ids.erase(std::remove_if(round_ids.begin(), round_ids.end(), is_incomplete), round_ids.end());
    held_round_ids.insert(round_ids.begin(), round_ids.end());
  }
  auto& distributions = *buckets.mutable_distributions();
  const auto is_unused = [&](const pb::BucketPlan::Distribution& entry) {
    return !held_round_ids.contains(entry.round_id());
  };
  distributions.erase(std::remove_if(distributions.begin(), distributions.end(), is_unused), distributions.end());
  return has_removed_round;
}

const pb::Holder* find_holder(const pb::BucketPlan& buckets, const std::string& worker) {
  const auto holder = std::ranges::find(buckets.holders(), worker, &pb::Holder::worker);
  return holder != buckets.holders().end() ? &*holder : nullptr;
}

}  // namespace pipesort::coordinator
