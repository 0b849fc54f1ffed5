#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>
#include <string_view>
#include <vector>

#include "sort/merge/loser_tree.h"
#include "sort/partition/key_range.h"
#include "util/error.h"

namespace pipesort::plan {

// Throws CorruptionError if `summary` is malformed.
inline std::size_t get_quantile_count(const pb::SampleSummary& summary) {
  if (summary.quantiles().empty()) return 0;
  if (summary.quantile_size() == 0 || summary.quantiles().size() % summary.quantile_size() != 0 ||
      !std::isfinite(summary.quantile_weight()) || summary.quantile_weight() <= 0) {
    throw CorruptionError("sample summary of size={} has quantile_size={} and quantile_weight={}",
                          summary.quantiles().size(), summary.quantile_size(), summary.quantile_weight());
  }
  return summary.quantiles().size() / summary.quantile_size();
}

// Ascending keys, each of which stands for `weight` records.
struct Quantiles {
  std::string_view keys;
  std::size_t key_size = 0;
  double weight = 0;

  std::string_view get_key(std::size_t index) const { return keys.substr(index * key_size, key_size); }

  std::size_t count_below_upper_bound(const pb::KeyRange& range) const {
    std::size_t count = 0;
    for (std::size_t end_index = keys.size() / key_size; count < end_index;) {
      const std::size_t index = std::midpoint(count, end_index);
      if (sort::is_below_upper_bound(get_key(index), range)) {
        count = index + 1;
      } else {
        end_index = index;
      }
    }
    return count;
  }
};

// Returns the quantiles of the summaries and of the summaries inside them. Throws like get_quantile_count().
inline std::vector<Quantiles> list_quantiles(std::span<const pb::SampleSummary> summaries) {
  std::vector<Quantiles> lists;
  const auto add_list = [&](const pb::SampleSummary& summary) {
    if (get_quantile_count(summary) == 0) return;
    lists.push_back({summary.quantiles(), summary.quantile_size(), summary.quantile_weight()});
  };
  for (const pb::SampleSummary& summary : summaries) {
    add_list(summary);
    std::ranges::for_each(summary.earlier_samples(), add_list);
    std::ranges::for_each(summary.presorted_inputs(), add_list);
  }
  return lists;
}

// Yields the quantiles of all summaries in ascending order, without copying them.
class QuantileMerger {
 public:
  explicit QuantileMerger(std::span<const pb::SampleSummary> summaries)
      : cursors_(list_quantiles(summaries)), tree_(list_prefixes(cursors_), KeyOrder{cursors_}) {}
  QuantileMerger(const QuantileMerger&) = delete;
  QuantileMerger& operator=(const QuantileMerger&) = delete;

  // Consumes quantiles below the upper bound of `range` while their weight stays nearest to `max_weight`.
  // Returns their weight.
  double consume(const pb::KeyRange& range, double max_weight) {
    double weight = 0;
    while (has_key_in(range) && weight + cursors_[tree_.get_winner_index()].weight / 2 <= max_weight) {
      weight += consume_next();
    }
    return weight;
  }

  // Consumes get_key(), and returns its weight.
  double consume_next() {
    Quantiles& cursor = cursors_[tree_.get_winner_index()];
    cursor.keys.remove_prefix(cursor.key_size);
    tree_.replace_winner(get_prefix(cursor));
    return cursor.weight;
  }

  bool has_key_in(const pb::KeyRange& range) const {
    return !tree_.is_empty() && sort::is_below_upper_bound(get_key(), range);
  }
  std::string_view get_key() const { return cursors_[tree_.get_winner_index()].get_key(0); }

 private:
  struct KeyOrder {
    std::span<const Quantiles> cursors;
    bool operator()(std::size_t left_index, std::size_t right_index) const {
      return cursors[left_index].get_key(0) < cursors[right_index].get_key(0);
    }
  };
  using Tree = sort::LoserTree<KeyOrder>;

  static std::uint64_t get_prefix(const Quantiles& cursor) {
    if (cursor.keys.empty()) return Tree::kExhausted;
    std::uint64_t word = 0;
    cursor.get_key(0).copy(reinterpret_cast<char*>(&word), sizeof word);
    return std::min(__builtin_bswap64(word), Tree::kExhausted - 1);
  }

  static std::vector<std::uint64_t> list_prefixes(std::span<const Quantiles> cursors) {
    std::vector<std::uint64_t> prefixes(cursors.size());
    std::ranges::transform(cursors, prefixes.begin(), get_prefix);
    return prefixes;
  }

  // What has not been consumed.
  std::vector<Quantiles> cursors_;
  Tree tree_;
};

}  // namespace pipesort::plan
