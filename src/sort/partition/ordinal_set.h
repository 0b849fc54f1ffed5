#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "proto/sort_round.pb.h"

namespace pipesort::sort {

// A set of ordinals, stored as intervals.
class OrdinalSet {
 public:
  // These add the ordinals [first_ordinal, end_ordinal), and the intervals of pb::PresortedScan.ordinal_bounds. They
  // throw ProofError if an interval is empty, or has an ordinal that the set already contains.
  void add_interval(std::uint64_t first_ordinal, std::uint64_t end_ordinal);
  void add_bounds(const google::protobuf::RepeatedField<std::uint64_t>& bounds);

  bool contains(std::uint64_t ordinal) const;
  // Returns the lowest ordinal above `ordinal` for which contains() differs, or UINT64_MAX if there is none.
  std::uint64_t find_next_bound(std::uint64_t ordinal) const;
  // Returns the sum of record::get_ordinal_coverage() over the intervals.
  std::uint64_t get_coverage() const;
  std::vector<std::uint64_t> list_bounds() const;

 private:
  // By the first ordinal of an interval. No two intervals touch.
  std::map<std::uint64_t, std::uint64_t> end_ordinals_;
};

// Adds the ordinals and tallies of `scans` to `sum`. Throws ProofError if an ordinal occurs twice.
void add_presorted_scans(std::span<const pb::PresortedScan* const> scans, pb::PresortedScan& sum);

}  // namespace pipesort::sort
