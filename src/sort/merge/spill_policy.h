#pragma once

#include <deque>
#include <set>

#include "sort/merge/merge_plan.h"
#include "sort/merge/prefetcher.h"
#include "sort/merge/run_set.h"

namespace pipesort::sort {

enum class MergeState : std::uint8_t {
  // The merge has not started, or waits at its limit.
  kIdle,
  // The merge waits for the runs, and batches get no pages.
  kPreparing,
  // The merge has the runs, or is about to ask for them again. Nothing is spilled.
  kRunning,
};

// What the spiller knows about the store.
struct SpillState {
  MergeState merge_state = MergeState::kIdle;
  // Set once the merge has had the runs, or has waited at its limit.
  bool has_merge_started = false;
  // Without those that a spill or the merge has.
  RunSet runs;
  // Sum over the runs in memory, wherever they are.
  std::size_t decode_page_count = 0;
  // Free pages that the running merge needs.
  std::size_t merge_reserve = 0;
  // Spill threads that are inside an action.
  std::size_t busy_thread_count = 0;
  std::size_t open_spill_count = 0;
  // The slots of the open spills that no thread is writing, in the order of their turns.
  std::deque<std::size_t> idle_spill_slots;
  // Of the open spills: the pages written so far, and their part of decode_page_count.
  std::size_t open_spill_page_count = 0;
  std::size_t open_spill_decode_page_count = 0;
  std::size_t writing_page_count = 0;
  // Since the store was created, or since the merge has started.
  std::size_t spilled_page_count = 0;

  // The pages for which batches wait, and the batches that have pages but no run yet.
  std::multiset<std::size_t> waiting_page_counts;
  std::size_t building_batch_count = 0;
  // Records that will arrive before the merge starts, and those that have got pages.
  std::uint64_t expected_record_count = 0;
  std::uint64_t admitted_record_count = 0;
  // The expected records that are to be spilled ahead of demand.
  std::uint64_t early_spill_record_count = 0;
  // Totals of the runs that batches have made.
  std::uint64_t stored_record_count = 0;
  std::size_t stored_page_count = 0;
  std::size_t stored_decode_page_count = 0;
  std::size_t stored_run_count = 0;
};

enum class SpillAction : std::uint8_t {
  kNone,
  kBeginSpill,
  kWriteSlice,
  kEndSpill,
  // Turns the blocks that have been read from runs on disk into memory runs, which can then be spilled.
  kUnloadDiskRuns,
  kMergeDiskRuns,
  kLendRuns,
};

// What to spill next.
struct SpillSelection {
  // Those are written only as fast as pages are needed. Otherwise the blocks with the highest keys are written at once.
  bool takes_oldest_runs = false;
  std::size_t page_count = 0;
  std::size_t max_decode_page_count = 0;
};

// Decides when and what to spill; see journal/merge-while-receiving.md. A policy describes one moment, and reads the
// pool's free page count once. `context` and `state` must outlive it.
class SpillPolicy {
 public:
  SpillPolicy(const SortContext& context, const SpillState& state);

  // Returns the free pages that a batch must leave in the pool.
  std::size_t count_reserved_pages() const;
  // Returns whether the pool has space for any waiting batch.
  bool can_admit_batch() const;
  // Returns the action for an idle thread. Beside a busy one, it only begins and writes spills of the oldest runs.
  SpillAction choose_action() const;
  SpillSelection select_spill() const;
  // Returns the number of runs on disk that the next intermediate merge takes.
  std::size_t choose_intermediate_fan_in() const;
  // Returns the budget for a merge of all runs, while batches can still arrive.
  PrefetchBudget choose_prefetch_budget() const;
  RunDensity measure_density() const;
  // Returns the pages that spills will still write before the merge starts.
  std::size_t estimate_future_write_pages() const;

 private:
  std::size_t estimate_pages(std::uint64_t record_count) const;
  std::size_t estimate_remaining_pages() const;
  bool is_spilling_early() const;
  std::size_t count_early_spill_pages() const;
  std::size_t count_overrun_pages() const;
  std::size_t count_excess_pages() const;
  bool is_spilling_in_bulk() const;
  std::size_t count_batch_demand() const;
  std::size_t count_disk_runs() const;
  std::size_t count_min_merge_pages() const;
  std::size_t count_missing_prefetch_pages(double fraction) const;
  std::size_t choose_spill_count() const;
  SpillAction choose_serial_action() const;
  SpillAction choose_freeing_action() const;
  SpillAction choose_preparing_action() const;

  const SortContext& context_;
  const SpillState& state_;
  const std::size_t pool_page_count_;
  const std::size_t free_page_count_;
  // Free or being written. It is exact only between writes, because a write frees its pages before it reports its end.
  const std::size_t available_page_count_;
};

}  // namespace pipesort::sort
