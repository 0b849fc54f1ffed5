#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sort/merge/spill.h"
#include "sort/merge/spill_policy.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/thread_group.h"

namespace pipesort::sort {

struct SpillStatistics {
  std::uint32_t run_count = 0;
  double busy_seconds = 0;
};

enum class BatchOrigin : std::uint8_t {
  kInput,
  // The store has accepted the records earlier, so neither the merge limit nor the end of the input applies to them.
  kBuckets,
};

// Runs that the final merge has borrowed, and the budget for reading those on disk.
struct BorrowedRuns {
  RunSet runs;
  PrefetchBudget budget;
};

// Owns the runs of a store, and divides the pool between new batches and the final merge. Its threads write runs to
// disk, one slice at a time and only as SpillPolicy decides. Each open spill merges its own runs into its own run on
// disk, so they share only the pool and the scratch space; see journal/many-cores.md. Thread-safe.
class Spiller {
 public:
  // `context` must outlive the spiller.
  explicit Spiller(const SortContext& context);
  ~Spiller();

  // Waits for the pages of `record_count` raw records, at most StoreGeometry::batch_page_count. The caller must then
  // call add_run() without blocking. Returns no pages for input after close_input(). Throws CancelledError, or the
  // error of a failed spill or merge.
  std::vector<Buffer> acquire_pages(std::size_t record_count, BatchOrigin origin, const std::stop_token& stop);
  // `run` has `record_count` records, and may be empty.
  void add_run(MemoryRun run, std::size_t record_count);
  void close_input();

  void set_expected_record_count(std::uint64_t record_count, std::uint64_t early_spill_record_count);
  RunDensity measure_density() const;

  // Spills are allowed only while the merge waits at its limit. After that, it must call borrow_runs().
  void report_merge_waiting(bool is_waiting);
  // Spills and merges until the pool has space to merge all runs with records below `limit` at once, and returns them.
  // They include the runs of all batches that had pages before the call. No batch gets pages until
  // report_merge_progress(). Throws as acquire_pages() does.
  BorrowedRuns borrow_runs(const MergeLimit& limit, const std::stop_token& stop);
  // Lets batches take the pages that the merge has freed. Its prefetcher holds `prefetched_page_count` pages.
  void report_merge_progress(std::size_t prefetched_page_count);
  void return_runs(RunSet runs);
  void report_merge_error(const std::exception_ptr& error) { monitor_->fail(error); }

  // Stops the threads and frees all runs. Only add_run() may follow.
  SpillStatistics finish();

  // Only the borrower of the runs may use more than its page count.
  ScratchSpace& get_scratch_space() { return scratch_; }

 private:
  // Shared with the callbacks of writes, which may outlive the spiller.
  struct Monitor {
    Mutex mutex;
    // Separate, because a wake-up costs as much as sorting hundreds of records.
    std::condition_variable_any spiller_wakeup;
    std::condition_variable_any sorter_wakeup;
    std::condition_variable_any merge_wakeup;
    std::condition_variable_any write_ended;
    SpillState state GUARDED_BY(mutex);
    std::exception_ptr error GUARDED_BY(mutex);

    void end_write(std::size_t page_count, const std::exception_ptr& write_error);
    void fail(const std::exception_ptr& new_error);
    void rethrow_error() const REQUIRES(mutex);
  };

  // The functions that take `lock` release it while they work.
  SpillPolicy make_policy() const REQUIRES(monitor_->mutex) { return {context_, state_}; }
  void notify_runnable_threads() REQUIRES(monitor_->mutex);
  void mark_merge_started() REQUIRES(monitor_->mutex);
  void lend_runs() REQUIRES(monitor_->mutex);
  void begin_spill(MutexLock& lock, const std::stop_token& stop) REQUIRES(monitor_->mutex);
  std::size_t take_idle_spill() REQUIRES(monitor_->mutex);
  void continue_spill(MutexLock& lock, std::size_t slot) REQUIRES(monitor_->mutex);
  bool write_slice(MutexLock& lock, std::size_t slot) REQUIRES(monitor_->mutex);
  void end_spill(MutexLock& lock, std::size_t slot) REQUIRES(monitor_->mutex);
  void unload_disk_runs(MutexLock& lock, const std::stop_token& stop) REQUIRES(monitor_->mutex);
  void merge_disk_runs(MutexLock& lock, const std::stop_token& stop) REQUIRES(monitor_->mutex);
  std::size_t open_spill(MutexLock& lock, RunSet inputs, std::size_t extent_page_count, const std::stop_token& stop)
      REQUIRES(monitor_->mutex);
  void take_back_runs(RunSet runs) REQUIRES(monitor_->mutex);

  void run_actions(const std::stop_token& stop);
  ScratchExtent write_extent(std::vector<Block> blocks);

  const SortContext& context_;
  const std::shared_ptr<Monitor> monitor_ = std::make_shared<Monitor>();

  SpillState& state_ GUARDED_BY(monitor_->mutex) = monitor_->state;
  bool is_input_closed_ GUARDED_BY(monitor_->mutex) = false;
  bool is_finished_ GUARDED_BY(monitor_->mutex) = false;
  // Of the latest borrow_runs(), and the runs on disk that it does not need. They take no pages.
  MergeLimit limit_ GUARDED_BY(monitor_->mutex) = MergeLimit::make_infinite(context_.format);
  RunSet later_runs_ GUARDED_BY(monitor_->mutex);
  std::optional<BorrowedRuns> lent_runs_ GUARDED_BY(monitor_->mutex);
  PrefetchBudget lent_budget_ GUARDED_BY(monitor_->mutex);

  io::DeclaredBytes declared_writes_ GUARDED_BY(monitor_->mutex);
  SpillStatistics statistics_ GUARDED_BY(monitor_->mutex);
  std::vector<std::size_t> free_spill_slots_ GUARDED_BY(monitor_->mutex);

  // Serializes the writes of spills. Runs are read only while no other thread uses the scratch space.
  Mutex write_mutex_;
  ScratchSpace scratch_;
  // By slot. A spill belongs to the thread that has opened it or has taken it from SpillState::idle_spill_slots.
  std::vector<std::optional<Spill>> spills_;

  std::optional<ThreadGroup> threads_{std::in_place};
};

}  // namespace pipesort::sort
