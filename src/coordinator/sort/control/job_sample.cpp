#include "coordinator/sort/control/job_sample.h"

#include <algorithm>
#include <set>

#include "plan/ranges/quantile_merger.h"

namespace pipesort::coordinator {
namespace {

bool has_presorted_dataset(const pb::RoundSpec& spec) {
  return std::ranges::any_of(spec.inputs(), &pb::InputDataset::is_presorted);
}

// Returns a summary that has only those quantiles of `summary` that lie in the ascending `ranges`.
pb::SampleSummary select_quantiles(const pb::SampleSummary& summary, const sort::KeyRangeMessages& ranges) {
  pb::SampleSummary part;
  if (summary.quantiles().empty()) return part;
  const plan::Quantiles quantiles{summary.quantiles(), summary.quantile_size()};
  for (const pb::KeyRange& range : ranges) {
    const std::size_t first_index =
        range.lower().empty() ? 0 : quantiles.count_below_upper_bound(sort::make_key_range("", range.lower()));
    const std::size_t count = quantiles.count_below_upper_bound(range) - first_index;
    part.mutable_quantiles()->append(
        quantiles.keys.substr(first_index * quantiles.key_size, count * quantiles.key_size));
  }
  part.set_quantile_size(summary.quantile_size());
  part.set_quantile_weight(summary.quantile_weight());
  part.set_variance(summary.variance() * static_cast<double>(part.quantiles().size()) /
                    static_cast<double>(summary.quantiles().size()));
  return part;
}

}  // namespace

bool JobSample::is_usable(const pb::RoundSpec& spec) const {
  return !member_samples_.empty() && has_presorted_dataset(spec) == has_presorted_input_;
}

void JobSample::store_quantiles(const pb::RoundSpec& spec, std::span<const pb::SampleSummary> summaries) {
  const auto& ranges = spec.unfinished_ranges();
  if (ranges.size() != 1 || !ranges[0].lower().empty() || !ranges[0].upper().empty()) return;
  member_samples_.clear();
  for (int index = 0; index < spec.members_size(); ++index)
    member_samples_.push_back({spec.members(index).worker(), summaries[index]});
  has_presorted_input_ = has_presorted_dataset(spec);
}

void JobSample::restore_quantiles(const pb::RoundSpec& spec, std::span<pb::SampleSummary> summaries) const {
  for (pb::SampleSummary& summary : summaries) {
    summary.clear_quantiles();
    summary.clear_presorted_inputs();
    summary.clear_variance();
  }
  std::set<std::string_view> workers;
  for (const pb::RoundMember& member : spec.members()) workers.insert(member.worker());
  pb::SampleSummary& target = summaries.front();
  for (const MemberSample& sample : member_samples_) {
    const pb::SampleSummary& unsorted = *target.add_earlier_samples() =
        select_quantiles(sample.summary, spec.unfinished_ranges());
    target.set_variance(target.variance() + unsorted.variance());
    // Rebuilt records arrive in step 0, like unsorted ones.
    const bool is_rebuilt = spec.has_rebuilt_input() && !workers.contains(sample.worker);
    for (const pb::SampleSummary& part : sample.summary.presorted_inputs()) {
      *(is_rebuilt ? target.add_earlier_samples() : target.add_presorted_inputs()) =
          select_quantiles(part, spec.unfinished_ranges());
    }
  }
}

}  // namespace pipesort::coordinator
