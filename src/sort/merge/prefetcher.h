#pragma once

#include <atomic>
#include <vector>

#include "sort/runs/disk_run.h"
#include "sort/runs/sort_context.h"

namespace pipesort::sort {

// Limits on reads ahead of demand.
struct PrefetchBudget {
  // Pages of the pool that they leave free.
  std::size_t reserved_page_count = 0;
  // Pages that they may hold.
  std::size_t max_page_count = SIZE_MAX;
};

// Reads runs into the shared page pool, in the order in which a merge will need them. The runs are refilled at
// different times, so that the average run holds half a read, and reads can be almost twice memory / run count.
// It has no thread: the merge calls it whenever pages have become free. Its reads belong to the runs, so a later
// prefetcher can continue with them. Not thread-safe.
class Prefetcher {
 public:
  // Submits a read for every run that has no block in memory; the pool needs a free page for each. `runs` must not be
  // empty runs, and must outlive the prefetcher. Waits throw CancelledError once `stop` is requested.
  Prefetcher(const SortContext& context, ScratchSpace& scratch, std::span<DiskRun> runs, const PrefetchBudget& budget,
             std::stop_token stop);

  std::span<DiskRun> get_runs() const { return runs_; }

  // Submits the most urgent reads for which there is space.
  void submit_reads();

  // Waits for the next block of a run, if it has one, and appends it to the run's blocks. Throws IoError and
  // CorruptionError.
  void load_block(std::size_t run_index);

  // Returns the pages of reads that load_block() has not reached yet. Thread-safe.
  std::size_t get_held_page_count() const { return held_page_count_; }

  double get_wait_seconds() const { return wait_seconds_; }

 private:
  void submit_first_reads(std::span<const std::size_t> run_indexes);
  std::size_t count_spare_pages() const;
  double get_read_horizon() const;
  std::size_t plan_read(std::size_t run_index, double end_rank) const;
  void submit_read(std::size_t run_index, std::size_t page_count, bool is_urgent);
  void update_next_rank(std::size_t run_index);

  const SortContext& context_;
  ScratchSpace& scratch_;
  const std::span<DiskRun> runs_;
  const PrefetchBudget budget_;
  const std::stop_token stop_;
  const BlockForecast forecast_;
  // The rank of each run's first unread block. Infinite if there is none.
  std::vector<double> next_ranks_;
  // By disk index.
  std::vector<io::DeclaredBytes> declared_reads_;
  std::atomic<std::size_t> held_page_count_ = 0;
  double wait_seconds_ = 0;
};

}  // namespace pipesort::sort
