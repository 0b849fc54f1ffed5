#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "record/sort_key.h"
#include "sort/partition/bucket_list.h"
#include "sort/partition/range_table.h"

namespace pipesort::sort {

// The buckets of one merge group. A holder stores those of one step together, because a merge reads them together. A
// bucket's *slot* is its index among the buckets of its step. Immutable.
class BucketLayout {
 public:
  // The slots from `first` up to `end`.
  struct Slots {
    std::uint32_t first = 0;
    std::uint32_t end = 0;
  };

  // Throws CorruptionError unless `buckets` ascend, and their steps are below `step_count`.
  BucketLayout(const record::SortKeyFormat& format, const std::vector<Bucket>& buckets, std::uint32_t step_count);

  std::size_t get_bucket_count() const { return ranges_.size(); }
  std::uint32_t get_step_count() const { return bucket_indexes_.size(); }
  // The "members" of these tables are steps and slots.
  const RangeTable& get_step_table() const { return step_table_; }
  const RangeTable& get_slot_table() const { return slot_table_; }
  // By slot.
  const std::vector<std::uint32_t>& get_bucket_indexes(std::uint32_t step) const { return bucket_indexes_[step]; }
  // Returns for each step the ascending slots of the buckets that overlap `ranges`, which ascend.
  std::vector<std::vector<Slots>> find_slots(const KeyRangeMessages& ranges) const;
  // Returns the member_index of the one of `ranges`, which ascend, that contains a whole bucket.
  std::optional<std::uint32_t> find_bucket_owner(std::uint32_t step, std::uint32_t slot,
                                                 const KeyRangeMessages& ranges) const;

 private:
  KeyRangeMessages make_slot_ranges();

  // By bucket index. The member_index is the bucket's step.
  KeyRangeMessages ranges_;
  // By step and slot.
  std::vector<std::vector<std::uint32_t>> bucket_indexes_;
  // By bucket index.
  std::vector<std::uint32_t> slots_;
  RangeTable step_table_;
  RangeTable slot_table_;
};

}  // namespace pipesort::sort
