#pragma once

#include <random>
#include <span>
#include <string_view>
#include <vector>

#include "record/sort_key.h"
#include "sort/partition/key_range.h"

namespace pipesort::sort {

// Divides `record_count` records into `block_count` strata, and returns the first record index of a block of
// `records_per_block` in each. Each group of `group_size` consecutive strata shares one random offset. Larger groups
// sample ascending runs more evenly, but can alias with periodic input. The blocks must fit in their strata.
std::vector<std::uint64_t> choose_block_starts(std::uint64_t record_count, std::uint64_t block_count,
                                               std::uint64_t records_per_block, std::uint64_t group_size,
                                               std::mt19937_64& random);

// Sort keys from blocks of consecutive records, one block from each of several equally large strata of a member's
// input. Keys are truncated to `key_size` bytes.
class Sample {
 public:
  // `storage` must hold block_count * records_per_block * key_size bytes.
  Sample(const record::SortKeyFormat& format, std::size_t key_size, std::size_t block_count,
         std::size_t records_per_block, Buffer storage);

  // Stores raw records with consecutive ordinals, starting at `key_index`. Block b has the key indexes from
  // b * records_per_block. Calls for disjoint keys may run concurrently.
  void store_records(std::size_t key_index, Bytes records, std::uint64_t first_ordinal);

  // Sorts the keys. Call it once, after all records have been stored and before the functions below. Those for
  // which `is_dropped` is set stand for records that are not sorted.
  void sort(const std::vector<bool>& is_dropped = {});

  // For keys without ordinals: keeps one of each, and lets them stand for the partial totals that `table_count` hash
  // tables of `table_capacity` keys make of `record_count` records.
  void combine_equal_keys(std::uint64_t record_count, std::size_t table_capacity, std::size_t table_count);

  // Returns whether truncation has made many keys equal, so that splitters could not divide them.
  bool has_many_ties() const;

  // Returns at most `max_quantile_count` quantiles of the keys in `ranges`, at a random phase, with their weight and
  // the variance. `record_count` is the size of the sampled input, and `member_count` the number of ranges to be made.
  // If more blocks would bring more keys, the variance includes that of independent keys.
  pb::SampleSummary summarize(const KeyRangeMessages& ranges, std::uint64_t record_count, std::size_t member_count,
                              std::size_t max_quantile_count, std::mt19937_64& random,
                              bool could_have_more_keys = false) const;

  std::size_t get_key_size() const { return key_size_; }
  std::size_t get_records_per_block() const { return records_per_block_; }

 private:
  std::string_view get_key(std::uint32_t key_index) const;
  double estimate_block_variance(std::span<const std::uint32_t> key_indexes, std::size_t bin_count,
                                 bool could_have_more_keys) const;

  const record::SortKeyFormat& format_;
  std::size_t key_size_;
  std::size_t block_count_;
  std::size_t records_per_block_;
  Buffer storage_;
  std::vector<std::uint32_t> sorted_indexes_;
  // What a key stands for, relative to the records of its part of the input.
  double weight_factor_ = 1;
};

}  // namespace pipesort::sort
