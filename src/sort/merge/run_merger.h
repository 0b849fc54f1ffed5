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
// run, its fence, finds the end of a slice, and the vectorized sorter orders its records; see journal/merge-kernel.md.
// Repeated sort keys are dropped. The merger removes records from the runs, and what it leaves can be merged later.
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

 private:
  struct Cursor {
    MemoryRun* run = nullptr;
    // The run's first block, or null at its end.
    Block* block = nullptr;
    // The position after the record that represents the run in the tree.
    BlockPosition fence_end;
    // The run's index in the prefetcher, if it is on disk.
    std::optional<std::size_t> disk_run_index;
    // That record, if the block is packed.
    std::vector<std::byte> unpacked_fence;
  };

  // A binary search among the `count` records of a block that follow `first`. In a packed block, all of them have the
  // prefix of the bound, and their gaps sum to `tie_gap_sum`.
  struct Search {
    Block* block = nullptr;
    BlockPosition first;
    std::size_t count = 0;
    std::uint64_t tie_gap_sum = 0;
  };

  static std::vector<Cursor> make_cursors(std::span<MemoryRun> memory_runs, const Prefetcher* prefetcher);
  std::vector<const std::byte*> load_first_fences();
  const std::byte* get_raw_record(const Block& block, std::size_t index) const;
  void prefetch_record(const Block& block, std::size_t index) const;
  const std::byte* load_fence(Cursor& cursor);
  void advance_winner(MergeSlice& slice);
  void decompress_first_block(MemoryRun& run);
  void begin_slice(MergeSlice& slice);
  bool is_winner_below_limit() const;
  bool can_extend(const MergeSlice& slice) const;
  void take_records(Block& block, BlockPosition end, MergeSlice& slice) const;
  Search begin_search(const Cursor& cursor, std::uint64_t bound_prefix) const;
  template <typename IsTaken>
  void take_records_before_fences(Uint128 bound_window, IsTaken is_taken, MergeSlice& slice);

  const SortContext& context_;
  Prefetcher* const prefetcher_;
  const MergeLimit limit_;
  const std::stop_token stop_;
  const KeyPrefetcher prefetch_key_;
  BlockCodec codec_;
  std::vector<Cursor> cursors_;
  const std::size_t slice_record_count_;
  const std::size_t fence_stride_;
  std::vector<Search> searches_;
  std::weak_ptr<MergeSlice::UsedPages> last_used_pages_;
  // Keeps the previous winner valid after its cursor has advanced.
  std::vector<std::byte> previous_unpacked_fence_;
  // Copy of the last tagged record of the previous slice.
  std::vector<std::byte> last_bound_;
  bool is_finished_ = false;
  LoserTree tree_;
};

}  // namespace pipesort::sort
