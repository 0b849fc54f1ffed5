#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "proto/sort_round.pb.h"

namespace pipesort::sort {

using KeyRangeMessages = google::protobuf::RepeatedPtrField<pb::KeyRange>;

inline pb::KeyRange make_key_range(std::string_view lower, std::string_view upper, std::uint32_t member_index = 0) {
  pb::KeyRange range;
  range.set_member_index(member_index);
  range.set_lower(std::string(lower));
  range.set_upper(std::string(upper));
  return range;
}

inline bool is_empty_range(const pb::KeyRange& range) {
  return !range.upper().empty() && range.lower() == range.upper();
}

inline bool is_below_upper_bound(std::string_view sort_key, const pb::KeyRange& range) {
  return range.upper().empty() || sort_key < range.upper();
}

// Returns the parts of `range`, with its member_index, that lie in `ranges`, which are ascending, disjoint and not
// empty.
template <typename Ranges>
std::vector<pb::KeyRange> intersect_ranges(const pb::KeyRange& range, const Ranges& ranges) {
  std::vector<pb::KeyRange> parts;
  auto other = std::partition_point(ranges.begin(), ranges.end(), [&](const pb::KeyRange& candidate) {
    return !is_below_upper_bound(range.lower(), candidate);
  });
  for (; other != ranges.end() && is_below_upper_bound(other->lower(), range) && !is_empty_range(range); ++other) {
    const bool ends_first = !other->upper().empty() && is_below_upper_bound(other->upper(), range);
    parts.push_back(make_key_range(std::max(range.lower(), other->lower()), ends_first ? other->upper() : range.upper(),
                                   range.member_index()));
  }
  return parts;
}

}  // namespace pipesort::sort
