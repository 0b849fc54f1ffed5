#pragma once

#include <cstdint>
#include <vector>

#include "proto/merge_groups.pb.h"
#include "sort/partition/key_range.h"

namespace pipesort::sort {

using BucketRanges = google::protobuf::RepeatedPtrField<pb::BucketRange>;

// The keys that one member is planned to merge in one step.
struct Bucket {
  // Not empty. Its member_index is the index of its pb::BucketRange.
  pb::KeyRange range;
  std::uint32_t step = 0;
};

// Returns the buckets of the ranges that have `group_index`, in key order.
inline std::vector<Bucket> list_buckets(const BucketRanges& ranges, std::uint32_t group_index) {
  std::vector<Bucket> buckets;
  for (int range_index = 0; range_index < ranges.size(); ++range_index) {
    const pb::BucketRange& range = ranges[range_index];
    for (int index = 0; range.group_index() == group_index && index <= range.cuts_size(); ++index) {
      const pb::KeyRange keys =
          make_key_range(index == 0 ? range.lower() : range.cuts(index - 1),
                         index == range.cuts_size() ? range.upper() : range.cuts(index), range_index);
      if (!is_empty_range(keys)) buckets.push_back({keys, range.first_step() + index});
    }
  }
  return buckets;
}

}  // namespace pipesort::sort
