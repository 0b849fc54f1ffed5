#include "sort/partition/sample.h"

#include <array>
#include <numeric>

namespace pipesort::sort {
namespace {

constexpr std::size_t kMaxBinCount = 16;

}  // namespace

std::vector<std::uint64_t> choose_block_starts(std::uint64_t record_count, std::uint64_t block_count,
                                               std::uint64_t records_per_block, std::uint64_t group_size,
                                               std::mt19937_64& random) {
  std::vector<std::uint64_t> starts(block_count);
  std::uint64_t phase = 0;
  for (std::uint64_t block = 0; block < block_count; ++block) {
    if (block % group_size == 0) phase = random();
    const std::uint64_t stratum_start = record_count * block / block_count;
    const std::uint64_t stratum_size = record_count * (block + 1) / block_count - stratum_start;
    starts[block] =
        stratum_start + static_cast<std::uint64_t>(Uint128{phase} * (stratum_size - records_per_block + 1) >> 64);
  }
  return starts;
}

Sample::Sample(const record::SortKeyFormat& format, std::size_t key_size, std::size_t block_count,
               std::size_t records_per_block, Buffer storage)
    : format_(format),
      key_size_(key_size),
      block_count_(block_count),
      records_per_block_(records_per_block),
      storage_(std::move(storage)) {}

void Sample::store_records(std::size_t key_index, Bytes records, std::uint64_t first_ordinal) {
  const std::size_t record_size = format_.get_record_size();
  for (std::size_t index = 0; index < records.size() / record_size; ++index) {
    format_.encode(&records[index * record_size], first_ordinal + index, 0,
                   storage_.get_bytes().subspan((key_index + index) * key_size_, key_size_));
  }
}

void Sample::sort(const std::vector<bool>& is_dropped) {
  sorted_indexes_.resize(block_count_ * records_per_block_);
  std::iota(sorted_indexes_.begin(), sorted_indexes_.end(), 0);
  if (!is_dropped.empty()) std::erase_if(sorted_indexes_, [&](std::uint32_t index) { return is_dropped[index]; });
  std::ranges::sort(sorted_indexes_, {}, [&](std::uint32_t index) { return get_key(index); });
}

// Chao's estimator gives the number of unseen keys from those that lie in only one or two blocks.
void Sample::combine_equal_keys(std::uint64_t record_count, std::size_t table_capacity, std::size_t table_count) {
  std::vector<std::uint32_t> distinct_indexes;
  std::array<double, 3> key_counts_by_block_count{};
  double occurrence_count = 0;
  for (auto first = sorted_indexes_.begin(), end = first; first != sorted_indexes_.end(); first = end) {
    end = std::find_if(first, sorted_indexes_.end(), [&](auto index) { return get_key(index) != get_key(*first); });
    distinct_indexes.push_back(*first);
    std::transform(first, end, first, [&](std::uint32_t index) { return index / records_per_block_; });
    std::sort(first, end);
    const std::size_t block_count = std::unique(first, end) - first;
    occurrence_count += static_cast<double>(block_count);
    if (block_count < key_counts_by_block_count.size()) ++key_counts_by_block_count[block_count];
  }
  sorted_indexes_ = std::move(distinct_indexes);
  if (sorted_indexes_.empty()) return;
  const auto [none, once, twice] = key_counts_by_block_count;
  const auto seen_count = static_cast<double>(sorted_indexes_.size());
  const double key_count = seen_count + once * (once - 1) / (2 * (twice + 1));
  if (key_count <= static_cast<double>(table_capacity)) {
    const double sampled_fraction =
        static_cast<double>(block_count_ * records_per_block_) / static_cast<double>(record_count);
    occurrence_count = std::min(occurrence_count, key_count * static_cast<double>(table_count) * sampled_fraction);
  }
  weight_factor_ = occurrence_count / seen_count;
}

bool Sample::has_many_ties() const {
  std::size_t tie_count = 0;
  for (std::size_t rank = 1; rank < sorted_indexes_.size(); ++rank) {
    if (get_key(sorted_indexes_[rank]) == get_key(sorted_indexes_[rank - 1])) ++tie_count;
  }
  return tie_count * 1000 > sorted_indexes_.size();
}

pb::SampleSummary Sample::summarize(const KeyRangeMessages& ranges, std::uint64_t record_count,
                                    std::size_t member_count, std::size_t max_quantile_count, std::mt19937_64& random,
                                    bool could_have_more_keys) const {
  const auto find_key = [&](std::string_view bound) {
    return std::ranges::lower_bound(sorted_indexes_, bound.substr(0, key_size_), {},
                                    [&](std::uint32_t index) { return get_key(index); });
  };
  std::vector<std::uint32_t> key_indexes;
  for (const pb::KeyRange& range : ranges) {
    key_indexes.insert(key_indexes.end(), find_key(range.lower()),
                       range.upper().empty() ? sorted_indexes_.end() : find_key(range.upper()));
  }
  pb::SampleSummary summary;
  summary.set_block_count(block_count_);
  if (key_indexes.empty()) return summary;

  const std::size_t quantile_count = std::min(max_quantile_count, key_indexes.size());
  // The random phase keeps the rounding errors of the members independent.
  const std::size_t phase = random() % key_indexes.size();
  for (std::size_t index = 0; index < quantile_count; ++index) {
    summary.mutable_quantiles()->append(get_key(key_indexes[(index * key_indexes.size() + phase) / quantile_count]));
  }
  const double key_weight =
      weight_factor_ * static_cast<double>(record_count) / static_cast<double>(block_count_ * records_per_block_);
  summary.set_quantile_size(key_size_);
  summary.set_quantile_weight(key_weight * static_cast<double>(key_indexes.size()) /
                              static_cast<double>(quantile_count));
  const double key_variance =
      estimate_block_variance(key_indexes, std::min(member_count, kMaxBinCount), could_have_more_keys);
  // The factor (key_weight - 1) makes the variance zero if every record was sampled.
  summary.set_variance(key_variance * key_weight * std::max(0.0, key_weight - 1) / static_cast<double>(member_count));
  return summary;
}

std::string_view Sample::get_key(std::uint32_t key_index) const {
  return {reinterpret_cast<const char*>(storage_.data()) + key_index * key_size_, key_size_};
}

// Returns the variance that clustering adds to the key count per rank bin, summed over the bins. Differences between
// neighbouring strata estimate it, so ordered input, which stratification samples well, scores lower than randomly
// clustered input.
double Sample::estimate_block_variance(std::span<const std::uint32_t> key_indexes, std::size_t bin_count,
                                       bool could_have_more_keys) const {
  std::vector<float> counts(block_count_ * bin_count);
  const std::size_t field_size = format_.get_sort_key_size() - record::kOrdinalSize;
  const auto get_fields = [&](std::size_t rank) { return get_key(key_indexes[rank]).substr(0, field_size); };
  for (std::size_t rank = 0, bin_index = 0; rank < key_indexes.size(); ++rank) {
    // A bound inside a frequent key divides the records of only one member, so a bin does not divide them either.
    if (rank > 0 && get_fields(rank) != get_fields(rank - 1)) bin_index = rank * bin_count / key_indexes.size();
    ++counts[key_indexes[rank] / records_per_block_ * bin_count + bin_index];
  }
  double sum = 0;
  for (std::size_t index = bin_count; index < counts.size(); ++index) {
    const double difference = counts[index] - counts[index - bin_count];
    sum += difference * difference;
  }
  if (could_have_more_keys) return sum / 2;
  // Independent keys have this variance too, and more blocks would not reduce it.
  const double independent_variance =
      static_cast<double>(key_indexes.size()) * (1 - 1 / static_cast<double>(bin_count));
  return std::max(0.0, sum / 2 - independent_variance);
}

}  // namespace pipesort::sort
