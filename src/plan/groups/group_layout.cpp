#include "plan/groups/group_layout.h"

#include <algorithm>
#include <map>
#include <string_view>

#include "util/numeric.h"
#include "util/units.h"

namespace pipesort::plan {
namespace {

// A loss costs one part in the group's size, but each member exchanges a page with all others in every step.
constexpr std::size_t kMaxMergeGroupSize = 64;
// Each holder of a group then depends on this many slices of every member. More slices spread a bucket of ordered input
// over more holders, but each costs a recovery a seek on every disk that it lies on.
constexpr std::size_t kSlicesPerMemberAndHolder = 16;
constexpr std::size_t kMinSlicesPerMember = 512;
constexpr double kMinSeeksPerSlice = 32;
constexpr std::uint64_t kMinSliceBytes = 512 * kKiB;

}  // namespace

std::vector<std::uint32_t> assign_merge_groups(std::span<const std::string> racks) {
  std::map<std::string_view, std::size_t> rack_sizes;
  for (const std::string& rack : racks) ++rack_sizes[rack];
  std::map<std::string_view, std::vector<std::size_t>> members_by_rack;
  for (std::size_t index = 0; index < racks.size(); ++index)
    members_by_rack[rack_sizes.at(racks[index]) > 1 ? racks[index] : std::string_view()].push_back(index);
  // A group of one would not survive a loss.
  if (const auto pool = members_by_rack.find("");
      pool != members_by_rack.end() && pool->second.size() == 1 && racks.size() > 1) {
    std::next(pool)->second.push_back(pool->second.front());
    members_by_rack.erase(pool);
  }
  std::vector<std::uint32_t> group_indexes(racks.size());
  std::size_t group_count = 0;
  for (const auto& [rack, indexes] : members_by_rack) {
    const std::size_t added_count = divide_rounding_up(indexes.size(), kMaxMergeGroupSize);
    for (std::size_t position = 0; position < indexes.size(); ++position)
      group_indexes[indexes[position]] = group_count + position * added_count / indexes.size();
    group_count += added_count;
  }
  return group_indexes;
}

std::vector<std::uint32_t> count_group_members(std::span<const std::uint32_t> group_indexes) {
  std::vector<std::uint32_t> sizes(std::ranges::max(group_indexes) + 1);
  for (const std::uint32_t index : group_indexes) ++sizes[index];
  return sizes;
}

pb::SliceLayout choose_slice_layout(const SlicedInput& input) {
  const std::uint64_t slice_count =
      input.member_count * std::max(kMinSlicesPerMember, kSlicesPerMemberAndHolder * input.max_group_size);
  const auto efficient_bytes =
      std::max(kMinSliceBytes, static_cast<std::uint64_t>(kMinSeeksPerSlice * input.seek_bytes));
  // A small input still gets a slice for each holder from each member.
  const std::uint64_t min_record_count =
      std::min(divide_rounding_up(efficient_bytes, input.record_size),
               divide_rounding_up(input.record_count, input.member_count * input.max_group_size));
  pb::SliceLayout layout;
  layout.set_record_count(input.record_count);
  layout.set_slice_record_count(std::max(min_record_count, divide_rounding_up(input.record_count, slice_count)));
  return layout;
}

}  // namespace pipesort::plan
