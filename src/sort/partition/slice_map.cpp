#include "sort/partition/slice_map.h"

#include <algorithm>

#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::sort {

SliceMap::SliceMap(const pb::SliceLayout& layout)
    : record_count_(layout.record_count()), slice_record_count_(layout.slice_record_count()) {
  if (slice_record_count_ == 0) throw CorruptionError("slices have slice_record_count=0");
  slice_count_ = divide_rounding_up(record_count_, slice_record_count_);
}

std::uint64_t SliceMap::count_records(std::uint32_t slice_index) const {
  return std::min(slice_record_count_, record_count_ - slice_index * slice_record_count_);
}

SliceSet::SliceSet(const SliceMap& slices, std::span<const std::uint32_t> slice_indexes)
    : slices_(slices), members_(slices.get_slice_count()) {
  for (const std::uint32_t index : slice_indexes) members_.at(index) = true;
}

}  // namespace pipesort::sort
