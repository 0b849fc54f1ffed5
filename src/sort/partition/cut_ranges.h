#pragma once

#include "sort/partition/key_range.h"

namespace pipesort::sort {

enum class CutSide : std::uint8_t { kBelow, kAbove };

// Returns the part of each range on one side of its cut for `step`, which is in [1, plan.step_count()]. The cut itself
// counts as above.
inline KeyRangeMessages cut_ranges(const KeyRangeMessages& ranges, const pb::RereadPlan& plan, std::uint32_t step,
                                   CutSide side) {
  KeyRangeMessages parts = ranges;
  for (int index = 0; index < parts.size(); ++index) {
    const std::string& cut = plan.ranges(index).keys(static_cast<int>(step) - 1);
    if (side == CutSide::kAbove) {
      parts[index].set_lower(cut);
    } else if (cut.empty()) {
      parts[index] = make_key_range("\xff", "\xff");
    } else {
      parts[index].set_upper(cut);
    }
  }
  return parts;
}

}  // namespace pipesort::sort
