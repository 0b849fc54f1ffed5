#pragma once

#include <optional>
#include <vector>

#include "sort/block_codec.h"
#include "sort/loser_tree.h"
#include "sort/prefetcher.h"
#include "sort/record_sorter.h"
#include "sort/sort_context.h"

namespace pipesort {

// Merges runs in slices: consecutive key ranges that fit in the CPU cache. A loser tree over every n-th record of each
// run finds the end of a slice, and the vectorized sorter orders its records; see journal/merge-kernel.md.
// Repeated sort keys are dropped. Not thread-safe.
//
// The pool must have SortContext::get_merge_reserve() free pages, plus the decode_page_count of every run.
class RunMerger {
 public:
  // Merges `memory_runs` with the runs of `prefetcher`, which may be null. Waits for the first block of each run.
  // The merger throws CancelledError once `stop` is requested, and passes on the errors of the prefetcher.
  RunMerger(const SortContext& context, std::vector<MemoryRun> memory_runs, Prefetcher* prefetcher,
            std::stop_token stop);

  // Releases the previous slice and returns the next one, which is empty at the end. Throws ProofError if two records
  // with one sort key differ.
  RecordPointers merge_slice();

  // Frees the pages that the last slice has used up, which invalidates it.
  void release_slice() { used_pages_.clear(); }

  bool is_finished() const { return tree_.get_winner() == nullptr; }
  std::uint64_t take_duplicate_count() { return sorter_.take_duplicate_count(); }

  // Returns the nonempty remainders of the memory runs. The merger must not be used afterwards.
  std::vector<MemoryRun> take_remaining_runs();

 private:
  struct Cursor {
    MemoryRun run;
    // The run's index in the prefetcher, if it is on disk.
    std::optional<std::size_t> disk_run_index;
    // Index, in the first block, of the record that represents the run in the tree.
    std::size_t fence_index = 0;
  };

  // A binary search among `count` records of a block.
  struct Search {
    Block* block = nullptr;
    std::size_t first_index = 0;
    std::size_t count = 0;
  };

  static std::vector<Cursor> make_cursors(std::vector<MemoryRun> memory_runs, const Prefetcher* prefetcher);
  std::vector<const std::byte*> load_first_fences();
  const std::byte* get_record(const Block& block, std::size_t index) const;
  const std::byte* advance_fence(Cursor& cursor);
  void decompress_first_block(MemoryRun& run);
  void take_records(Block& block, std::size_t end_index);
  void take_records_through(const std::byte* bound);
  void drop_repeats_of_last_bound();

  const SortContext& context_;
  Prefetcher* const prefetcher_;
  const std::stop_token stop_;
  const KeyPrefetcher prefetch_key_;
  BlockCodec codec_;
  RecordSorter sorter_;
  std::vector<Cursor> cursors_;
  const std::size_t slice_record_count_;
  const std::size_t fence_stride_;
  std::vector<Search> searches_;
  std::vector<Buffer> used_pages_;
  // Copy of the last tagged record of the previous slice.
  std::vector<std::byte> last_bound_;
  LoserTree tree_;
};

}  // namespace pipesort
