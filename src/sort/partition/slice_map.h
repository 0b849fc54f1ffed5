#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "proto/merge_groups.pb.h"
#include "util/buffer.h"

namespace pipesort::sort {

// Divides the ordinals of a sort's input into slices, without regard to its files. An *extent* is a fixed number of
// consecutive ordinals, and a *zone* a fixed number of consecutive extents, which are dealt in turn to the zone's
// slices. So a slice lies on few disks, but spreads over the keys of ordered input. Immutable.
class SliceMap {
 public:
  // Throws CorruptionError if a size in `layout` is zero.
  explicit SliceMap(const pb::SliceLayout& layout);

  std::uint32_t get_slice_count() const { return slice_count_; }
  std::uint32_t find_slice(std::uint64_t ordinal) const {
    const std::uint64_t extent_index = ordinal / extent_record_count_;
    return extent_index / extents_per_zone_ * slices_per_zone_ + extent_index % slices_per_zone_;
  }
  // Returns the first ordinal after the extent of `ordinal`.
  std::uint64_t get_extent_end(std::uint64_t ordinal) const {
    return (ordinal / extent_record_count_ + 1) * extent_record_count_;
  }
  // The result is positive.
  std::uint64_t count_records(std::uint32_t slice_index) const;
  // All disks scan their slices in the order of this value, so that a slice on several disks is complete early.
  // Consecutive slices are far apart in it.
  static std::uint32_t get_scan_position(std::uint32_t slice_index) { return slice_index * 0x6a09e667U; }

 private:
  std::uint64_t record_count_;
  std::uint64_t extent_record_count_;
  std::uint64_t slices_per_zone_;
  std::uint64_t extents_per_zone_;
  std::uint32_t slice_count_;
};

// Some slices of a SliceMap.
class SliceSet {
 public:
  SliceSet(const SliceMap& slices, std::span<const std::uint32_t> slice_indexes);

  // `ordinal` may be any number.
  bool contains_ordinal(std::uint64_t ordinal) const {
    const std::uint32_t index = slices_.find_slice(ordinal);
    return index < members_.size() && members_[index];
  }

 private:
  SliceMap slices_;
  std::vector<bool> members_;
};

}  // namespace pipesort::sort
