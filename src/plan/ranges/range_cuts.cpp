#include "plan/ranges/range_cuts.h"

#include "plan/ranges/quantile_merger.h"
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
              std::span<const double> record_counts, pb::RereadPlan& plan) {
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
      const double cut_count = record_counts[index] * sort::get_cut_fraction(step, plan.step_fraction());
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

}  // namespace pipesort::plan
