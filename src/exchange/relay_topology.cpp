#include "exchange/relay_topology.h"

#include "util/error.h"

namespace pipesort::exchange {

RelayTopology::RelayTopology(std::span<const std::uint32_t> group_indexes)
    : group_indexes_(group_indexes.begin(), group_indexes.end()), ranks_(group_indexes.size()) {
  for (std::uint32_t index = 0; index < group_indexes.size(); ++index) {
    const std::size_t group_index = group_indexes[index];
    if (group_index >= group_indexes.size()) {
      throw InvalidInputError("group_index={} is not below member_count={}", group_index, group_indexes.size());
    }
    if (group_index >= groups_.size()) groups_.resize(group_index + 1);
    groups_[group_index].push_back(index);
  }
  std::size_t rank = 0;
  for (const std::vector<std::uint32_t>& group : groups_) {
    if (group.empty()) throw InvalidInputError("group_index={} has no member", &group - groups_.data());
    for (const std::uint32_t index : group) ranks_[index] = rank++;
  }
}

// The relay is the member whose rank equals the sender's, modulo the size of its group.
std::uint32_t RelayTopology::find_relay(std::uint32_t sender_index, std::uint32_t receiver_index) const {
  const std::vector<std::uint32_t>& group = get_group(receiver_index);
  return group[(ranks_[sender_index] + group.size() - ranks_[group.front()] % group.size()) % group.size()];
}

std::vector<std::uint32_t> RelayTopology::list_first_hop_members(std::uint32_t member_index) const {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t other_index = 0; other_index < ranks_.size(); ++other_index) {
    if (find_relay(member_index, other_index) == other_index || find_relay(other_index, member_index) == member_index) {
      indexes.push_back(other_index);
    }
  }
  return indexes;
}

RelayShape RelayTopology::get_shape(std::uint32_t member_index) const {
  const std::size_t group_size = get_group(member_index).size();
  return {.group_count = groups_.size(),
          .group_size = group_size,
          .peer_count = (list_first_hop_members(member_index).size() - 1) + (group_size - 1)};
}

std::optional<RelayTopology> make_relay_topology(const pb::RoundSpec& spec) {
  if (spec.relay_group_indexes().empty()) return std::nullopt;
  return RelayTopology(std::vector(spec.relay_group_indexes().begin(), spec.relay_group_indexes().end()));
}

}  // namespace pipesort::exchange
