#pragma once

#include <functional>
#include <vector>

#include "sort/runs/block_builder.h"
#include "sort/runs/disk_run.h"

namespace pipesort::sort {

// Writes one run, an extent at a time. Not thread-safe.
class RunWriter final : private BlockSink {
 public:
  // Submits the write of `blocks` and returns their location, as ScratchSpace::write() does.
  using WriteExtent = std::function<ScratchExtent(std::vector<Block> blocks)>;

  // Extents have `extent_page_count` pages, or fewer if the pool runs out. `run_number` staggers the first one. The
  // writer throws CancelledError if `stop` is requested while it waits for a page.
  RunWriter(const SortContext& context, WriteExtent write_extent, std::size_t extent_page_count, std::size_t run_number,
            std::stop_token stop);

  // `records` must ascend, and follow the records of earlier calls.
  void append(RecordPointers records) { builder_.append(records, *this); }

  // Submits the completed blocks as a short extent, so that their pages return to the pool.
  void write_pending_blocks();

  // Submits the remaining blocks and returns the run. Call it once.
  DiskRun finish();

 private:
  Buffer acquire_page(const std::byte* first_record) override;
  void add_block(Block block) override;

  const SortContext& context_;
  const WriteExtent write_extent_;
  const std::stop_token stop_;
  BlockBuilder builder_;
  std::vector<Block> pending_blocks_;
  const std::size_t extent_page_count_;
  std::size_t next_extent_page_count_;
  DiskRun run_;
};

}  // namespace pipesort::sort
