#include "sort/merge/loser_tree.h"

#include <numeric>

namespace pipesort::sort {

LoserTree::LoserTree(const record::SortKeyFormat& format, const std::vector<const std::byte*>& records)
    : format_(format) {
  for (const std::byte* record : records) leaves_.push_back(make_leaf(record));
  if (leaves_.empty()) leaves_.emplace_back();
  const std::size_t leaf_count = leaves_.size();
  loser_indexes_.resize(leaf_count);
  std::vector<std::uint32_t> winner_indexes(2 * leaf_count);
  std::iota(winner_indexes.begin() + static_cast<std::ptrdiff_t>(leaf_count), winner_indexes.end(), 0);
  for (std::size_t node = leaf_count - 1; node > 0; --node) {
    winner_indexes[node] = winner_indexes[2 * node];
    loser_indexes_[node] = winner_indexes[2 * node + 1];
    if (is_less(loser_indexes_[node], winner_indexes[node])) std::swap(loser_indexes_[node], winner_indexes[node]);
  }
  winner_index_ = winner_indexes[1];
}

}  // namespace pipesort::sort
