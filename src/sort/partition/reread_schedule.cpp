#include "sort/partition/reread_schedule.h"

#include <algorithm>
#include <cmath>

namespace pipesort::sort {
namespace {

// A spilled byte is transferred with its ordinal, and read back in smaller requests than input is.
constexpr double kSpillCost = 1.03;
// Where a planned part is spilled and another is withheld, each receiver's spills stall the steps of all.
constexpr double kMixedCostFactor = 1.04;
constexpr double kMinMixedFraction = 0.01;
// A link is calibrated on idle machines, and with two peers. In a sort it shares the processors and the network's core.
// On duplex disks, allowing for that costs almost nothing.
constexpr double kSlowLinkFactor = 2;
constexpr double kSlowLinkWeight = 0.15;
constexpr double kMaxForcedRetainedFraction = 0.6;
constexpr int kMergedFractionCount = 512;
constexpr int kResendRatioCount = 8;

// Returns the part of a chunk that the first step withholds. A chunk's cut lies half a step above the exact position.
double get_first_withheld_fraction(double step_fraction) { return 1 - (kLookaheadStepCount - 0.5) * step_fraction; }

// At merge position x, a chunk's second read sends the part first_withheld - x of it. The merge is paced by the link,
// or by the writes of duplex disks, up to some position, and from there on by the second reads.
double compute_cost(const RereadConditions& conditions, double link_cost, const RereadSchedule& schedule) {
  const auto combine = [&](double read_cost, double write_cost) {
    return conditions.has_duplex_disks ? std::max(read_cost, write_cost) : read_cost + write_cost;
  };
  const double ratio = schedule.resend_ratio;
  const double end = schedule.merged_fraction;
  const double first_withheld = get_first_withheld_fraction(schedule.step_fraction);
  const double spill_cost = kSpillCost * schedule.spilled_fraction / conditions.compression_ratio;
  const double sealed_cost =
      std::max(combine(spill_cost, conditions.output_disk_factor), link_cost * conditions.output_link_factor);
  const double early_cost = std::max(sealed_cost, link_cost * (conditions.output_link_factor + ratio));
  // Without the second reads.
  const double late_cost = spill_cost + (conditions.has_duplex_disks ? 0 : conditions.output_disk_factor);
  const double early_end =
      early_cost > late_cost ? std::clamp(first_withheld - ratio / (early_cost - late_cost), 0.0, end) : 0;
  return std::max(combine(1, spill_cost), link_cost * (1 - schedule.get_withheld_fraction())) + early_cost * early_end +
         late_cost * (end - early_end) + ratio * std::log((first_withheld - early_end) / (first_withheld - end)) +
         sealed_cost * (1 - end);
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
    schedule.cost = compute_cost(conditions, conditions.link_cost, schedule);
    if (conditions.has_duplex_disks) {
      schedule.cost = std::lerp(
          schedule.cost, compute_cost(conditions, kSlowLinkFactor * conditions.link_cost, schedule), kSlowLinkWeight);
    }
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
  best.cost = compute_cost(conditions, conditions.link_cost, best);
  if (best.merged_fraction > 0) {
    const double spare_fraction = conditions.retained_fraction - (1 - best.get_withheld_fraction());
    best.lookahead_step_count +=
        static_cast<std::uint32_t>(std::clamp(spare_fraction, 0.0, 1.0) / (best.resend_ratio * best.step_fraction));
  }
  return best;
}

}  // namespace pipesort::sort
