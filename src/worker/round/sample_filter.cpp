#include "worker/round/sample_filter.h"

#include <array>

#include "record/query/combiner.h"

namespace pipesort::worker {

std::size_t get_max_quantile_size(const Round& round, bool is_probe) {
  const bool needs_whole_keys =
      round.filter && (round.filter->get_aggregation() != nullptr || (is_probe && round.spec.unique() != pb::keep_all));
  return needs_whole_keys ? round.format.get_key_size() : round.format.get_sort_key_size();
}

void SampleFilter::add_records(std::size_t key_index, Bytes records) {
  while (round_.filter && !records.empty()) {
    const Bytes batch = round_.filter->take_batch(records);
    std::array<bool, record::Condition::kMaxBatchSize> flags{};
    const std::span<bool> is_kept = std::span(flags).first(batch.size() / round_.filter->get_input_record_size());
    round_.filter->preview_records(batch, is_kept);
    for (const bool flag : is_kept) is_dropped_[key_index++] = !flag;
  }
}

void SampleFilter::sort_sample(sort::Sample& sample, std::uint64_t record_count) const {
  sample.sort(is_dropped_);
  if (!round_.filter || round_.filter->get_aggregation() == nullptr) return;
  const std::size_t table_count = round_.settings.partition_thread_count;
  const std::size_t table_capacity = record::Combiner::get_capacity(
      *round_.filter->get_aggregation(), round_.spec.filter().combiner_bytes() / table_count);
  sample.combine_equal_keys(record_count, table_capacity, table_count);
}

}  // namespace pipesort::worker
