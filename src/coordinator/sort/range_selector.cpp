#include "coordinator/sort/range_selector.h"

#include <utility>

#include "plan/relay_load.h"
#include "plan/reread_plan.h"
#include "plan/splitters.h"

namespace pipesort::coordinator {

void RangeSelector::add_summary(std::uint32_t member_index, const pb::SampleSummary& summary) {
  if (summary.stage() == stage_) summaries_[member_index] = summary;
}

RangeSelector::Outcome RangeSelector::select_ranges(const pb::RoundSpec& spec) {
  std::vector<pb::SampleSummary> summaries;
  for (auto& [index, summary] : std::exchange(summaries_, {})) summaries.push_back(std::move(summary));
  block_count_ = plan::choose_sample_block_count(summaries, shape_.record_size);
  if (block_count_ > 0) {
    ++stage_;
    return Outcome::kSampleExtended;
  }

  for (const std::uint32_t index : plan_.scan_only_member_indexes()) summaries[index].set_is_scan_only(true);
  const std::vector<pb::KeyRange> unfinished_ranges(spec.unfinished_ranges().begin(), spec.unfinished_ranges().end());
  const std::vector<pb::KeyRange> ranges =
      plan::select_ranges(summaries, unfinished_ranges, shape_.record_size, spec.max_output_record_count());
  const std::optional<exchange::RelayTopology> topology = exchange::make_relay_topology(spec);
  if (topology && shape_.exchange_route == pb::ExchangeRoute::automatic &&
      plan::has_overloaded_relay(*topology, summaries, ranges, shape_.record_size)) {
    return Outcome::kRelayOverloaded;
  }
  plan_.mutable_ranges()->Add(ranges.begin(), ranges.end());
  if (spec.may_reread()) *plan_.mutable_reread() = plan::plan_rereading(summaries, ranges, shape_);
  return Outcome::kSelected;
}

}  // namespace pipesort::coordinator
