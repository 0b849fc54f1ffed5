#include "sort/partition/reread_schedule.h"

#include <algorithm>
#include <cmath>

namespace pipesort::sort {
namespace {

// A spilled byte is written and read back, with its ordinal.
constexpr double kDiskBytesPerSpilledByte = 2.06;
// The search evaluates a grid of resend ratios, and for each a grid of merged fractions. It refines both around the
// best.
constexpr int kRatioGridSize = 4;
constexpr int kRatioRefinementCount = 5;
constexpr int kGridSize = 20;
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

struct Candidate {
  RereadSchedule schedule;
  double cost = HUGE_VAL;
  double ratio_factor = 0;
};

Candidate search_merged_fraction(const RereadLimits& limits, double ratio_factor,
                                 const std::function<double(const RereadSchedule&)>& get_cost) {
  const double max_fraction =
      std::min(limits.max_merged_fraction, get_first_withheld_fraction(2 * limits.step_fraction));
  Candidate cheapest;
  double spacing = max_fraction / kGridSize;
  for (int grid_index = 0; grid_index < kGridCount; ++grid_index, spacing *= 2.0 / kGridSize) {
    const double start = std::max(0.0, cheapest.schedule.merged_fraction - spacing * kGridSize / 2);
    for (int index = 1; index <= kGridSize; ++index) {
      const RereadSchedule schedule =
          make_schedule(limits, std::min(max_fraction, start + index * spacing), ratio_factor);
      if (const double cost = get_cost(schedule); cost < cheapest.cost) cheapest = {schedule, cost, ratio_factor};
    }
  }
  return cheapest;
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
  const RereadSchedule no_steps = make_schedule(limits, 0, 0);
  Candidate cheapest{no_steps, kMaxCostFactor * get_cost(no_steps)};
  const auto try_ratio = [&](double ratio_factor) {
    if (ratio_factor <= 0 || ratio_factor > 1) return;
    cheapest = std::ranges::min(cheapest, search_merged_fraction(limits, ratio_factor, get_cost), {}, &Candidate::cost);
  };
  for (int index = 1; index <= kRatioGridSize; ++index) try_ratio(1.0 * index / kRatioGridSize);
  for (int level = 1; level <= kRatioRefinementCount; ++level) {
    const double center = cheapest.ratio_factor;
    for (const double sign : {-1, 1}) try_ratio(center + std::ldexp(sign / kRatioGridSize, -level));
  }
  RereadSchedule best = cheapest.schedule;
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
