#include "plan/exchange_route.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "plan/pipeline_settings.h"
#include "record/sort_key.h"

namespace pipesort::plan {
namespace {

// Below this, the relay's pages and the remaining peers take about as much memory as the peers of a direct exchange.
constexpr std::size_t kMinTwoHopMemberCount = 64;
constexpr std::size_t kMinHostGroupSize = 3;
// Among hundreds of nodes, a few measure their link while their machine is busy.
constexpr double kMinCapableNodeFraction = 0.9;

// The exchange takes at least as long as the disks need to read the input and to write what memory cannot retain.
// Bytes that direct peers displace from memory would be written and read once more.
bool has_link_capacity_for_two_hops(const pb::NodeHardware& node, const SortShape& shape, std::size_t node_count) {
  double disk_rate = 0;
  for (const pb::DiskRates& disk : node.disks()) disk_rate += disk.read_bytes_per_second();
  if (node.link_bytes_per_second() == 0 || disk_rate == 0) return true;
  const double input_bytes = shape.get_bytes() / static_cast<double>(node_count);
  const double tagged_bytes = input_bytes * (1 + static_cast<double>(record::kOrdinalSize) / shape.record_size);
  const std::size_t arena_bytes = get_arena_bytes(node.memory_bytes());
  const double spilled_bytes = std::max(0.0, tagged_bytes - static_cast<double>(arena_bytes));
  const auto displaced_bytes = static_cast<double>(get_max_held_bytes(arena_bytes));
  return 2 * tagged_bytes / node.link_bytes_per_second() <=
         (input_bytes + spilled_bytes + 2 * displaced_bytes) / disk_rate;
}

}  // namespace

pb::ExchangeRoute choose_exchange_route(std::span<const pb::NodeHardware> nodes, const SortShape& shape) {
  if (shape.exchange_route != pb::ExchangeRoute::automatic) return shape.exchange_route;
  const auto lacks_batch_memory = [&](const pb::NodeHardware& node) {
    return nodes.size() * kExchangeBatchBytes / 2 > get_max_held_bytes(get_arena_bytes(node.memory_bytes()));
  };
  const auto has_link_capacity = [&](const pb::NodeHardware& node) {
    return has_link_capacity_for_two_hops(node, shape, nodes.size());
  };
  const auto capable_node_count = static_cast<double>(std::ranges::count_if(nodes, has_link_capacity));
  const bool is_two_hop_faster = nodes.size() >= kMinTwoHopMemberCount &&
                                 std::ranges::any_of(nodes, lacks_batch_memory) &&
                                 capable_node_count >= kMinCapableNodeFraction * static_cast<double>(nodes.size());
  return is_two_hop_faster ? pb::ExchangeRoute::two_hop : pb::ExchangeRoute::direct;
}

std::vector<std::uint32_t> assign_relay_groups(std::span<const std::string> hosts) {
  std::map<std::string_view, std::vector<std::size_t>> members_by_host;
  for (std::size_t index = 0; index < hosts.size(); ++index) members_by_host[hosts[index]].push_back(index);

  const auto max_group_size = static_cast<std::size_t>(std::ceil(std::sqrt(hosts.size())));
  std::vector<std::uint32_t> group_indexes(hosts.size());
  std::size_t group_count = 0;
  const auto add_groups = [&](const std::vector<std::size_t>& member_indexes) {
    const std::size_t added_count = divide_rounding_up(member_indexes.size(), max_group_size);
    for (std::size_t position = 0; position < member_indexes.size(); ++position) {
      group_indexes[member_indexes[position]] = group_count + position * added_count / member_indexes.size();
    }
    group_count += added_count;
  };
  std::vector<std::size_t> pooled_indexes;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const std::vector<std::size_t>& member_indexes = members_by_host.at(hosts[index]);
    if (member_indexes.size() < kMinHostGroupSize) {
      pooled_indexes.push_back(index);
    } else if (index == member_indexes.front()) {
      add_groups(member_indexes);
    }
  }
  if (!pooled_indexes.empty()) add_groups(pooled_indexes);
  return group_indexes;
}

}  // namespace pipesort::plan
