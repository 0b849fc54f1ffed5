#include "plan/reread_plan.h"

#include <algorithm>
#include <cmath>

#include "plan/calibration_noise.h"
#include "plan/quantile_merger.h"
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
  std::vector<double> record_counts;
  std::vector<sort::RereadConditions> conditions;
  QuantileMerger weighing_merger(summaries);
  double total_count = 0;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const double count = sort::is_empty_range(ranges[index]) ? 0 : weighing_merger.consume(ranges[index], HUGE_VAL);
    total_count += record_counts.emplace_back(count);
    conditions.push_back(
        make_reread_conditions(summaries[index].capacity(), count * shape.record_size, shape, ranges.size()));
  }
  if (total_count < kMinRereadSortedFraction * static_cast<double>(shape.record_count)) return {};

  pb::RereadPlan plan;
  plan.set_step_fraction(conditions.front().step_fraction);
  plan.set_output_disk_factor(conditions.front().output_disk_factor);
  plan.set_is_forced(conditions.front().is_forced);
  plan.set_output_link_factor(conditions.front().output_link_factor);
  plan.set_retained_fraction(
      std::ranges::min(conditions, {}, &sort::RereadConditions::retained_fraction).retained_fraction);
  if (!plan.is_forced() && has_time_to_spill(summaries, plan.retained_fraction())) return {};
  std::ranges::sort(conditions, std::greater(), &sort::RereadConditions::link_cost);
  plan.set_link_cost(
      conditions[static_cast<std::size_t>(kIgnoredLinkFraction * static_cast<double>(conditions.size()))].link_cost);
  plan.set_has_duplex_disks(2 * std::ranges::count(conditions, true, &sort::RereadConditions::has_duplex_disks) >
                            std::ssize(conditions));
  for (; plan.step_fraction() <= kMaxCoarseStepFraction;
       plan.set_step_fraction(kCoarseningFactor * plan.step_fraction())) {
    plan.set_step_count(choose_reread_schedule(get_conditions(plan)).get_step_count());
    if (plan.step_count() == 0) break;
    set_cuts(summaries, ranges, record_counts, plan);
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
  return choose_reread_schedule(conditions);
}

}  // namespace pipesort::plan
