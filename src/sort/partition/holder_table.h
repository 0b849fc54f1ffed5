#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "proto/sort_round.pb.h"

namespace pipesort::sort {

// A *point* is in [1, kMaxHolderPoint]. The members of a group divide the points in proportion to their weights.
inline constexpr std::uint32_t kMaxHolderPoint = UINT16_MAX;

// Returns the point of the missing piece of a group that has `rank` such pieces with lower slice indexes. Any sequence
// of ranks has evenly spread points, so a holder depends on all disks alike.
std::uint32_t choose_holder_point(std::uint32_t rank, std::uint32_t group_index);

// Tells a sender of a distribution round which member gets each piece of its slices. Immutable.
class HolderTable {
 public:
  // `spec` must outlive the table. `holder_bytes` is that of the round's update. Throws CorruptionError if it does not
  // match the members.
  HolderTable(const pb::RoundSpec& spec, const google::protobuf::RepeatedField<std::uint64_t>& holder_bytes);

  // Returns a member index for each group, or nothing if its piece is not missing. Throws CorruptionError if the slice
  // is not in the spec.
  std::vector<std::optional<std::uint32_t>> find_holders(std::uint32_t slice_index) const;

 private:
  struct Group {
    std::vector<std::uint32_t> member_indexes;
    // The sum of the weights up to each member, inclusive.
    std::vector<double> weight_sums;
  };

  const pb::GroupSpec& spec_;
  std::vector<Group> groups_;
};

}  // namespace pipesort::sort
