#include "coordinator/sort/unique_keys.h"

#include <set>

#include "record/order_checker.h"

namespace pipesort::coordinator {

// A record lies at or above any prefix of its sort key, which suits `last`.
void place_quantiles_for_unique(const record::SortKeyFormat& format, pb::UniqueMode mode, pb::SampleSummary& summary) {
  for (pb::SampleSummary& part : *summary.mutable_presorted_inputs()) place_quantiles_for_unique(format, mode, part);
  const std::size_t size = summary.quantile_size();
  if (mode != pb::first || size <= format.get_key_size()) return;
  std::string& quantiles = *summary.mutable_quantiles();
  for (std::size_t end = size; end <= quantiles.size(); end += size) {
    const std::span ordinal(&quantiles[end - size + format.get_key_size()], size - format.get_key_size());
    if (size < format.get_sort_key_size()) {
      std::ranges::fill(ordinal, '\0');
      continue;
    }
    // Increments the big-endian ordinal.
    for (auto byte = ordinal.rbegin(); byte != ordinal.rend(); ++byte) {
      *byte = static_cast<char>(*byte + 1);
      if (*byte != '\0') break;
    }
  }
}

std::vector<int> find_ranges_with_lost_keys(const record::KeyFieldMessages& key, pb::UniqueMode mode,
                                            const google::protobuf::RepeatedPtrField<pb::FinishedRange>& ranges) {
  const std::vector<record::KeyField> fields = record::convert_key_fields(key);
  const bool keeps_first = mode == pb::first;
  const auto has_kept_key = [&](const pb::FinishedRange& keeper, const pb::DroppedRecords& dropped) {
    const std::string& kept_key = keeps_first ? keeper.partition().last_key() : keeper.partition().first_key();
    return record::compare_concatenated_keys(fields, kept_key, dropped.divided_key()) == 0 &&
           (keeps_first ? record::get_ordinal(keeper.last_sort_key()) < dropped.divided_key_ordinal()
                        : record::get_ordinal(keeper.first_sort_key()) > dropped.divided_key_ordinal());
  };
  std::set<int> indexes;
  const int step = keeps_first ? 1 : -1;
  // The nearest range with output, on the side of the records that are kept.
  const pb::FinishedRange* keeper = nullptr;
  for (int count = 0; count < ranges.size(); ++count) {
    const int index = keeps_first ? count : ranges.size() - 1 - count;
    const pb::DroppedRecords& dropped = ranges[index].dropped();
    if (!dropped.divided_key().empty() && (keeper == nullptr || !has_kept_key(*keeper, dropped))) {
      indexes.insert({index, count > 0 ? index - step : index});
    }
    if (ranges[index].partition().tally().record_count() > 0) keeper = &ranges[index];
  }
  return {indexes.begin(), indexes.end()};
}

}  // namespace pipesort::coordinator
