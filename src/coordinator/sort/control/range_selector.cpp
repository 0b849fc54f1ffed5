#include "coordinator/sort/control/range_selector.h"

#include <algorithm>
#include <utility>

#include "coordinator/health/racks.h"
#include "coordinator/sort/control/input_partitions.h"
#include "coordinator/sort/round_planner.h"
#include "coordinator/sort/unique_keys.h"
#include "plan/parity_settings.h"
#include "plan/range_sizes.h"
#include "plan/ranges/presorted_input.h"
#include "plan/ranges/quantile_merger.h"
#include "plan/ranges/splitters.h"
#include "plan/reread_plan.h"
#include "sort/partition/key_range.h"
#include "util/units.h"

namespace pipesort::coordinator {
namespace {

// Planned sizes leave the rest of max_output_record_count for sampling error.
constexpr double kPlannedSizeLimit = 0.9;
// A lost range is divided among at most this many members, each of which then has 3% more to merge. More pieces would
// only add small partitions.
constexpr double kMaxPiecesPerRange = 33;
// A range is worth a new plan if it takes this multiple of the mean time, and this many seconds more.
constexpr double kMinLargeRangeFactor = 1.5;
constexpr double kMinLargeRangeSeconds = 1;

// Returns SortProgress.largest_range_factor. `record_counts` has those of each member's ranges.
double find_large_range_factor(std::span<const pb::SampleSummary> summaries, std::span<const double> record_counts,
                               double record_size) {
  double total_count = 0;
  double total_rate = 0;
  double receiver_count = 0;
  for (std::size_t index = 0; index < summaries.size(); ++index) {
    if (summaries[index].is_scan_only()) continue;
    total_count += record_counts[index];
    total_rate += summaries[index].capacity().disk_bytes_per_second();
    ++receiver_count;
  }
  const auto largest = std::ranges::max_element(record_counts);
  const pb::MemberCapacity& capacity = summaries[largest - record_counts.begin()].capacity();
  const double seconds = *largest * record_size / (capacity.disk_bytes_per_second() + 1);
  const double mean_seconds = total_count * record_size / (total_rate + 1);
  if (seconds < std::max(kMinLargeRangeFactor * mean_seconds, mean_seconds + kMinLargeRangeSeconds)) return 0;
  return *largest * receiver_count / total_count;
}

// Unlike SortShape::presorted_fraction, it does not count the sorted records that are rebuilt from parity.
double estimate_presorted_fraction(std::span<const pb::SampleSummary> summaries) {
  const auto count_records = [](const pb::SampleSummary& summary) {
    return static_cast<double>(plan::get_quantile_count(summary)) * summary.quantile_weight();
  };
  double presorted_count = 0;
  double other_count = 0;
  for (const pb::SampleSummary& summary : summaries) {
    other_count += count_records(summary);
    for (const pb::SampleSummary& part : summary.earlier_samples()) other_count += count_records(part);
    for (const pb::SampleSummary& part : summary.presorted_inputs()) presorted_count += count_records(part);
  }
  return presorted_count / std::max(1.0, presorted_count + other_count);
}

plan::SortShape add_parity_fraction(plan::SortShape shape, const pb::RoundPlan& plan) {
  if (shape.has_output_parity) shape.output_parity_fraction = plan::estimate_parity_fraction(plan.members_size());
  return shape;
}

}  // namespace

void RangeSelector::add_summary(std::uint32_t member_index, const pb::SampleSummary& summary) {
  if (summary.stage() == stage_) summaries_[member_index] = summary;
}

RangeSelector::Outcome RangeSelector::select_ranges(const pb::RoundSpec& spec, const WorkerMap& workers,
                                                    GroupedRound* groups) {
  std::vector<pb::SampleSummary> summaries;
  for (auto& [index, summary] : std::exchange(summaries_, {})) summaries.push_back(std::move(summary));
  if (groups != nullptr && !groups->needs_sample()) {
    groups->select_ranges(summaries);
    return Outcome::kSelected;
  }
  const bool may_extend = control_.partitions.empty() && !spec.skips_sample();
  block_count_ = may_extend ? plan::choose_sample_block_count(summaries, shape_.get_input_record_size()) : 0;
  if (block_count_ > 0) {
    ++stage_;
    return Outcome::kSampleExtended;
  }

  if (spec.skips_sample()) {
    sample_.restore_quantiles(spec, summaries);
  } else {
    const record::SortKeyFormat format(shape_.record_size, spec.key());
    for (pb::SampleSummary& summary : summaries) place_quantiles_for_unique(format, spec.unique(), summary);
    sample_.store_quantiles(spec, summaries);
  }
  for (const std::uint32_t index : plan_.scan_only_member_indexes()) summaries[index].set_is_scan_only(true);
  const std::vector<pb::KeyRange> ranges = choose_ranges(summaries, spec, workers, groups);
  if (control_.is_active()) {
    const std::vector<double> record_counts = plan::estimate_member_record_counts(summaries, ranges, summaries.size());
    const auto largest = std::ranges::max_element(record_counts);
    if (const auto count = static_cast<std::uint64_t>(*largest); count > spec.max_output_record_count()) {
      refuse_range(largest - record_counts.begin(), count);
    }
    if (progress_.round_count() == 0 && progress_.largest_range_factor() == 0) {
      progress_.set_largest_range_factor(find_large_range_factor(summaries, record_counts, shape_.record_size));
      if (progress_.largest_range_factor() > 0) return Outcome::kLargeRangeFound;
    }
  }
  if (groups != nullptr) {
    groups->create_buckets(summaries, ranges);
    groups->select_ranges(summaries);
    return Outcome::kSelected;
  }
  plan_.mutable_ranges()->Add(ranges.begin(), ranges.end());
  if (spec.may_reread())
    *plan_.mutable_reread() =
        plan::plan_rereading(summaries, ranges, add_parity_fraction(shape_, plan_), plan_.costs());
  return Outcome::kSelected;
}

void RangeSelector::refuse_range(std::uint32_t member_index, std::optional<std::uint64_t> record_count) const {
  const std::uint64_t max_record_count = plan_.max_output_record_count();
  const auto describe_size = [&](std::uint64_t count) {
    return fmt::format("record_count={} ({})", count, format_size(count * shape_.record_size));
  };
  throw InsufficientSpaceError(
      "the partition for worker {} has {}, but a worker has space for {}; {} does not allow it to be divided",
      plan_.members(static_cast<int>(member_index)).worker(),
      record_count ? "about " + describe_size(*record_count) : "more than " + describe_size(max_record_count),
      describe_size(max_record_count), control_.partitions.empty() ? "group_prefix" : "partition_like");
}

std::vector<pb::KeyRange> RangeSelector::choose_ranges(std::span<const pb::SampleSummary> summaries,
                                                       const pb::RoundSpec& spec, const WorkerMap& workers,
                                                       const GroupedRound* groups) const {
  if (spec.unfinished_ranges().empty()) return {sort::make_key_range("\xff", "\xff")};
  if (!plan_.prescribed_ranges().empty()) return {plan_.prescribed_ranges().begin(), plan_.prescribed_ranges().end()};
  const UnfinishedRanges unfinished = find_kept_ranges(spec);
  const double mean_count =
      static_cast<double>(shape_.record_count) / (plan_.members_size() - plan_.scan_only_member_indexes_size());
  const double max_count = kPlannedSizeLimit * static_cast<double>(spec.max_output_record_count());
  std::vector<pb::SampleSummary> weighed_summaries;
  if (groups == nullptr && spec.may_reread() && shape_.presorted_fraction > 0) {
    weighed_summaries =
        plan::weigh_by_disk_time(summaries, estimate_presorted_fraction(summaries), max_count / mean_count);
    summaries = weighed_summaries;
  }
  return plan::select_ranges(summaries, unfinished.ranges,
                             {.choose_sizes =
                                  [&](double record_count) {
                                    return groups != nullptr ? groups->choose_range_sizes(summaries, record_count)
                                                             : choose_sizes(summaries, spec, workers, record_count);
                                  },
                              .group_key_size = control_.group_key_size,
                              .continuing_member_indexes = find_continuing_members(unfinished),
                              .piece_record_count = std::min(mean_count / kMaxPiecesPerRange, max_count / 2)});
}

UnfinishedRanges RangeSelector::find_kept_ranges(const pb::RoundSpec& spec) const {
  UnfinishedRanges unfinished;
  if (spec.kind() == pb::direct_round && progress_.finished_ranges().empty()) {
    for (InputPartition& partition : list_input_partitions(parameters_, list_receiver_indexes(plan_).size())) {
      unfinished.continuing_workers[unfinished.ranges.size()] = std::move(partition.worker);
      unfinished.ranges.push_back(std::move(partition.range));
    }
  }
  return unfinished.ranges.empty() ? find_unfinished_ranges(progress_) : unfinished;
}

std::map<std::size_t, std::uint32_t> RangeSelector::find_continuing_members(const UnfinishedRanges& unfinished) const {
  std::map<std::string_view, std::uint32_t> receiver_indexes;
  for (const std::uint32_t index : list_receiver_indexes(plan_))
    receiver_indexes[plan_.members(static_cast<int>(index)).worker()] = index;
  std::map<std::size_t, std::uint32_t> member_indexes;
  for (const auto& [range_index, worker] : unfinished.continuing_workers) {
    if (const auto entry = receiver_indexes.find(worker); entry != receiver_indexes.end())
      member_indexes[range_index] = entry->second;
  }
  return member_indexes;
}

std::vector<double> RangeSelector::choose_sizes(std::span<const pb::SampleSummary> summaries, const pb::RoundSpec& spec,
                                                const WorkerMap& workers, double record_count) const {
  plan::RangeReceivers receivers;
  plan::SortScenario scenario;
  for (int index = 0; index < plan_.members_size(); ++index) {
    if (summaries[index].is_scan_only()) continue;
    const WorkerInfo& worker = workers.at(plan_.members(index).worker());
    pb::NodeHardware hardware = get_usable_hardware(worker);
    // Its task will fail.
    if (hardware.disks().empty()) hardware.add_disks();
    receivers.add_member(std::move(hardware), summaries[index].capacity());
  }
  const pb::ExchangeRoute route = spec.may_reread() ? pb::ExchangeRoute::deferred : pb::ExchangeRoute::direct;
  return plan::choose_range_sizes(
      receivers, add_parity_fraction(shape_, plan_), scenario, route, record_count * shape_.record_size,
      kPlannedSizeLimit * static_cast<double>(spec.max_output_record_count()) * shape_.record_size);
}

}  // namespace pipesort::coordinator
