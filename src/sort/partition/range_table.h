#pragma once

#include <span>
#include <string>
#include <vector>

#include "record/sort_key.h"
#include "sort/partition/key_range.h"

namespace pipesort::sort {

// Finds the member whose range contains a record's sort key. Immutable.
class RangeTable {
 public:
  // The result for a record that lies in none of the ranges.
  static constexpr std::uint32_t kNoMember = UINT32_MAX;
  static constexpr std::size_t kMaxGroupRecordCount = 256;

  // Ranges that are not empty must be ascending and disjoint; otherwise throws CorruptionError.
  RangeTable(record::SortKeyFormat format, const KeyRangeMessages& ranges);

  // Stores the member index of each of at most kMaxGroupRecordCount records, which have consecutive ordinals.
  void find_members(const std::byte* records, std::uint64_t first_ordinal,
                    std::span<std::uint32_t> member_indexes) const;

  // The same for tagged records.
  void find_tagged_members(const std::byte* tagged_records, std::span<std::uint32_t> member_indexes) const;
  const record::SortKeyFormat& get_format() const { return format_; }

 private:
  // A sort key's *word* is 64 bits of it that tell the bounds apart. Words ascend with the sort keys, so they decide
  // for each record whose word is not that of a bound.
  struct WordMap {
    std::uint64_t get_word(Uint128 window) const {
      return static_cast<std::uint64_t>(std::clamp(window, min_window, max_window) << skipped_bit_count >> 64);
    }

    // These bits are the same in all windows from min_window to max_window.
    int skipped_bit_count = 0;
    Uint128 min_window = 0;
    Uint128 max_window = ~Uint128{0};
  };

  // Divides the words into equal cells, from below the first bound to above the last.
  struct CellGrid {
    std::size_t find_cell(std::uint64_t word) const {
      return std::min(std::max(word >> shift, first_value), last_value) - first_value;
    }

    int shift = 0;
    std::uint64_t first_value = 0;
    std::uint64_t last_value = 0;
  };

  void build_cells();
  // The records are `stride` bytes apart. `get_ordinal` takes the index of one.
  template <typename GetOrdinal>
  void find_members(const std::byte* records, std::size_t stride, GetOrdinal get_ordinal,
                    std::span<std::uint32_t> member_indexes) const;
  // Stores the member indexes that `words` decide, and in `tied_indexes` the indexes of the others. Returns their
  // count.
  std::size_t search_words(std::span<const std::uint64_t> words, std::span<std::uint32_t> member_indexes,
                           std::uint32_t* tied_indexes) const;
  // Stores the member indexes of the records at `record_indexes`, by binary search among the bounds.
  template <typename GetOrdinal>
  void search_members(const std::byte* records, std::size_t stride, GetOrdinal get_ordinal,
                      std::span<const std::uint32_t> record_indexes, std::span<std::uint32_t> member_indexes) const;
  std::size_t find_long_key_bucket(const std::byte* record, std::uint64_t ordinal, std::size_t window_bucket,
                                   Uint128 window, std::string& scratch) const;

  record::SortKeyFormat format_;
  // Ascending. Bucket i holds the sort keys from bounds_[i - 1] up to bounds_[i].
  std::vector<std::string> bounds_;
  std::vector<std::uint32_t> bucket_member_indexes_;
  // The prefix that all bounds share, and the length of the longest bound.
  std::string shared_prefix_;
  std::size_t max_bound_size_ = 0;
  // The 16 bytes of each bound after the shared prefix, padded with maximal values to a power of two minus one.
  std::vector<Uint128> windows_;
  WordMap word_map_;
  // The word is the start of the first field, which takes a fraction of the instructions to load.
  bool has_field_words_ = false;
  // Zero, the words of the bounds, and maximal values as far as a search can reach.
  std::vector<std::uint64_t> bound_words_;
  CellGrid grid_;
  // The number of bounds in the preceding cells. Empty if the words tell no bounds apart.
  std::vector<std::uint32_t> cell_buckets_;
  // The first step of a binary search that covers the bounds of any cell.
  std::uint32_t first_search_step_ = 0;
};

}  // namespace pipesort::sort
