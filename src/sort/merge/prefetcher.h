#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "sort/runs/run_writer.h"

namespace pipesort::sort {

// Reads runs into the shared page pool, in the order in which a merge will need them. The runs are refilled at
// different times, so that the average run holds half a read, and reads can be almost twice memory / run count.
// It has no thread: the merge calls it whenever pages have become free. Not thread-safe.
class Prefetcher {
 public:
  // Submits the first read of every run. Reads ahead of demand leave `reserved_page_count` pages of the pool free; the
  // pool needs one more free page for each run. Waits throw CancelledError once `stop` is requested.
  Prefetcher(const SortContext& context, ScratchSpace& scratch, std::vector<DiskRun> runs,
             std::size_t reserved_page_count, std::stop_token stop);

  std::size_t get_run_count() const { return streams_.size(); }

  // Submits the most urgent reads for which the pool has room.
  void submit_reads();

  // Waits for the next block of a run, and returns nothing at its end. Releases the disk space of consumed blocks.
  // Throws IoError and CorruptionError.
  std::optional<Block> take_block(std::size_t run_index);

  double get_wait_seconds() const { return wait_seconds_; }

 private:
  struct Stream {
    std::deque<ScratchExtent> unread_extents;
    std::size_t next_block_index = 0;
    // Rank of the next block to read. Infinite if there is none.
    double next_rank = 0;
    std::deque<PendingScratchRead> reads;
    // Blocks taken from the first of `reads`.
    std::size_t taken_count = 0;
  };

  std::size_t count_spare_pages() const;
  double get_read_horizon() const;
  std::size_t plan_read(std::size_t run_index, double end_rank) const;
  void submit_read(std::size_t run_index, std::size_t page_count, bool is_urgent = false);

  const SortContext& context_;
  ScratchSpace& scratch_;
  const std::size_t reserved_page_count_;
  const std::stop_token stop_;
  const BlockForecast forecast_;
  std::vector<Stream> streams_;
  // By disk index.
  std::vector<io::DeclaredBytes> declared_reads_;
  // Pages of reads that the merge has not taken yet.
  std::size_t held_page_count_ = 0;
  double wait_seconds_ = 0;
};

}  // namespace pipesort::sort
