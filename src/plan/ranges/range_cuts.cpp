#include "plan/ranges/range_cuts.h"

#include "plan/ranges/quantile_merger.h"
#include "plan/ranges/splitters.h"
#include "record/sort_key.h"
#include "sort/partition/reread_schedule.h"

namespace pipesort::plan {
namespace {

// Returns the shortest prefix of `key` that is above `previous_key`, plus two bytes for precision. A truncated round
// makes a cut the bound of a range, so a cut among equal keys stays where place_quantiles_for_unique() has put it.
std::string_view shorten_cut(std::string_view key, std::string_view previous_key) {
  const std::size_t size = std::ranges::mismatch(key, previous_key).in1 - key.begin() + 3;
  return size + record::kOrdinalSize > key.size() ? key : key.substr(0, size);
}

}  // namespace

void set_cuts(std::span<const pb::SampleSummary> summaries, std::span<const pb::KeyRange> ranges,
              std::span<const double> record_counts, pb::RereadPlan& plan,
              const std::function<double(std::uint32_t, double)>& get_cut_fraction) {
  plan.clear_ranges();
  for (const double record_count : record_counts)
    plan.add_ranges()->set_record_count(static_cast<std::uint64_t>(record_count));
  QuantileMerger merger(summaries);
  std::vector<double> consumed_counts(record_counts.size());
  std::vector<std::string_view> last_cuts(record_counts.size());
  for (const pb::KeyRange& range : ranges) {
    const std::uint32_t index = range.member_index();
    pb::RangeCuts& cuts = *plan.mutable_ranges(static_cast<int>(index));
    std::string_view& cut = last_cuts[index] = range.lower();
    for (std::uint32_t step = cuts.keys_size() + 1; step <= plan.step_count(); ++step) {
      const double cut_count = record_counts[index] * get_cut_fraction(step, plan.step_fraction());
      consumed_counts[index] += merger.consume(range, cut_count - consumed_counts[index]);
      if (!merger.has_key_in(range)) break;
      cut = std::max(cut, shorten_cut(merger.get_key(), cut));
      cuts.add_keys(std::string(cut));
    }
    consumed_counts[index] += merger.consume(range, HUGE_VAL);
  }
  for (int index = 0; index < plan.ranges_size(); ++index) {
    pb::RangeCuts& cuts = *plan.mutable_ranges(index);
    while (std::cmp_less(cuts.keys_size(), plan.step_count())) cuts.add_keys(std::string(last_cuts[index]));
  }
}

std::vector<pb::BucketRange> cut_buckets(std::span<const pb::SampleSummary> summaries,
                                         std::span<const pb::KeyRange> ranges, std::uint32_t step_count) {
  pb::RereadPlan plan;
  plan.set_step_count(step_count - 1);
  plan.set_step_fraction(1.0 / step_count);
  set_cuts(summaries, ranges, estimate_member_record_counts(summaries, ranges, summaries.size()), plan,
           std::multiplies<double>());
  std::vector<pb::BucketRange> bucket_ranges;
  const std::vector<double> record_counts = estimate_record_counts(summaries, ranges);
  for (const pb::KeyRange& range : ranges) {
    if (sort::is_empty_range(range)) continue;
    pb::BucketRange& buckets = bucket_ranges.emplace_back();
    buckets.set_record_count(static_cast<std::uint64_t>(record_counts[&range - ranges.data()]));
    buckets.set_lower(range.lower());
    buckets.set_upper(range.upper());
    buckets.set_group_index(range.member_index());
    for (const std::string& cut : plan.ranges(static_cast<int>(range.member_index())).keys()) {
      if (cut <= range.lower()) {
        buckets.set_first_step(buckets.first_step() + 1);
      } else if (sort::is_below_upper_bound(cut, range)) {
        buckets.add_cuts(cut);
      }
    }
  }
  return bucket_ranges;
}

}  // namespace pipesort::plan
