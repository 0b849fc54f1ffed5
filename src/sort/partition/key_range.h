#pragma once

#include <string>
#include <string_view>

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

}  // namespace pipesort::sort
