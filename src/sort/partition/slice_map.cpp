#include "sort/partition/slice_map.h"

#include <algorithm>

#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::sort {

SliceMap::SliceMap(const pb::SliceLayout& layout)
    : record_count_(layout.record_count()),
      extent_record_count_(layout.extent_record_count()),
      slices_per_zone_(layout.slices_per_zone()),
      extents_per_zone_(slices_per_zone_ * layout.extents_per_slice()) {
  if (extent_record_count_ == 0 || extents_per_zone_ == 0) {
    throw CorruptionError("slices have extent_record_count={}, extents_per_slice={} and slices_per_zone={}",
                          extent_record_count_, layout.extents_per_slice(), slices_per_zone_);
  }
  const std::uint64_t extent_count = divide_rounding_up(record_count_, extent_record_count_);
  slice_count_ = extent_count / extents_per_zone_ * slices_per_zone_ +
                 std::min(slices_per_zone_, extent_count % extents_per_zone_);
}

std::uint64_t SliceMap::count_records(std::uint32_t slice_index) const {
  const std::uint64_t zone_start = slice_index / slices_per_zone_ * extents_per_zone_;
  std::uint64_t count = 0;
  for (std::uint64_t offset = slice_index % slices_per_zone_; offset < extents_per_zone_; offset += slices_per_zone_) {
    count += std::min(extent_record_count_,
                      subtract_saturating(record_count_, (zone_start + offset) * extent_record_count_));
  }
  return count;
}

SliceSet::SliceSet(const SliceMap& slices, std::span<const std::uint32_t> slice_indexes)
    : slices_(slices), members_(slices.get_slice_count()) {
  for (const std::uint32_t index : slice_indexes) members_.at(index) = true;
}

}  // namespace pipesort::sort
