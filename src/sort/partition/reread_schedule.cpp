#include "sort/partition/reread_schedule.h"

#include <algorithm>
#include <array>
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
// Candidates for max_read_ratio, relative to the bytes written. The rest of a duplex disk's reads is left for runs.
constexpr std::array kTaperFactors{1.25, 1.0, 0.75};

// Returns the part of a chunk that the first step withholds. A chunk's cut lies half a step above the exact position.
double get_first_withheld_fraction(double step_fraction) { return 1 - (kLookaheadStepCount - 0.5) * step_fraction; }

// Returns the part of the input that is read again before the taper starts.
double get_untapered_reread_fraction(const RereadSchedule& schedule) {
  return -schedule.resend_ratio *
         std::log1p(-schedule.get_taper_start() / get_first_withheld_fraction(schedule.step_fraction));
}

// Returns the time of the merge during the taper, where the disks need `disk_cost` for each merged byte.
double compute_taper_cost(const RereadConditions& conditions, double link_cost, double disk_cost,
                          const RereadSchedule& schedule) {
  const double start = schedule.get_taper_start();
  if (start >= schedule.merged_fraction) return 0;
  const double slope = link_cost * schedule.max_read_ratio;
  const auto integrate_link_excess = [&](double position) {
    const double excess = link_cost * conditions.output_link_factor - disk_cost +
                          slope * (get_first_withheld_fraction(schedule.step_fraction) - position);
    return excess > 0 ? excess * excess / (2 * slope) : 0;
  };
  return disk_cost * (schedule.merged_fraction - start) + integrate_link_excess(start) -
         integrate_link_excess(schedule.merged_fraction);
}

// At merge position x, a chunk's second read sends the part first_withheld - x of it. The merge is paced by the link,
// or by the writes of duplex disks, up to some position, and from there on by the second reads.
double compute_cost(const RereadConditions& conditions, double link_cost, const RereadSchedule& schedule) {
  const auto combine = [&](double read_cost, double write_cost) {
    return conditions.has_duplex_disks ? std::max(read_cost, write_cost) : read_cost + write_cost;
  };
  const double ratio = schedule.resend_ratio;
  const double end = schedule.get_taper_start();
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
         compute_taper_cost(conditions, link_cost,
                            combine(spill_cost + schedule.max_read_ratio, conditions.output_disk_factor), schedule) +
         sealed_cost * (1 - schedule.merged_fraction);
}

}  // namespace

double RereadSchedule::get_taper_start() const {
  return std::clamp(get_first_withheld_fraction(step_fraction) - resend_ratio / max_read_ratio, 0.0, merged_fraction);
}

double RereadSchedule::get_withheld_fraction() const {
  const double start = get_taper_start();
  if (start >= merged_fraction) return resend_ratio * merged_fraction;
  const double mean_withheld = get_first_withheld_fraction(step_fraction) - (start + merged_fraction) / 2;
  return resend_ratio * start + max_read_ratio * (merged_fraction - start) * mean_withheld;
}

double RereadSchedule::get_reread_fraction() const {
  const double taper_fraction = merged_fraction - get_taper_start();
  return get_untapered_reread_fraction(*this) + (taper_fraction > 0 ? max_read_ratio * taper_fraction : 0);
}

std::uint32_t RereadSchedule::get_step_count() const {
  return merged_fraction > 0 ? static_cast<std::uint32_t>(std::ceil(merged_fraction / step_fraction)) : 0;
}

std::uint32_t RereadSchedule::choose_step(double tail_fraction) const {
  if (tail_fraction >= get_reread_fraction()) return 0;
  const double untapered_fraction = get_untapered_reread_fraction(*this);
  const double position = tail_fraction < untapered_fraction
                              ? -get_first_withheld_fraction(step_fraction) * std::expm1(-tail_fraction / resend_ratio)
                              : get_taper_start() + (tail_fraction - untapered_fraction) / max_read_ratio;
  return std::min(get_step_count(), 1 + static_cast<std::uint32_t>(position / step_fraction));
}

RereadSchedule choose_reread_schedule(RereadConditions conditions) {
  if (conditions.is_forced) {
    conditions.retained_fraction = std::min(conditions.retained_fraction, kMaxForcedRetainedFraction);
    conditions.compression_ratio = 1;
  }
  const auto make_schedule = [&](double merged_fraction, double resend_ratio, double max_read_ratio = HUGE_VAL) {
    RereadSchedule schedule{conditions.step_fraction, merged_fraction, resend_ratio, max_read_ratio};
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
      if (!conditions.has_duplex_disks) continue;
      for (const double factor : kTaperFactors) {
        const RereadSchedule tapered = make_schedule(fraction, static_cast<double>(ratio_index) / kResendRatioCount,
                                                     factor * conditions.output_disk_factor);
        const double unspilled_fraction = 1 - tapered.spilled_fraction;
        if (tapered.cost < best.cost &&
            std::max(tapered.resend_ratio, tapered.get_reread_fraction()) <= unspilled_fraction)
          best = tapered;
      }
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
