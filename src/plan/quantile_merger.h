#pragma once

#include <algorithm>
#include <cmath>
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

// Yields the quantiles of all summaries in ascending order, without copying them.
class QuantileMerger {
 public:
  explicit QuantileMerger(std::span<const pb::SampleSummary> summaries)
      : cursors_(list_cursors(summaries)), tree_(list_prefixes(cursors_), KeyOrder{cursors_}) {}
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
    Cursor& cursor = cursors_[tree_.get_winner_index()];
    cursor.quantiles.remove_prefix(cursor.key_size);
    tree_.replace_winner(cursor.get_prefix());
    return cursor.weight;
  }

  bool has_key_in(const pb::KeyRange& range) const {
    return !tree_.is_empty() && sort::is_below_upper_bound(get_key(), range);
  }
  std::string_view get_key() const { return cursors_[tree_.get_winner_index()].get_key(); }

 private:
  struct Cursor {
    // Those that have not been consumed.
    std::string_view quantiles;
    std::size_t key_size;
    double weight;

    std::string_view get_key() const { return quantiles.substr(0, key_size); }
    std::uint64_t get_prefix() const {
      if (quantiles.empty()) return Tree::kExhausted;
      std::uint64_t word = 0;
      get_key().copy(reinterpret_cast<char*>(&word), sizeof word);
      return std::min(__builtin_bswap64(word), Tree::kExhausted - 1);
    }
  };

  struct KeyOrder {
    std::span<const Cursor> cursors;
    bool operator()(std::size_t left_index, std::size_t right_index) const {
      return cursors[left_index].get_key() < cursors[right_index].get_key();
    }
  };
  using Tree = sort::LoserTree<KeyOrder>;

  static std::vector<Cursor> list_cursors(std::span<const pb::SampleSummary> summaries) {
    std::vector<Cursor> cursors;
    const auto add_cursor = [&](const pb::SampleSummary& summary) {
      if (get_quantile_count(summary) == 0) return;
      cursors.push_back({summary.quantiles(), summary.quantile_size(), summary.quantile_weight()});
    };
    for (const pb::SampleSummary& summary : summaries) {
      add_cursor(summary);
      std::ranges::for_each(summary.presorted_inputs(), add_cursor);
    }
    return cursors;
  }

  static std::vector<std::uint64_t> list_prefixes(std::span<const Cursor> cursors) {
    std::vector<std::uint64_t> prefixes(cursors.size());
    std::ranges::transform(cursors, prefixes.begin(), &Cursor::get_prefix);
    return prefixes;
  }

  std::vector<Cursor> cursors_;
  Tree tree_;
};

}  // namespace pipesort::plan
