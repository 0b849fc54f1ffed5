#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "record/sort_key.h"
#include "record/tally.h"
#include "sort/key_range.h"

namespace pipesort {

// Finds the range that contains a record's sort key. Immutable.
class RangeTable {
 public:
  // The result for a record that lies in none of the ranges.
  static constexpr std::uint32_t kNoRange = UINT32_MAX;

  // Ranges that are not empty must be ascending and disjoint; otherwise throws CorruptionError.
  RangeTable(SortKeyFormat format, const KeyRangeMessages& ranges);

  // Stores the range index of each record. The records have consecutive ordinals.
  void find_ranges(const std::byte* records, std::uint64_t first_ordinal, std::span<std::uint32_t> range_indexes) const;

  const SortKeyFormat& get_format() const { return format_; }
  std::size_t get_range_count() const { return range_count_; }

 private:
  // Returns whether windows_ holds the whole of each bound.
  bool is_window_exact() const;
  void find_ranges_by_word(const std::byte* records, std::uint64_t first_ordinal,
                           std::span<std::uint32_t> range_indexes) const;
  std::size_t find_long_key_bucket(const std::byte* record, std::uint64_t ordinal, std::size_t window_bucket,
                                   Uint128 window, std::string& scratch) const;

  SortKeyFormat format_;
  std::size_t range_count_;
  // Ascending. Bucket i holds the sort keys from bounds_[i - 1] up to bounds_[i].
  std::vector<std::string> bounds_;
  std::vector<std::uint32_t> bucket_range_indexes_;
  // The prefix that all bounds share, and the length of the longest bound.
  std::string shared_prefix_;
  std::size_t max_bound_size_ = 0;
  // The 16 bytes of each bound after the shared prefix, padded with maximal values to a power of two minus one.
  std::vector<Uint128> windows_;
  // The first 8 bytes of each window, if they lie in the first key field and tell all bounds apart. Otherwise empty.
  std::vector<std::uint64_t> words_;
};

// Tallies records, tags them with their ordinals and packs them into one open page per range. Not thread-safe.
class Partitioner {
 public:
  using AcquirePage = std::function<Buffer()>;
  using SendPage = std::function<void(std::uint32_t range_index, Buffer page)>;

  // `table` must outlive the partitioner. Pages must have room for one tagged record.
  Partitioner(const RangeTable& table, AcquirePage acquire_page, SendPage send_page);

  // Adds raw records with consecutive ordinals. Records in no range are only tallied.
  void add_records(Bytes records, std::uint64_t first_ordinal);

  // Sends the pages that are partly filled.
  void flush();

  const Tally& get_tally() const { return tally_; }

 private:
  struct Cursor {
    std::byte* next = nullptr;
    std::byte* end = nullptr;
  };

  template <typename Size>
  void scatter(const std::byte* record, Size record_size, std::uint64_t ordinal,
               std::span<const std::uint32_t> range_indexes);
  void open_page(std::uint32_t range_index);
  void close_page(std::uint32_t range_index);

  const RangeTable& table_;
  AcquirePage acquire_page_;
  SendPage send_page_;
  std::vector<Cursor> cursors_;
  std::vector<Buffer> pages_;
  Tally tally_;
};

}  // namespace pipesort
