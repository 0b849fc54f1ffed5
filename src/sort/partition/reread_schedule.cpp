#include "sort/partition/reread_schedule.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace pipesort::sort {
namespace {

// A spilled byte is written and read back, with its ordinal.
constexpr double kDiskBytesPerSpilledByte = 2.06;
// For each resend ratio, the search evaluates a grid of merged fractions, and then finer ones around the best.
constexpr int kResendRatioCount = 8;
constexpr int kGridSize = 24;
constexpr int kGridCount = 3;
// Rounding errors must not decide for second reads.
constexpr double kMaxCostFactor = 1 - 1e-9;

// Returns the part of a chunk that the first step withholds. A chunk's cut lies half a step above the exact position.
double get_first_withheld_fraction(double step_fraction) { return 1 - (kLookaheadStepCount - 0.5) * step_fraction; }

// `ratio_factor` is the resend ratio as a part of the highest possible one.
RereadSchedule make_schedule(const RereadLimits& limits, double merged_fraction, double ratio_factor) {
  RereadSchedule schedule{limits.step_fraction, merged_fraction, /*resend_ratio=*/1};
  // Only chunks whose records stay in memory may withhold, because only merging those frees memory.
  const double reread_fraction = std::max(1.0, schedule.get_reread_fraction());
  schedule.resend_ratio =
      ratio_factor * std::min(1 / reread_fraction, limits.retained_fraction / (reread_fraction - merged_fraction));
  schedule.spilled_fraction = std::max(0.0, 1 - schedule.get_withheld_fraction() - limits.retained_fraction);
  return schedule;
}

}  // namespace

// At merge position x, a second read sends the part first_withheld - x of its chunk.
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

RereadSchedule choose_reread_schedule(const RereadLimits& limits,
                                      const std::function<double(const RereadSchedule&)>& get_cost) {
  RereadSchedule best = make_schedule(limits, 0, 0);
  double best_cost = kMaxCostFactor * get_cost(best);
  const double max_fraction =
      std::min(limits.max_merged_fraction, get_first_withheld_fraction(2 * limits.step_fraction));
  for (int ratio_index = 1; ratio_index <= kResendRatioCount; ++ratio_index) {
    RereadSchedule center{.merged_fraction = max_fraction / 2};
    double center_cost = HUGE_VAL;
    double spacing = max_fraction / kGridSize;
    for (int grid_index = 0; grid_index < kGridCount; ++grid_index, spacing *= 2.0 / kGridSize) {
      const double first_fraction = std::max(0.0, center.merged_fraction - spacing * kGridSize / 2);
      for (int index = 1; index <= kGridSize; ++index) {
        const RereadSchedule schedule = make_schedule(limits, std::min(max_fraction, first_fraction + index * spacing),
                                                      1.0 * ratio_index / kResendRatioCount);
        if (const double cost = get_cost(schedule); cost < center_cost)
          std::tie(center, center_cost) = std::tie(schedule, cost);
      }
    }
    if (center_cost < best_cost) std::tie(best, best_cost) = std::tie(center, center_cost);
  }
  if (best.merged_fraction > 0) {
    const double spare_fraction = limits.retained_fraction - (1 - best.get_withheld_fraction());
    best.lookahead_step_count +=
        static_cast<std::uint32_t>(std::clamp(spare_fraction, 0.0, 1.0) / (best.resend_ratio * best.step_fraction));
  }
  return best;
}

RereadSchedule choose_reread_schedule(const RereadLimits& limits) {
  return choose_reread_schedule(limits, [](const RereadSchedule& schedule) {
    return schedule.get_reread_fraction() + kDiskBytesPerSpilledByte * schedule.spilled_fraction;
  });
}

}  // namespace pipesort::sort
