#pragma once

#include "sort/partition/key_range.h"

namespace pipesort::sort {

enum class CutSide : std::uint8_t { kBelow, kAbove };

// Returns the parts of `ranges` on one side of their member's cut for `step`, which is in [1, plan.step_count()]. The
// cut itself counts as above.
inline KeyRangeMessages cut_ranges(const KeyRangeMessages& ranges, const pb::RereadPlan& plan, std::uint32_t step,
                                   CutSide side) {
  KeyRangeMessages parts;
  for (const pb::KeyRange& range : ranges) {
    const std::string& cut = plan.ranges(static_cast<int>(range.member_index())).keys(static_cast<int>(step) - 1);
    if (side == CutSide::kAbove && is_below_upper_bound(cut, range)) {
      *parts.Add() = make_key_range(std::max(range.lower(), cut), range.upper(), range.member_index());
    } else if (side == CutSide::kBelow && range.lower() < cut) {
      *parts.Add() =
          make_key_range(range.lower(), is_below_upper_bound(cut, range) ? cut : range.upper(), range.member_index());
    }
  }
  return parts;
}

// Returns the parts of `ranges` between their member's cuts for `step` and for the next step. `step` is in
// [0, plan.step_count()].
inline KeyRangeMessages get_step_ranges(KeyRangeMessages ranges, const pb::RereadPlan& plan, std::uint32_t step) {
  if (step > 0) ranges = cut_ranges(ranges, plan, step, CutSide::kAbove);
  return step < plan.step_count() ? cut_ranges(ranges, plan, step + 1, CutSide::kBelow) : ranges;
}

}  // namespace pipesort::sort
