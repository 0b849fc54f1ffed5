#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "proto/sort_round.pb.h"

namespace pipesort::exchange {

// The counts that determine a member's memory in a two-hop exchange.
struct RelayShape {
  std::size_t group_count = 0;
  // Of the member's own group.
  std::size_t group_size = 0;
  // The members to which it has a connection.
  std::size_t peer_count = 0;
};

// The paths of a two-hop exchange. A page goes from its sender to a relay in the receiver's group, and from there to
// the receiver. The senders are divided evenly among the members of each group, and a sender is its own relay in its
// own group. Between groups of equal size, two members are each other's relay. Immutable.
class RelayTopology {
 public:
  // `group_indexes` has the group of each member. Throws InvalidInputError unless they cover [0, group count).
  explicit RelayTopology(std::span<const std::uint32_t> group_indexes);

  std::size_t get_member_count() const { return ranks_.size(); }

  // Returns the members of the member's group, ascending.
  const std::vector<std::uint32_t>& get_group(std::uint32_t member_index) const {
    return groups_[group_indexes_[member_index]];
  }

  std::uint32_t find_relay(std::uint32_t sender_index, std::uint32_t receiver_index) const;

  // Returns, ascending, the member's relays and the senders whose relay it is. They include the member itself, and no
  // other member of its group.
  std::vector<std::uint32_t> list_first_hop_members(std::uint32_t member_index) const;

  RelayShape get_shape(std::uint32_t member_index) const;

 private:
  std::vector<std::uint32_t> group_indexes_;
  std::vector<std::vector<std::uint32_t>> groups_;
  // Each member's position in the concatenation of the groups.
  std::vector<std::size_t> ranks_;
};

// Returns nothing for a round with a direct exchange. Throws like the constructor.
std::optional<RelayTopology> make_relay_topology(const pb::RoundSpec& spec);

}  // namespace pipesort::exchange
