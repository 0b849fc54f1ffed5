#pragma once

#include <cstdint>
#include <vector>

#include "record/sort_key.h"

namespace pipesort::sort {

// Selects the smallest of one tagged record per input. A null record marks an exhausted input. Matches compare the
// first 16 bytes of the sort keys without branching, and the whole keys only if those tie. Not thread-safe.
class LoserTree {
 public:
  // `format` must outlive the tree. Each record must stay valid until it is replaced.
  LoserTree(const record::SortKeyFormat& format, const std::vector<const std::byte*>& records);

  // Returns null if all inputs are exhausted.
  const std::byte* get_winner() const { return leaves_[winner_index_].record; }
  std::size_t get_winner_index() const { return winner_index_; }

  void replace_winner(const std::byte* record) {
    std::uint32_t winner_index = winner_index_;
    leaves_[winner_index] = make_leaf(record);
    for (std::size_t node = (leaves_.size() + winner_index) / 2; node > 0; node /= 2) {
      const std::uint32_t opponent_index = loser_indexes_[node];
      const std::uint32_t swap_mask = -static_cast<std::uint32_t>(is_less(opponent_index, winner_index));
      const std::uint32_t difference = (opponent_index ^ winner_index) & swap_mask;
      loser_indexes_[node] = opponent_index ^ difference;
      winner_index ^= difference;
    }
    winner_index_ = winner_index;
  }

 private:
  struct Leaf {
    Uint128 window = ~Uint128{0};
    const std::byte* record = nullptr;
  };

  Leaf make_leaf(const std::byte* record) const {
    if (record == nullptr) return {};
    return {format_.load_tagged_window(record), record};
  }

  bool is_less(std::uint32_t left_index, std::uint32_t right_index) const {
    const Leaf& left = leaves_[left_index];
    const Leaf& right = leaves_[right_index];
    if (left.window != right.window) [[likely]] {
      return left.window < right.window;
    }
    if (left.record == nullptr || right.record == nullptr) return left.record != nullptr;
    return format_.compare_tagged(left.record, right.record) < 0;
  }

  const record::SortKeyFormat& format_;
  std::vector<Leaf> leaves_;
  // Node i has the children 2i and 2i + 1, and leaf i is node leaves_.size() + i.
  std::vector<std::uint32_t> loser_indexes_;
  std::uint32_t winner_index_ = 0;
};

}  // namespace pipesort::sort
