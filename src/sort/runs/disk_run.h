#pragma once

#include <deque>

#include "sort/runs/run_index.h"
#include "sort/runs/scratch_space.h"

namespace pipesort::sort {

// A run in scratch space. Its blocks are, in order: those in `blocks`, those of `reads`, and those of `unread_extents`.
// Not thread-safe.
struct DiskRun : MemoryRun {
  std::size_t count_unread_pages() const { return index.get_block_count() - next_block_index; }
  // Returns the pages that `reads` hold.
  std::size_t count_prefetched_pages() const;
  bool is_empty() const { return blocks.empty() && reads.empty() && unread_extents.empty(); }

  // Waits for the first block of `reads`, which must not be empty, and appends it to `blocks`. Releases its disk space.
  // Returns the seconds waited. Throws IoError, CorruptionError and CancelledError.
  double load_block(ScratchSpace& scratch, const std::stop_token& stop);

  std::deque<PendingScratchRead> reads;
  // Blocks loaded from the first of `reads`.
  std::size_t loaded_count = 0;
  // Adjacent extents are coalesced.
  std::deque<ScratchExtent> unread_extents;
  // Of the first unread block.
  std::size_t next_block_index = 0;
  RunIndex index;
};

}  // namespace pipesort::sort
