#include "sort/partition/ordinal_set.h"

#include "record/tally.h"
#include "util/error.h"

namespace pipesort::sort {

void OrdinalSet::add_interval(std::uint64_t first_ordinal, std::uint64_t end_ordinal) {
  if (first_ordinal >= end_ordinal || contains(first_ordinal) || find_next_bound(first_ordinal) < end_ordinal) {
    throw ProofError("proof failed: the ordinals [{}, {}) are empty or have been tallied twice", first_ordinal,
                     end_ordinal);
  }
  if (const auto next = end_ordinals_.extract(end_ordinal)) end_ordinal = next.mapped();
  const auto next = end_ordinals_.lower_bound(first_ordinal);
  if (next != end_ordinals_.begin() && std::prev(next)->second == first_ordinal) first_ordinal = std::prev(next)->first;
  end_ordinals_[first_ordinal] = end_ordinal;
}

void OrdinalSet::add_bounds(const google::protobuf::RepeatedField<std::uint64_t>& bounds) {
  if (bounds.size() % 2 != 0) throw ProofError("proof failed: ordinal_bound_count={} is odd", bounds.size());
  for (int index = 0; index < bounds.size(); index += 2) add_interval(bounds[index], bounds[index + 1]);
}

bool OrdinalSet::contains(std::uint64_t ordinal) const {
  const auto next = end_ordinals_.upper_bound(ordinal);
  return next != end_ordinals_.begin() && ordinal < std::prev(next)->second;
}

std::uint64_t OrdinalSet::find_next_bound(std::uint64_t ordinal) const {
  const auto next = end_ordinals_.upper_bound(ordinal);
  if (contains(ordinal)) return std::prev(next)->second;
  return next == end_ordinals_.end() ? UINT64_MAX : next->first;
}

std::uint64_t OrdinalSet::get_coverage() const {
  std::uint64_t coverage = 0;
  for (const auto& [first, end] : end_ordinals_) coverage += record::get_ordinal_coverage(first, end - first);
  return coverage;
}

std::vector<std::uint64_t> OrdinalSet::list_bounds() const {
  std::vector<std::uint64_t> bounds;
  for (const auto& [first, end] : end_ordinals_) bounds.insert(bounds.end(), {first, end});
  return bounds;
}

void add_presorted_scans(std::span<const pb::PresortedScan* const> scans, pb::PresortedScan& sum) {
  OrdinalSet ordinals;
  ordinals.add_bounds(sum.ordinal_bounds());
  for (const pb::PresortedScan* scan : scans) {
    ordinals.add_bounds(scan->ordinal_bounds());
    for (const auto& [input_index, tally] : scan->input_tallies()) {
      pb::Tally& total = (*sum.mutable_input_tallies())[input_index];
      total = (record::Tally::from_message(total) += record::Tally::from_message(tally)).to_message();
    }
  }
  const std::vector<std::uint64_t> bounds = ordinals.list_bounds();
  sum.mutable_ordinal_bounds()->Assign(bounds.begin(), bounds.end());
}

}  // namespace pipesort::sort
