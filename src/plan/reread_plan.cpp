#include "plan/reread_plan.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "plan/load/disk_spread.h"
#include "plan/ranges/presorted_input.h"
#include "plan/ranges/range_cuts.h"
#include "plan/ranges/splitters.h"
#include "util/numeric.h"

namespace pipesort::plan {
namespace {

// Each step sends a partly filled page to every receiver, so a step should have this much for each.
constexpr double kMinStepBytesPerPair = 64 * kKiB;
constexpr double kMinStepFraction = 1.0 / 64;
constexpr double kMaxStepFraction = 1.0 / 16;
// The coordinator sends all cuts to every member, so many members or long keys get fewer steps.
constexpr std::size_t kMaxTotalPlanBytes = 80 * kMiB;
constexpr double kCoarseningFactor = 1.25;
constexpr double kMaxCoarseStepFraction = 1.0 / 6;
// The part of memory that is left for the sampling errors of the size of a range and of its cuts.
constexpr double kMemoryMargin = 0.01;
constexpr double kMaxClusteringMargin = 0.05;
constexpr double kMinRetainedFraction = 1e-3;
// The part of the spare disk bytes that holds records. The rest is for ordinals, seeks and an uneven division.
constexpr double kEarlySpillEfficiency = 0.85;
// A run has only one source, so a smaller gain in the time of the merge does not justify the risk.
constexpr double kMaxEarlySpillTimeFactor = 0.97;

// With presorted input, the result refers to the records of the other inputs.
sort::RereadLimits make_reread_limits(const RangeComposition& range, double sorted_bytes, std::size_t member_count) {
  const auto pair_count = static_cast<double>(member_count * member_count);
  const double retained_fraction = (1 - kMemoryMargin) * range.retained_fraction;
  if (range.presorted_fraction == 0) {
    return {std::clamp(pair_count * kMinStepBytesPerPair / (sorted_bytes + 1), kMinStepFraction, kMaxStepFraction),
            retained_fraction};
  }
  const MergeWindow window = choose_merge_window(range.presorted_fraction, retained_fraction);
  const double spare_fraction = retained_fraction - window.get_range_fraction(range.presorted_fraction);
  return {window.step_fraction, std::max(kMinRetainedFraction, spare_fraction / std::max(1 - range.presorted_fraction,
                                                                                         kMinRetainedFraction))};
}

std::vector<double> estimate_presorted_counts(std::span<const pb::SampleSummary> summaries,
                                              std::span<const pb::KeyRange> ranges) {
  std::vector<pb::SampleSummary> parts;
  for (const pb::SampleSummary& summary : summaries)
    std::ranges::copy(summary.presorted_inputs(), std::back_inserter(parts));
  return estimate_member_record_counts(parts, ranges, summaries.size());
}

// Returns the further part of memory that clustered input needs: the relative standard error of the size of a range.
double estimate_clustering_margin(std::span<const pb::SampleSummary> summaries, double total_count) {
  double variance = 0;
  for (const pb::SampleSummary& summary : summaries) variance += summary.variance();
  return std::min(kMaxClusteringMargin,
                  std::sqrt(variance) * static_cast<double>(summaries.size()) / (total_count + 1));
}

// The other members can spill while they wait for the first pass of a disk that has slowed since its calibration.
void add_slow_disks(std::span<const pb::SampleSummary> summaries, const SortShape& shape, pb::ResourceUse& first_read) {
  for (const pb::SampleSummary& summary : summaries) {
    if (summary.capacity().has_other_sources()) continue;
    first_read.set_slowest_disk(
        std::max(first_read.slowest_disk(), summary.capacity().scan_seconds() / shape.input_compression_ratio));
  }
}

// Returns the part of every range that fits in memory or can be spilled while the first pass waits for its last disk,
// or zero if there is no such time. With replicas, the disks finish together.
double find_early_capacity_fraction(std::span<const pb::SampleSummary> summaries, std::span<const double> record_counts,
                                    const SortShape& shape) {
  std::vector<pb::MemberCapacity> capacities;
  for (const pb::SampleSummary& summary : summaries) capacities.push_back(summary.capacity());
  if (shape.input_replica_count > 1 || !has_spread_disk_rates(capacities)) return 0;
  const std::vector<double> spare_bytes = list_spare_disk_bytes(capacities);
  double fraction = 1;
  for (std::size_t index = 0; index < capacities.size(); ++index) {
    if (record_counts[index] == 0) continue;
    const double bytes =
        static_cast<double>(capacities[index].retained_bytes()) + kEarlySpillEfficiency * spare_bytes[index];
    fraction = std::min(fraction, bytes / (record_counts[index] * shape.record_size));
  }
  return fraction;
}

// Returns RereadPlan::early_spill_fraction. Merging a spilled record frees no memory for second reads, so memory has to
// hold all early records below the last cut.
double choose_early_spill_fraction(const pb::RereadPlan& plan, double capacity_fraction) {
  const double retained_fraction = plan.retained_fraction();
  if (plan.has_presorted_input() || capacity_fraction <= retained_fraction) return 0;
  const auto choose_schedule = [&](double fraction) {
    return choose_fastest_schedule(plan.costs(), {plan.step_fraction(), fraction}, plan.is_forced());
  };
  const auto predict_merge_seconds = [&](const sort::RereadSchedule& schedule) {
    return predict_time(plan.costs(), RoundWork({retained_fraction}, schedule).merge).seconds;
  };
  const sort::RereadSchedule schedule = choose_schedule(capacity_fraction);
  const double reread_fraction = schedule.get_reread_fraction();
  const double low_key_fraction =
      reread_fraction - schedule.get_withheld_fraction() +
      (1 - reread_fraction) * sort::get_cut_fraction(schedule.get_step_count(), plan.step_fraction());
  const bool is_useful = schedule.spilled_fraction < plan.step_fraction() && low_key_fraction <= retained_fraction &&
                         predict_merge_seconds(schedule) <
                             kMaxEarlySpillTimeFactor * predict_merge_seconds(choose_schedule(retained_fraction));
  return is_useful ? capacity_fraction - retained_fraction : 0;
}

}  // namespace

sort::RereadSchedule predict_reread_schedule(const pb::RoundCosts& costs, const RangeComposition& range,
                                             const SortShape& shape, std::size_t member_count) {
  return choose_fastest_schedule(costs,
                                 make_reread_limits(range, shape.get_bytes() * shape.sorted_fraction, member_count),
                                 shape.exchange_route == pb::ExchangeRoute::deferred);
}

pb::RereadPlan plan_rereading(std::span<const pb::SampleSummary> summaries, std::span<const pb::KeyRange> ranges,
                              const SortShape& shape, const pb::RoundCosts& costs) {
  const std::vector<double> record_counts = estimate_member_record_counts(summaries, ranges, summaries.size());
  const std::vector<double> presorted_counts = estimate_presorted_counts(summaries, ranges);
  std::vector<sort::RereadLimits> limits;
  const double total_count = std::reduce(record_counts.begin(), record_counts.end());
  double min_retained_fraction = HUGE_VAL;
  for (std::size_t index = 0; index < summaries.size(); ++index) {
    const double count = record_counts[index];
    const pb::MemberCapacity& capacity = summaries[index].capacity();
    const RangeComposition range{static_cast<double>(capacity.retained_bytes()) / (count * shape.record_size + 1),
                                 presorted_counts[index] / std::max(1.0, count)};
    if (range.presorted_fraction > 0) min_retained_fraction = std::min(min_retained_fraction, range.retained_fraction);
    limits.push_back(make_reread_limits(range, total_count * shape.record_size, summaries.size()));
  }

  pb::RereadPlan plan;
  plan.set_has_presorted_input(std::ranges::max(presorted_counts) > 0);
  plan.set_step_fraction(limits.front().step_fraction);
  if (plan.has_presorted_input()) {
    const MergeWindow window = choose_merge_window(shape.presorted_fraction, min_retained_fraction);
    plan.set_step_fraction(window.step_fraction);
    plan.set_lead_step_count(window.lead_step_count);
  }
  plan.set_output_disk_factor(shape.output_replica_count + shape.output_parity_fraction);
  plan.set_is_forced(shape.exchange_route == pb::ExchangeRoute::deferred);
  *plan.mutable_costs() = compress_runs(costs, 1);
  add_slow_disks(summaries, shape, *plan.mutable_costs()->mutable_first_read());
  plan.set_retained_fraction(std::ranges::min(limits, {}, &sort::RereadLimits::retained_fraction).retained_fraction *
                             (1 - estimate_clustering_margin(summaries, total_count)));
  const double early_capacity_fraction = find_early_capacity_fraction(summaries, record_counts, shape);
  for (; plan.step_fraction() <= kMaxCoarseStepFraction;
       plan.set_step_fraction(kCoarseningFactor * plan.step_fraction())) {
    plan.set_early_spill_fraction(choose_early_spill_fraction(plan, early_capacity_fraction));
    const auto count_steps = [&](double ratio) {
      const sort::RereadLimits round_limits{plan.step_fraction(),
                                            ratio * (plan.retained_fraction() + plan.early_spill_fraction())};
      return choose_fastest_schedule(compress_runs(plan.costs(), ratio), round_limits, plan.is_forced())
          .get_step_count();
    };
    // The members choose their schedule by the ratio that they measure, within these steps.
    plan.set_step_count(plan.has_presorted_input()
                            ? count_merge_steps(plan.step_fraction())
                            : std::max(count_steps(1), count_steps(shape.input_compression_ratio)));
    if (plan.step_count() == 0) break;
    set_cuts(summaries, ranges, record_counts, plan);
    for (int index = 0; index < plan.ranges_size(); ++index) {
      plan.mutable_ranges(index)->set_presorted_record_count(static_cast<std::uint64_t>(presorted_counts[index]));
    }
    if (plan.ByteSizeLong() * summaries.size() <= kMaxTotalPlanBytes) return plan;
  }
  return {};
}

sort::RereadSchedule choose_reread_schedule(const pb::RereadPlan& plan, double capacity_factor) {
  if (plan.step_count() == 0) return {};
  sort::RereadSchedule schedule = choose_fastest_schedule(
      compress_runs(plan.costs(), std::max(1.0, capacity_factor)),
      {.step_fraction = plan.step_fraction(),
       .retained_fraction = (plan.retained_fraction() + plan.early_spill_fraction()) * capacity_factor,
       .max_merged_fraction = (plan.step_count() - 1e-6) * plan.step_fraction()},
      plan.is_forced());
  // The schedule's spare memory has no space for the presorted records of further steps.
  if (plan.has_presorted_input()) schedule.lookahead_step_count = sort::kLookaheadStepCount;
  return schedule;
}

}  // namespace pipesort::plan
