#pragma once

#include <cmath>
#include <queue>
#include <span>
#include <string_view>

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
  explicit QuantileMerger(std::span<const pb::SampleSummary> summaries) {
    for (const pb::SampleSummary& summary : summaries) {
      if (get_quantile_count(summary) > 0) push(summary, 0);
      for (const pb::SampleSummary& part : summary.presorted_inputs()) {
        if (get_quantile_count(part) > 0) push(part, 0);
      }
    }
  }

  // Consumes quantiles below the upper bound of `range` while their weight stays nearest to `max_weight`.
  // Returns their weight.
  double consume(const pb::KeyRange& range, double max_weight) {
    double weight = 0;
    while (has_key_in(range) && weight + heap_.top().summary->quantile_weight() / 2 <= max_weight) {
      weight += consume_next();
    }
    return weight;
  }

  // Consumes get_key(), and returns its weight.
  double consume_next() {
    const Cursor cursor = heap_.top();
    heap_.pop();
    push(*cursor.summary, cursor.offset + cursor.key.size());
    return cursor.summary->quantile_weight();
  }

  bool has_key_in(const pb::KeyRange& range) const {
    return !heap_.empty() && sort::is_below_upper_bound(get_key(), range);
  }
  std::string_view get_key() const { return heap_.top().key; }

 private:
  struct Cursor {
    std::string_view key;
    const pb::SampleSummary* summary;
    std::size_t offset;
    bool operator<(const Cursor& other) const { return key > other.key; }
  };

  void push(const pb::SampleSummary& summary, std::size_t offset) {
    const std::string_view key = std::string_view(summary.quantiles()).substr(offset, summary.quantile_size());
    if (!key.empty()) heap_.push({key, &summary, offset});
  }

  std::priority_queue<Cursor> heap_;
};

}  // namespace pipesort::plan
