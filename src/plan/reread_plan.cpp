#include "plan/reread_plan.h"

#include <algorithm>
#include <cmath>

#include "plan/calibration_noise.h"
#include "plan/presorted_input.h"
#include "plan/quantile_merger.h"
#include "plan/splitters.h"
#include "record/sort_key.h"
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

// Returns the shortest prefix of `key` that is above `previous_key`, plus two bytes for precision.
std::string_view shorten_cut(std::string_view key, std::string_view previous_key) {
  return key.substr(0, std::ranges::mismatch(key, previous_key).in1 - key.begin() + 3);
}

// Consumes the quantiles of `range`, which has `record_count` records.
pb::RangeCuts cut_range(const pb::KeyRange& range, double record_count, const pb::RereadPlan& plan,
                        QuantileMerger& merger) {
  pb::RangeCuts cuts;
  cuts.set_record_count(static_cast<std::uint64_t>(record_count));
  std::string_view cut = range.lower();
  double consumed_count = 0;
  for (std::uint32_t step = 1; step <= plan.step_count(); ++step) {
    consumed_count +=
        merger.consume(range, record_count * sort::get_cut_fraction(step, plan.step_fraction()) - consumed_count);
    if (merger.has_key_in(range)) cut = std::max(cut, shorten_cut(merger.get_key(), cut));
    cuts.add_keys(std::string(cut));
  }
  merger.consume(range, HUGE_VAL);
  return cuts;
}

sort::RereadConditions get_conditions(const pb::RereadPlan& plan) {
  return {.step_fraction = plan.step_fraction(),
          .retained_fraction = plan.retained_fraction(),
          .link_cost = plan.link_cost(),
          .output_disk_factor = plan.output_disk_factor(),
          .output_link_factor = plan.output_link_factor(),
          .has_duplex_disks = plan.has_duplex_disks(),
          .is_forced = plan.is_forced()};
}

void set_cuts(std::span<const pb::SampleSummary> summaries, std::span<const pb::KeyRange> ranges,
              std::span<const double> record_counts, pb::RereadPlan& plan) {
  plan.clear_ranges();
  QuantileMerger merger(summaries);
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    if (sort::is_empty_range(ranges[index])) {
      pb::RangeCuts& cuts = *plan.add_ranges();
      while (cuts.keys_size() < static_cast<int>(plan.step_count())) cuts.add_keys(ranges[index].lower());
    } else {
      *plan.add_ranges() = cut_range(ranges[index], record_counts[index], plan, merger);
    }
  }
}

std::vector<double> estimate_presorted_counts(std::span<const pb::SampleSummary> summaries,
                                              std::span<const pb::KeyRange> ranges) {
  std::vector<pb::SampleSummary> parts;
  for (const pb::SampleSummary& summary : summaries)
    std::ranges::copy(summary.presorted_inputs(), std::back_inserter(parts));
  return estimate_record_counts(parts, ranges);
}

// Returns the further part of memory that clustered input needs: the relative standard error of the size of a range.
double estimate_clustering_margin(std::span<const pb::SampleSummary> summaries, double total_count) {
  double variance = 0;
  for (const pb::SampleSummary& summary : summaries) variance += summary.variance();
  return std::min(kMaxClusteringMargin,
                  std::sqrt(variance) * static_cast<double>(summaries.size()) / (total_count + 1));
}

// Returns whether the other members could spill while they wait for the slowest disk's first pass.
bool has_time_to_spill(std::span<const pb::SampleSummary> summaries, double retained_fraction) {
  double slowest_seconds = 0;
  double total_bytes = 0;
  double total_rate = 0;
  for (const pb::SampleSummary& summary : summaries) {
    const pb::MemberCapacity& capacity = summary.capacity();
    if (!capacity.can_steal()) slowest_seconds = std::max(slowest_seconds, capacity.scan_seconds());
    total_bytes += static_cast<double>(capacity.scan_bytes());
    total_rate += capacity.disk_bytes_per_second();
  }
  return retained_fraction < 1 && slowest_seconds * total_rate > (2 - retained_fraction) * total_bytes;
}

}  // namespace

sort::RereadConditions make_reread_conditions(const pb::MemberCapacity& capacity, double range_bytes,
                                              const SortShape& shape, std::size_t member_count) {
  const auto count = static_cast<double>(member_count);
  sort::RereadConditions conditions{
      .step_fraction = std::clamp(count * count * kMinStepBytesPerPair / (shape.get_bytes() + 1), kMinStepFraction,
                                  kMaxStepFraction),
      .retained_fraction = (1 - kMemoryMargin) * static_cast<double>(capacity.retained_bytes()) / (range_bytes + 1),
      .output_disk_factor = shape.output_replica_count + shape.output_parity_fraction,
      .output_link_factor = shape.get_output_link_factor(),
      .has_duplex_disks = capacity.has_duplex_disks()};
  if (const double fraction = shape.presorted_fraction; fraction > 0) {
    const MergeWindow window = choose_merge_window(fraction, conditions.retained_fraction);
    conditions.step_fraction = window.step_fraction;
    const double spare_fraction = conditions.retained_fraction - window.get_range_fraction(fraction);
    conditions.retained_fraction =
        std::max(kMinRetainedFraction, spare_fraction / std::max(1 - fraction, kMinRetainedFraction));
  }
  conditions.is_forced = shape.exchange_route == pb::ExchangeRoute::deferred;
  if (capacity.link_bytes_per_second() > 0) {
    const double tagged_factor = 1 + static_cast<double>(record::kOrdinalSize) / shape.record_size;
    conditions.link_cost =
        tagged_factor * (1 - 1 / count) * capacity.disk_bytes_per_second() / capacity.link_bytes_per_second();
  }
  return conditions;
}

pb::RereadPlan plan_rereading(std::span<const pb::SampleSummary> summaries, std::span<const pb::KeyRange> ranges,
                              const SortShape& shape) {
  const std::vector<double> record_counts = estimate_record_counts(summaries, ranges);
  const std::vector<double> presorted_counts = estimate_presorted_counts(summaries, ranges);
  std::vector<sort::RereadConditions> conditions;
  double total_count = 0;
  double min_retained_fraction = HUGE_VAL;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const double count = record_counts[index];
    total_count += count;
    if (presorted_counts[index] > 0) {
      const auto retained_bytes = static_cast<double>(summaries[index].capacity().retained_bytes());
      min_retained_fraction = std::min(min_retained_fraction, retained_bytes / (count * shape.record_size));
    }
    SortShape range_shape = shape;
    range_shape.presorted_fraction = presorted_counts[index] / std::max(1.0, count);
    conditions.push_back(
        make_reread_conditions(summaries[index].capacity(), count * shape.record_size, range_shape, ranges.size()));
  }
  if (total_count < kMinRereadSortedFraction * static_cast<double>(shape.record_count)) return {};

  pb::RereadPlan plan;
  plan.set_has_presorted_input(std::ranges::max(presorted_counts) > 0);
  plan.set_step_fraction(conditions.front().step_fraction);
  if (plan.has_presorted_input()) {
    const MergeWindow window = choose_merge_window(shape.presorted_fraction, min_retained_fraction);
    plan.set_step_fraction(window.step_fraction);
    plan.set_lead_step_count(window.lead_step_count);
  }
  plan.set_output_disk_factor(conditions.front().output_disk_factor);
  plan.set_is_forced(conditions.front().is_forced);
  plan.set_output_link_factor(conditions.front().output_link_factor);
  plan.set_retained_fraction(
      std::ranges::min(conditions, {}, &sort::RereadConditions::retained_fraction).retained_fraction *
      (1 - estimate_clustering_margin(summaries, total_count)));
  if (!plan.is_forced() && !plan.has_presorted_input() && has_time_to_spill(summaries, plan.retained_fraction()))
    return {};
  std::ranges::sort(conditions, std::greater(), &sort::RereadConditions::link_cost);
  plan.set_link_cost(
      conditions[static_cast<std::size_t>(kIgnoredLinkFraction * static_cast<double>(conditions.size()))].link_cost);
  plan.set_has_duplex_disks(2 * std::ranges::count(conditions, true, &sort::RereadConditions::has_duplex_disks) >
                            std::ssize(conditions));
  for (; plan.step_fraction() <= kMaxCoarseStepFraction;
       plan.set_step_fraction(kCoarseningFactor * plan.step_fraction())) {
    plan.set_step_count(plan.has_presorted_input() ? count_merge_steps(plan.step_fraction())
                                                   : choose_reread_schedule(get_conditions(plan)).get_step_count());
    if (plan.step_count() == 0) break;
    set_cuts(summaries, ranges, record_counts, plan);
    for (int index = 0; index < plan.ranges_size(); ++index) {
      plan.mutable_ranges(index)->set_presorted_record_count(static_cast<std::uint64_t>(presorted_counts[index]));
    }
    if (plan.ByteSizeLong() * ranges.size() <= kMaxTotalPlanBytes) return plan;
  }
  return {};
}

sort::RereadSchedule choose_reread_schedule(const pb::RereadPlan& plan, double capacity_factor) {
  if (plan.step_count() == 0) return {};
  sort::RereadConditions conditions = get_conditions(plan);
  conditions.retained_fraction *= capacity_factor;
  conditions.compression_ratio = std::max(1.0, capacity_factor);
  conditions.max_merged_fraction = (plan.step_count() - 1e-6) * plan.step_fraction();
  sort::RereadSchedule schedule = choose_reread_schedule(conditions);
  // The schedule's spare memory has no room for the presorted records of further steps.
  if (plan.has_presorted_input()) schedule.lookahead_step_count = sort::kLookaheadStepCount;
  return schedule;
}

}  // namespace pipesort::plan
