#pragma once

#include <span>

#include "coordinator/sort/groups/piece_table.h"
#include "coordinator/sort/sort_admission.h"
#include "proto/catalog.pb.h"

namespace pipesort::coordinator {

// Sets the ranges and the cuts of the merge round in progress.round(). `capacities` has one element for each member.
// `split_read_fraction` is from plan::estimate_split_read_fraction().
void select_merge_ranges(const SortParameters& parameters, const PieceTable& pieces,
                         std::span<const pb::MemberCapacity> capacities, double split_read_fraction,
                         pb::SortProgress& progress);

// Returns the ascending indexes of the members of a group.
std::vector<std::uint32_t> list_group_members(const pb::RoundPlan& plan, std::uint32_t group_index);

// Returns the elements of `values` at `indexes`.
template <typename T>
std::vector<T> select_elements(const std::vector<T>& values, std::span<const std::uint32_t> indexes) {
  std::vector<T> selected;
  selected.reserve(indexes.size());
  for (const std::uint32_t index : indexes) selected.push_back(values[index]);
  return selected;
}

// Returns the bytes that a member writes for each record of its range.
double get_output_bytes_per_record(const plan::SortShape& shape, std::size_t member_count);

}  // namespace pipesort::coordinator
