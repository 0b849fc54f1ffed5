#include "coordinator/sort/range_selector.h"

#include <algorithm>
#include <utility>

#include "coordinator/sort/unique_keys.h"
#include "net/transport/address.h"
#include "plan/presorted_input.h"
#include "plan/range_sizes.h"
#include "plan/relay_load.h"
#include "plan/reread_plan.h"
#include "plan/splitters.h"
#include "util/units.h"

namespace pipesort::coordinator {
namespace {

// Planned sizes leave the rest of max_output_record_count for sampling error.
constexpr double kPlannedSizeLimit = 0.9;

}  // namespace

void RangeSelector::add_summary(std::uint32_t member_index, const pb::SampleSummary& summary) {
  if (summary.stage() == stage_) summaries_[member_index] = summary;
}

RangeSelector::Outcome RangeSelector::select_ranges(const pb::RoundSpec& spec, const WorkerMap& workers) {
  std::vector<pb::SampleSummary> summaries;
  for (auto& [index, summary] : std::exchange(summaries_, {})) summaries.push_back(std::move(summary));
  block_count_ = control_.partitions.empty() ? plan::choose_sample_block_count(summaries, shape_.record_size) : 0;
  if (block_count_ > 0) {
    ++stage_;
    return Outcome::kSampleExtended;
  }

  const record::SortKeyFormat format(spec.record_size(), spec.key());
  for (pb::SampleSummary& summary : summaries) place_quantiles_for_unique(format, spec.unique(), summary);
  for (const std::uint32_t index : plan_.scan_only_member_indexes()) summaries[index].set_is_scan_only(true);
  const std::vector<pb::KeyRange> ranges = choose_ranges(summaries, spec, workers);
  if (control_.is_active()) {
    const std::vector<double> record_counts = plan::estimate_record_counts(summaries, ranges);
    const auto largest = std::ranges::max_element(record_counts);
    if (const auto count = static_cast<std::uint64_t>(*largest); count > spec.max_output_record_count()) {
      refuse_range(largest - record_counts.begin(), count);
    }
  }
  const std::optional<exchange::RelayTopology> topology = exchange::make_relay_topology(spec);
  if (topology && shape_.exchange_route == pb::ExchangeRoute::automatic &&
      plan::has_overloaded_relay(*topology, summaries, ranges, shape_.record_size, plan_.predicted_scan_seconds())) {
    return Outcome::kRelayOverloaded;
  }
  plan_.mutable_ranges()->Add(ranges.begin(), ranges.end());
  if (spec.may_reread()) *plan_.mutable_reread() = plan::plan_rereading(summaries, ranges, shape_);
  return Outcome::kSelected;
}

void RangeSelector::refuse_range(std::uint32_t member_index, std::optional<std::uint64_t> record_count) const {
  const std::uint64_t max_record_count = plan_.max_output_record_count();
  const auto describe_size = [&](std::uint64_t count) {
    return fmt::format("record_count={} ({})", count, format_size(count * shape_.record_size));
  };
  throw InsufficientSpaceError(
      "the partition for worker {} has {}, but a worker has room for {}; {} does not allow it to be divided",
      plan_.members(static_cast<int>(member_index)).worker(),
      record_count ? "about " + describe_size(*record_count) : "more than " + describe_size(max_record_count),
      describe_size(max_record_count), control_.partitions.empty() ? "group_prefix" : "partition_like");
}

std::vector<pb::KeyRange> RangeSelector::choose_ranges(std::span<const pb::SampleSummary> summaries,
                                                       const pb::RoundSpec& spec, const WorkerMap& workers) const {
  if (!plan_.prescribed_ranges().empty()) return {plan_.prescribed_ranges().begin(), plan_.prescribed_ranges().end()};
  const std::vector<pb::KeyRange> unfinished_ranges(spec.unfinished_ranges().begin(), spec.unfinished_ranges().end());
  std::vector<pb::SampleSummary> weighed_summaries;
  if (spec.may_reread() && shape_.presorted_fraction > 0) {
    const double mean_count =
        static_cast<double>(shape_.record_count) / (plan_.members_size() - plan_.scan_only_member_indexes_size());
    weighed_summaries =
        plan::weigh_by_disk_time(summaries, shape_.presorted_fraction,
                                 kPlannedSizeLimit * static_cast<double>(spec.max_output_record_count()) / mean_count);
    summaries = weighed_summaries;
  }
  return plan::select_ranges(
      summaries, unfinished_ranges,
      [&](double record_count) { return choose_sizes(summaries, spec, workers, record_count); },
      control_.group_key_size);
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
    scenario.hosts.push_back(net::parse_address(worker.address).host);
  }
  const pb::ExchangeRoute route =
      spec.relay_group_indexes().empty() ? pb::ExchangeRoute::direct : pb::ExchangeRoute::two_hop;
  return plan::choose_range_sizes(
      receivers, shape_, scenario, route, record_count * shape_.record_size,
      kPlannedSizeLimit * static_cast<double>(spec.max_output_record_count()) * shape_.record_size);
}

}  // namespace pipesort::coordinator
