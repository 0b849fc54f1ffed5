#include "sort/partition/reread_schedule.h"

#include <algorithm>
#include <cmath>

namespace pipesort::sort {
namespace {

// A spilled byte is transferred with its ordinal, and read back in smaller requests than input is.
constexpr double kSpillCost = 1.03;
// Where a planned part is spilled and another is withheld, each receiver's spills stall the steps of all.
constexpr double kMixedCostFactor = 1.06;
constexpr double kMinMixedFraction = 0.01;
constexpr double kMaxForcedRetainedFraction = 0.6;
constexpr int kMergedFractionCount = 512;
constexpr int kResendRatioCount = 8;

// Returns the part of a chunk that the first step withholds. A chunk's cut lies half a step above the exact position.
double get_first_withheld_fraction(double step_fraction) { return 1 - (kLookaheadStepCount - 0.5) * step_fraction; }

// At merge position x, a chunk's second read sends the part first_withheld - x of it. The merge is paced by the link up
// to some position, and from there on by the disks.
double compute_cost(const RereadConditions& conditions, const RereadSchedule& schedule) {
  const double ratio = schedule.resend_ratio;
  const double end = schedule.merged_fraction;
  const double first_withheld = get_first_withheld_fraction(schedule.step_fraction);
  const double spill_cost = kSpillCost * schedule.spilled_fraction / conditions.compression_ratio;
  const double merge_disk_cost = conditions.output_disk_factor + spill_cost;
  const double merge_link_cost = conditions.link_cost * conditions.output_link_factor;
  const double link_cost = merge_link_cost + conditions.link_cost * ratio;
  const double link_bound_end =
      link_cost > merge_disk_cost ? std::clamp(first_withheld - ratio / (link_cost - merge_disk_cost), 0.0, end) : 0;
  return std::max(1 + spill_cost, conditions.link_cost * (1 - schedule.get_withheld_fraction())) +
         link_cost * link_bound_end + merge_disk_cost * (end - link_bound_end) +
         ratio * std::log((first_withheld - link_bound_end) / (first_withheld - end)) +
         std::max(merge_disk_cost, merge_link_cost) * (1 - end);
}

}  // namespace

double RereadSchedule::get_reread_fraction() const {
  return -resend_ratio * std::log1p(-merged_fraction / get_first_withheld_fraction(step_fraction));
}

std::uint32_t RereadSchedule::get_step_count() const {
  return merged_fraction > 0 ? static_cast<std::uint32_t>(std::ceil(merged_fraction / step_fraction)) : 0;
}

std::uint32_t RereadSchedule::choose_step(double tail_fraction) const {
  if (tail_fraction >= get_reread_fraction()) return 0;
  const double position = -get_first_withheld_fraction(step_fraction) * std::expm1(-tail_fraction / resend_ratio);
  return std::min(get_step_count(), 1 + static_cast<std::uint32_t>(position / step_fraction));
}

RereadSchedule choose_reread_schedule(RereadConditions conditions) {
  if (conditions.is_forced) {
    conditions.retained_fraction = std::min(conditions.retained_fraction, kMaxForcedRetainedFraction);
    conditions.compression_ratio = 1;
  }
  const auto make_schedule = [&](double merged_fraction, double resend_ratio) {
    RereadSchedule schedule{conditions.step_fraction, merged_fraction, resend_ratio};
    schedule.spilled_fraction = std::max(0.0, 1 - schedule.get_withheld_fraction() - conditions.retained_fraction);
    schedule.cost = compute_cost(conditions, schedule);
    if (!conditions.is_forced && merged_fraction > 0 && schedule.spilled_fraction > kMinMixedFraction) {
      schedule.cost *= kMixedCostFactor;
    }
    return schedule;
  };
  RereadSchedule best = make_schedule(0, 0);
  const double max_fraction =
      std::min(conditions.max_merged_fraction, get_first_withheld_fraction(2 * conditions.step_fraction));
  for (int fraction_index = 1; fraction_index <= kMergedFractionCount; ++fraction_index) {
    const double fraction = max_fraction * fraction_index / kMergedFractionCount;
    // Only chunks whose records stay in memory may withhold, because only merging those frees memory.
    const double reread_fraction = RereadSchedule{conditions.step_fraction, fraction, 1}.get_reread_fraction();
    const double max_ratio = std::min(
        {1.0, 1 / reread_fraction, conditions.retained_fraction / (std::max(1.0, reread_fraction) - fraction)});
    for (int ratio_index = 1; ratio_index <= kResendRatioCount; ++ratio_index) {
      const RereadSchedule schedule = make_schedule(fraction, max_ratio * ratio_index / kResendRatioCount);
      if (schedule.cost < best.cost) best = schedule;
    }
  }
  if (best.merged_fraction > 0) {
    const double spare_fraction = conditions.retained_fraction - (1 - best.get_withheld_fraction());
    best.lookahead_step_count +=
        static_cast<std::uint32_t>(std::clamp(spare_fraction, 0.0, 1.0) / (best.resend_ratio * best.step_fraction));
  }
  return best;
}

}  // namespace pipesort::sort
