#pragma once

#include <optional>
#include <vector>

#include "sort/merge/loser_tree.h"
#include "sort/merge/merge_slice.h"
#include "sort/merge/prefetcher.h"
#include "sort/merge/run_source.h"
#include "sort/runs/block_codec.h"
#include "sort/runs/sort_context.h"

namespace pipesort::sort {

// Merges runs in slices: consecutive key ranges that fit in the CPU cache. A loser tree over every n-th record of each
// run finds the end of a slice, and the vectorized sorter orders its records; see journal/merge-kernel.md.
// Repeated sort keys are dropped. Not thread-safe.
//
// The pool must have SortContext::get_merge_reserve() free pages, plus the decode_page_count of every run, and
// one page for each source.
class RunMerger {
 public:
  // Merges `memory_runs` with the runs of `prefetcher`, which may be null, and `sources`. Waits for the first block of
  // each run. The merger throws CancelledError once `stop` is requested, and passes on the errors of its inputs.
  RunMerger(const SortContext& context, std::vector<MemoryRun> memory_runs, Prefetcher* prefetcher,
            std::stop_token stop, std::span<RunSource* const> sources = {});

  // Replaces `slice` by the next one, which may be empty. It may wait for the pages of earlier slices that other
  // threads have not released yet. Throws ProofError if two records with one sort key differ.
  void cut_slice(MergeSlice& slice);

  // For a merge on one thread: releases the previous slice, and returns the sorted records of the next one.
  RecordPointers merge_slice();

  // Frees the pages that the last slice has used up, which invalidates it.
  void release_slice() { slice_.release_pages(); }

  bool is_finished() const { return tree_.get_winner() == nullptr; }
  std::uint64_t take_duplicate_count() { return slice_.take_duplicate_count(); }

  // Returns the nonempty remainders of the memory runs. The merger must not be used afterwards.
  std::vector<MemoryRun> take_remaining_runs();

 private:
  struct Cursor {
    MemoryRun run;
    // The run's index in the prefetcher, if it is on disk.
    std::optional<std::size_t> disk_run_index;
    RunSource* source = nullptr;
    // Index, in the first block, of the record that represents the run in the tree.
    std::size_t fence_index = 0;
  };

  // A binary search among `count` records of a block.
  struct Search {
    Block* block = nullptr;
    std::size_t first_index = 0;
    std::size_t count = 0;
  };

  static std::vector<Cursor> make_cursors(std::vector<MemoryRun> memory_runs, const Prefetcher* prefetcher,
                                          std::span<RunSource* const> sources);
  std::vector<const std::byte*> load_first_fences();
  const std::byte* get_record(const Block& block, std::size_t index) const;
  const std::byte* load_fence(Cursor& cursor);
  void copy_next_block(RunSource& source, MemoryRun& run);
  void advance_winner(MergeSlice& slice);
  void decompress_first_block(MemoryRun& run);
  void begin_slice(MergeSlice& slice);
  bool can_extend(const MergeSlice& slice) const;
  void take_records(Block& block, std::size_t end_index, MergeSlice& slice) const;
  void take_records_through(const std::byte* bound, MergeSlice& slice);
  void drop_repeats_of_last_bound(MergeSlice& slice);

  const SortContext& context_;
  Prefetcher* const prefetcher_;
  const std::stop_token stop_;
  const KeyPrefetcher prefetch_key_;
  BlockCodec codec_;
  MergeSlice slice_;
  std::vector<Cursor> cursors_;
  const std::size_t slice_record_count_;
  const std::size_t fence_stride_;
  std::vector<Search> searches_;
  std::weak_ptr<MergeSlice::UsedPages> last_used_pages_;
  // Copy of the last tagged record of the previous slice.
  std::vector<std::byte> last_bound_;
  LoserTree tree_;
};

}  // namespace pipesort::sort
