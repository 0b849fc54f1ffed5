#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "sort/runs/block_builder.h"
#include "sort/runs/run_index.h"
#include "sort/runs/scratch_space.h"

namespace pipesort::sort {

// Blocks in scratch space whose sort keys ascend strictly.
struct DiskRun {
  // Adjacent extents are coalesced.
  std::deque<ScratchExtent> extents;
  RunIndex index;
  std::size_t decode_page_count = 0;
};

// Returns the size, in [1, size], of the first of a run's equal parts. It varies with `run_number`, so that the runs of
// a merge do not all need their next part at the same time.
std::size_t stagger_first_size(std::size_t size, std::size_t run_number);

// Writes one run, an extent at a time. Not thread-safe.
class RunWriter final : private BlockSink {
 public:
  // Submits the write of `blocks` and returns their location, as ScratchSpace::write() does.
  using WriteExtent = std::function<ScratchExtent(std::vector<Block> blocks)>;

  // `run_number` staggers the first extent. The writer throws CancelledError if `stop` is requested while it waits for
  // a page.
  RunWriter(const SortContext& context, WriteExtent write_extent, std::size_t run_number, std::stop_token stop);

  // `records` must ascend, and follow the records of earlier calls.
  void append(RecordPointers records) { builder_.append(records, *this); }

  // Submits the remaining blocks and returns the run. Call it once.
  DiskRun finish();

 private:
  Buffer acquire_page() override;
  void add_block(Block block, const std::byte* first_record) override;
  void write_pending_blocks();

  const SortContext& context_;
  const WriteExtent write_extent_;
  const std::stop_token stop_;
  BlockBuilder builder_;
  std::vector<Block> pending_blocks_;
  std::size_t extent_page_count_;
  DiskRun run_;
};

}  // namespace pipesort::sort
