#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "proto/merge_groups.pb.h"
#include "util/buffer.h"

namespace pipesort::sort {

// Divides the ordinals of a sort's input into slices of consecutive records, without regard to its files. Immutable.
class SliceMap {
 public:
  // Throws CorruptionError if slice_record_count is zero.
  explicit SliceMap(const pb::SliceLayout& layout);

  std::uint32_t get_slice_count() const { return slice_count_; }
  std::uint32_t find_slice(std::uint64_t ordinal) const { return ordinal / slice_record_count_; }
  // Returns the first ordinal after the slice of `ordinal`.
  std::uint64_t get_slice_end(std::uint64_t ordinal) const {
    return (ordinal / slice_record_count_ + 1) * slice_record_count_;
  }
  // The result is positive.
  std::uint64_t count_records(std::uint32_t slice_index) const;
  // All disks scan their slices in the order of this value, so that a slice on several disks is complete early. A few
  // consecutive slices share it, which saves seeks. The next few are far away, which spreads ordered input.
  static std::uint32_t get_scan_position(std::uint32_t slice_index) {
    constexpr std::uint32_t kSlicesPerPosition = 4;
    return slice_index / kSlicesPerPosition * 0x6a09e667U;
  }

 private:
  std::uint64_t record_count_;
  std::uint64_t slice_record_count_;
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
