#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "proto/merge_groups.pb.h"

// The merge groups and the slices of a sort.
namespace pipesort::plan {

// Returns the group index of each member, given its rack. The members of a rack form a group, so that a merge round
// crosses no uplink. Members that are alone in their rack are pooled, and a large rack or pool is divided evenly.
std::vector<std::uint32_t> assign_merge_groups(std::span<const std::string> racks);

// Returns the number of members of each group.
std::vector<std::uint32_t> count_group_members(std::span<const std::uint32_t> group_indexes);

struct SlicedInput {
  std::uint64_t record_count = 0;
  std::size_t record_size = 0;
  std::size_t member_count = 0;
  std::size_t max_group_size = 0;
  // What a typical disk transfers in the time of one seek.
  double seek_bytes = 0;
};

// `input.record_count` must be positive.
pb::SliceLayout choose_slice_layout(const SlicedInput& input);

}  // namespace pipesort::plan
