#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "record/sort_key.h"
#include "record/window_loader.h"
#include "sort/runs/entry_sorter.h"

namespace pipesort::sort {

// Addresses of tagged records.
using RecordPointers = std::span<const std::byte* const>;

// Sorts tagged records by sort key without moving them. It sorts 64-bit entries, each holding a record's index and the
// sort key bits that follow the common prefix, and repeats that for every group of entries that tie. Not thread-safe.
class RecordSorter {
 public:
  static constexpr std::size_t kHeapBytesPerRecord = 24;

  // `format` must outlive the sorter.
  explicit RecordSorter(const record::SortKeyFormat& format) : format_(format) {}

  // Adds whole tagged records, which must stay valid while the result of sort() is in use.
  void add(Bytes records);

  // Returns the records added since the previous call in ascending order. The result is valid,
  // and may be overwritten, until the next call. Throws ProofError if two have the same sort key.
  std::span<const std::byte*> sort();

 private:
  // Entries whose sort keys agree in the first `depth` bytes.
  struct Group {
    std::span<std::uint64_t> entries;
    std::size_t depth = 0;
  };

  // Both count from the start of a group's window.
  struct Encoding {
    // The prefix that all windows share.
    int common_bit_count = 0;
    // The prefix that the windows of entries that tie share, if no differing bit was skipped.
    int tie_bit_count = 0;
  };

  const std::byte* get_record(std::uint64_t entry) const { return records_[entry & index_mask_]; }
  // Returns null if the format's own function is as fast at `depth`, or the only one that applies.
  const record::WindowLoader* find_window_loader(std::size_t depth);
  void sort_group(const Group& group);
  template <typename LoadWindow>
  void sort_windows(const Group& group, const LoadWindow& load_window);
  void sort_by_comparison(std::span<std::uint64_t> entries);
  void check_distinct(std::span<const std::uint64_t> sorted_entries) const;
  template <typename LoadWindow>
  int estimate_common_bit_count(const Group& group, const LoadWindow& load_window) const;
  template <typename LoadWindow>
  Encoding encode_entries(const Group& group, int skipped_bit_count, const LoadWindow& load_window);
  template <typename LoadWindow>
  Encoding encode_windows(std::span<std::uint64_t> entries, int skipped_bit_count, LoadWindow load_window);
  std::size_t find_common_key_size(const Group& group) const;
  void queue_ties(const Group& group);

  const record::SortKeyFormat& format_;
  EntrySorter entry_sorter_;
  std::vector<const std::byte*> records_;
  std::vector<std::uint64_t> entries_;
  // Serves as scratch memory until the entries are sorted.
  std::vector<const std::byte*> sorted_records_;
  std::vector<Group> pending_groups_;
  // By depth.
  std::map<std::size_t, std::optional<record::WindowLoader>> window_loaders_;
  // The low bits of an entry, which hold its index in records_.
  std::uint64_t index_mask_ = 0;
};

// Starts loading the first key field and the ordinal of a tagged record into the CPU cache.
class KeyPrefetcher {
 public:
  explicit KeyPrefetcher(const record::SortKeyFormat& format)
      : key_offset_(format.get_fields().front().offset), ordinal_offset_(format.get_record_size()) {}

  [[gnu::always_inline]] void operator()(const std::byte* record) const {
    __builtin_prefetch(record + key_offset_);
    __builtin_prefetch(record + ordinal_offset_);
  }

 private:
  std::size_t key_offset_;
  std::size_t ordinal_offset_;
};

// Copies the first `size` bytes of each record to consecutive addresses at `destination`. Records after the first
// `max_count` are not copied, but the next few are prefetched for the following call.
void gather_records(RecordPointers records, std::size_t size, std::byte* destination, std::size_t max_count = SIZE_MAX);

}  // namespace pipesort::sort
