#pragma once

#include <cstdint>
#include <numeric>
#include <vector>

namespace pipesort::sort {

// Selects the smallest of one item per input. Matches compare 64-bit key prefixes without branching, and call
// `is_less(left_index, right_index)` only for two inputs whose prefixes are equal. Not thread-safe.
template <typename IsLess>
class LoserTree {
 public:
  // The prefix of an input that has no more items.
  static constexpr std::uint64_t kExhausted = UINT64_MAX;

  LoserTree(std::vector<std::uint64_t> prefixes, IsLess is_less) : prefixes_(std::move(prefixes)), is_less_(is_less) {
    if (prefixes_.empty()) prefixes_.push_back(kExhausted);
    const std::size_t leaf_count = prefixes_.size();
    loser_indexes_.resize(leaf_count);
    std::vector<std::uint32_t> winner_indexes(2 * leaf_count);
    std::iota(winner_indexes.begin() + static_cast<std::ptrdiff_t>(leaf_count), winner_indexes.end(), 0);
    for (std::size_t node = leaf_count - 1; node > 0; --node) {
      winner_indexes[node] = winner_indexes[2 * node];
      loser_indexes_[node] = winner_indexes[2 * node + 1];
      if (wins(loser_indexes_[node], winner_indexes[node])) std::swap(loser_indexes_[node], winner_indexes[node]);
    }
    winner_index_ = winner_indexes[1];
  }

  bool is_empty() const { return prefixes_[winner_index_] == kExhausted; }
  std::size_t get_winner_index() const { return winner_index_; }

  void replace_winner(std::uint64_t prefix) {
    std::uint32_t winner_index = winner_index_;
    prefixes_[winner_index] = prefix;
    for (std::size_t node = (prefixes_.size() + winner_index) / 2; node > 0; node /= 2) {
      const std::uint32_t opponent_index = loser_indexes_[node];
      const std::uint32_t swap_mask = -static_cast<std::uint32_t>(wins(opponent_index, winner_index));
      const std::uint32_t difference = (opponent_index ^ winner_index) & swap_mask;
      loser_indexes_[node] = opponent_index ^ difference;
      winner_index ^= difference;
    }
    winner_index_ = winner_index;
  }

 private:
  bool wins(std::uint32_t left_index, std::uint32_t right_index) {
    const std::uint64_t left = prefixes_[left_index];
    const std::uint64_t right = prefixes_[right_index];
    if (left != right) [[likely]] {
      return left < right;
    }
    return left != kExhausted && is_less_(left_index, right_index);
  }

  std::vector<std::uint64_t> prefixes_;
  IsLess is_less_;
  // Node i has the children 2i and 2i + 1, and leaf i is node prefixes_.size() + i.
  std::vector<std::uint32_t> loser_indexes_;
  std::uint32_t winner_index_ = 0;
};

}  // namespace pipesort::sort
