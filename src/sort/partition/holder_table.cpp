#include "sort/partition/holder_table.h"

#include <algorithm>

#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::sort {

std::uint32_t choose_holder_point(std::uint32_t rank, std::uint32_t group_index) {
  constexpr std::uint32_t kGoldenRatioStep = 0x9e3779b9;
  const auto fraction = static_cast<std::uint32_t>(rank * kGoldenRatioStep + mix_bits(group_index));
  return 1 + (std::uint64_t{fraction} * kMaxHolderPoint >> 32);
}

HolderTable::HolderTable(const pb::RoundSpec& spec, const google::protobuf::RepeatedField<std::uint64_t>& holder_bytes)
    : spec_(spec.group()), groups_(spec_.group_count()) {
  if (holder_bytes.size() != spec.members_size() ||
      static_cast<std::size_t>(spec_.holder_points_size()) != spec_.slice_indexes_size() * groups_.size()) {
    throw CorruptionError("holder_count={} and point_count={} do not match the round", holder_bytes.size(),
                          spec_.holder_points_size());
  }
  for (int index = 0; index < spec.members_size(); ++index) {
    if (!spec.members(index).has_group_index()) continue;
    Group& group = groups_.at(spec.members(index).group_index());
    group.member_indexes.push_back(index);
    // A group may expect no record at all.
    const auto weight = static_cast<double>(holder_bytes[index] + 1);
    group.weight_sums.push_back((group.weight_sums.empty() ? 0 : group.weight_sums.back()) + weight);
  }
}

std::vector<std::optional<std::uint32_t>> HolderTable::find_holders(std::uint32_t slice_index) const {
  const auto position = std::ranges::lower_bound(spec_.slice_indexes(), slice_index);
  if (position == spec_.slice_indexes().end() || *position != slice_index)
    throw CorruptionError("slice_index={} is not in the round", slice_index);
  auto point = spec_.holder_points().begin() + (position - spec_.slice_indexes().begin()) * std::ssize(groups_);
  std::vector<std::optional<std::uint32_t>> holders;
  for (const Group& group : groups_) {
    std::optional<std::uint32_t>& holder = holders.emplace_back();
    const double fraction = (*point++ - 0.5) / kMaxHolderPoint;
    if (fraction < 0) continue;
    const double weight = fraction * group.weight_sums.at(group.weight_sums.size() - 1);
    holder = group.member_indexes.at(std::ranges::upper_bound(group.weight_sums, weight) - group.weight_sums.begin());
  }
  return holders;
}

}  // namespace pipesort::sort
