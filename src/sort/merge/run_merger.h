#pragma once

#include <optional>
#include <vector>

#include "sort/merge/loser_tree.h"
#include "sort/merge/merge_slice.h"
#include "sort/merge/prefetcher.h"
#include "sort/runs/block_codec.h"
#include "sort/runs/merge_limit.h"

namespace pipesort::sort {

// Merges runs in slices: consecutive key ranges that fit in the CPU cache. A loser tree over every n-th record of each
// run, its pivot, finds the end of a slice, and the vectorized sorter orders its records; see journal/merge-kernel.md.
// The merger removes records from the runs, and what it leaves can be merged later.
// Not thread-safe.
//
// The pool must have StoreGeometry::get_merge_reserve() free pages.
class RunMerger {
 public:
  // Merges the records below `limit` of `memory_runs` and of the runs of `prefetcher`, which may be null. Both must
  // outlive the merger. Waits for the first block of each run. The merger throws CancelledError once `stop` is
  // requested, and passes on the errors of the prefetcher.
  RunMerger(const SortContext& context, std::span<MemoryRun> memory_runs, Prefetcher* prefetcher, MergeLimit limit,
            std::stop_token stop);

  // Replaces `slice` by the next one, which may be empty. It may wait for the pages of earlier slices that other
  // threads have not released yet. Throws ProofError if two records with one sort key differ.
  void cut_slice(MergeSlice& slice);

  bool is_finished() const { return is_finished_; }
  // Returns the highest tagged record of the slices so far, or nothing. It also holds after cut_slice() has thrown, but
  // not once is_finished().
  Bytes get_last_bound() const { return last_bound_; }

 private:
  // The record that represents a run in the tree.
  struct Pivot {
    // Null until a packed record is needed whole, because reading its body is a cache miss.
    const std::byte* record = nullptr;
    // Of a raw record, only the prefix.
    PackedRecord parts;
  };

  struct Cursor {
    MemoryRun* run = nullptr;
    // The run's first block, or null at its end.
    Block* block = nullptr;
    Pivot pivot;
    // The position after the pivot.
    BlockPosition pivot_end;
    // The run's index in the prefetcher, if it is on disk.
    std::optional<std::uint32_t> disk_run_index;
  };

  struct PivotOrder {
    bool operator()(std::size_t left_index, std::size_t right_index) const;

    RunMerger* merger;
  };
  using PivotTree = LoserTree<PivotOrder>;

  // A binary search among the `count` records of a block that follow `first`. In a packed block, all of them have the
  // prefix of the bound, and their gaps sum to `tie_gap_sum`.
  struct Search {
    Block* block = nullptr;
    BlockPosition first;
    std::size_t count = 0;
    std::uint64_t tie_gap_sum = 0;
  };

  static std::vector<Cursor> make_cursors(std::span<MemoryRun> memory_runs, const Prefetcher* prefetcher);
  std::vector<std::uint64_t> load_first_pivots();
  const std::byte* get_raw_record(const Block& block, std::size_t index) const;
  void prefetch_record(const Block& block, std::size_t index) const;
  std::uint64_t load_pivot(Cursor& cursor);
  const std::byte* get_pivot_record(std::size_t cursor_index);
  void advance_winner(MergeSlice& slice);
  void decompress_first_block(MemoryRun& run);
  void begin_slice(MergeSlice& slice);
  void prefetch_cursors() const;
  bool is_winner_below_limit();
  bool can_extend(const MergeSlice& slice);
  void take_records(Block& block, BlockPosition end, MergeSlice& slice) const;
  void take_records_through(const Pivot& bound, MergeSlice& slice);
  Search begin_search(const Cursor& cursor, std::uint64_t bound_prefix) const;
  template <typename IsTaken>
  void take_records_before_pivots(Uint128 bound_window, IsTaken is_taken, MergeSlice& slice);

  const SortContext& context_;
  Prefetcher* const prefetcher_;
  const MergeLimit limit_;
  const std::stop_token stop_;
  const KeyPrefetcher prefetch_key_;
  BlockCodec codec_;
  std::vector<Cursor> cursors_;
  const std::size_t slice_record_count_;
  const std::size_t pivot_stride_;
  std::vector<Search> searches_;
  std::weak_ptr<MergeSlice::UsedPages> last_used_pages_;
  // Incremented before a slice is released, and after last_used_pages_ is locked. A lock() that fails is a relaxed
  // load, and would not order the reads of the released slice before the reuse of pages that it shared with the next
  // one.
  std::atomic<std::uint64_t> release_barrier_ = 0;
  // Space for the pivot of each cursor.
  std::vector<std::byte> unpacked_pivots_;
  std::vector<std::byte> last_bound_;
  bool is_finished_ = false;
  PivotTree tree_;
};

}  // namespace pipesort::sort
