#include "plan/exchange_route.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "plan/pipeline_settings.h"

namespace pipesort::plan {
namespace {

// Below this, the relay's pages and the remaining peers take about as much memory as the peers of a direct exchange.
constexpr std::size_t kMinTwoHopMemberCount = 64;
constexpr std::size_t kMinHostGroupSize = 3;

}  // namespace

bool lacks_batch_memory(std::span<const pb::NodeHardware> nodes, std::size_t batch_bytes) {
  return nodes.size() >= kMinTwoHopMemberCount && std::ranges::any_of(nodes, [&](const pb::NodeHardware& node) {
           return nodes.size() * batch_bytes / 2 > get_max_held_bytes(get_arena_bytes(node.memory_bytes()));
         });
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
