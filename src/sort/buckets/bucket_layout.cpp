#include "sort/buckets/bucket_layout.h"

#include <algorithm>

#include "util/error.h"

namespace pipesort::sort {
namespace {

KeyRangeMessages make_step_ranges(const std::vector<Bucket>& buckets, std::uint32_t step_count) {
  KeyRangeMessages ranges;
  for (const Bucket& bucket : buckets) {
    if (bucket.step >= step_count)
      throw CorruptionError("a bucket has step={}, but step_count={}", bucket.step, step_count);
    (*ranges.Add() = bucket.range).set_member_index(bucket.step);
  }
  return ranges;
}

}  // namespace

BucketLayout::BucketLayout(const record::SortKeyFormat& format, const std::vector<Bucket>& buckets,
                           std::uint32_t step_count)
    : ranges_(make_step_ranges(buckets, step_count)),
      bucket_indexes_(step_count),
      step_table_(format, ranges_),
      slot_table_(format, make_slot_ranges()) {}

KeyRangeMessages BucketLayout::make_slot_ranges() {
  KeyRangeMessages ranges = ranges_;
  for (pb::KeyRange& range : ranges) {
    std::vector<std::uint32_t>& indexes = bucket_indexes_[range.member_index()];
    range.set_member_index(indexes.size());
    indexes.push_back(slots_.size());
    slots_.push_back(range.member_index());
  }
  return ranges;
}

std::vector<std::vector<BucketLayout::Slots>> BucketLayout::find_slots(const KeyRangeMessages& ranges) const {
  std::vector<std::vector<Slots>> slots_by_step(get_step_count());
  for (const pb::KeyRange& range : ranges) {
    if (is_empty_range(range)) continue;
    auto bucket = std::ranges::partition_point(
        ranges_, [&](const pb::KeyRange& candidate) { return !is_below_upper_bound(range.lower(), candidate); });
    for (; bucket != ranges_.end() && is_below_upper_bound(bucket->lower(), range); ++bucket) {
      std::vector<Slots>& slots = slots_by_step[bucket->member_index()];
      const std::uint32_t slot = slots_[bucket - ranges_.begin()];
      if (slots.empty() || slots.back().end < slot) slots.push_back({.first = slot});
      slots.back().end = slot + 1;
    }
  }
  return slots_by_step;
}

std::optional<std::uint32_t> BucketLayout::find_bucket_owner(std::uint32_t step, std::uint32_t slot,
                                                             const KeyRangeMessages& ranges) const {
  const pb::KeyRange& bucket = ranges_[static_cast<int>(bucket_indexes_[step][slot])];
  const auto range = std::ranges::partition_point(
      ranges, [&](const pb::KeyRange& candidate) { return !is_below_upper_bound(bucket.lower(), candidate); });
  if (range == ranges.end() || bucket.lower() < range->lower()) return std::nullopt;
  const bool contains_end = range->upper().empty() || (!bucket.upper().empty() && bucket.upper() <= range->upper());
  return contains_end ? std::optional(range->member_index()) : std::nullopt;
}

}  // namespace pipesort::sort
