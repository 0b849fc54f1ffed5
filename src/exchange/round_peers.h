#pragma once

#include <cstdint>
#include <vector>

#include "proto/sort_round.pb.h"

namespace pipesort::exchange {

// Returns the ascending indexes of the members with which spec.member_index() exchanges pages, itself included. A merge
// round has one exchange for each group.
inline std::vector<std::uint32_t> list_peer_indexes(const pb::RoundSpec& spec) {
  const std::uint32_t group_index = spec.members(static_cast<int>(spec.member_index())).group_index();
  std::vector<std::uint32_t> indexes;
  for (int index = 0; index < spec.members_size(); ++index) {
    if (spec.kind() != pb::merge_round || spec.members(index).group_index() == group_index) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace pipesort::exchange
