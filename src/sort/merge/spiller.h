#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "sort/merge/run_merger.h"
#include "sort/runs/run_writer.h"
#include "util/thread_group.h"

namespace pipesort::sort {

// The input of the final merge.
struct RunSet {
  std::vector<MemoryRun> memory_runs;
  std::vector<DiskRun> disk_runs;
  // Each needs one page of the pool.
  std::vector<RunSource*> sources;
};

struct SpillStatistics {
  std::uint32_t run_count = 0;
  std::uint64_t duplicate_record_count = 0;
  double busy_seconds = 0;
};

// Owns the runs of a store, and keeps enough pages free for new ones. Its thread merges the runs in memory into a run
// on disk, one slice at a time and only while free pages are short. Everything else is retained.
class Spiller {
 public:
  // `context` must outlive the spiller.
  explicit Spiller(const SortContext& context);

  // Waits for `page_count` pages, at most SortContext::batch_page_count, which must then be passed to add_run() or
  // freed. Thread-safe. Throws CancelledError, or the error of a failed spill.
  std::vector<Buffer> acquire_pages(std::size_t page_count, const std::stop_token& stop);

  // Thread-safe.
  void add_run(MemoryRun run);

  // Adds pages to the pool, waiting until the arena has room. Thread-safe.
  void add_pages(std::size_t page_count, const std::stop_token& stop);

  // Thread-safe.
  void set_expected_record_count(std::uint64_t record_count);

  // Spills and merges until the pool has room to merge all runs at once, and returns them. Call it once, after the last
  // add_run() and before the two accessors below.
  RunSet finish(const std::stop_token& stop);

  ScratchSpace& get_scratch_space() { return scratch_; }
  const SpillStatistics& get_statistics() const { return statistics_; }

 private:
  // Shared with the callbacks of writes, which may outlive the spiller.
  struct Monitor {
    std::mutex mutex;
    // Separate, because a wake-up costs as much as sorting hundreds of records.
    std::condition_variable_any spiller_wakeup;
    std::condition_variable_any sorter_wakeup;
    std::size_t writing_page_count = 0;
    std::exception_ptr error;

    void end_write(std::size_t page_count, const std::exception_ptr& write_error);
    void fail(const std::exception_ptr& new_error);
    void rethrow_error() const;
  };

  void spill_on_demand(const std::stop_token& stop);
  // The functions in this paragraph need the monitor's mutex.
  std::size_t count_reserved_pages() const;
  std::size_t count_available_pages() const;
  std::size_t count_required_pages() const;
  std::size_t estimate_remaining_pages() const;
  bool is_short_of_pages() const { return count_available_pages() < count_required_pages(); }
  bool has_spillable_records() const { return merger_ || !memory_runs_.empty(); }
  void notify_runnable_threads();
  std::vector<MemoryRun> select_runs();

  void spill_slice(const std::stop_token& stop);
  void begin_run(const std::stop_token& stop);
  void end_run();
  ScratchExtent write_extent(std::vector<Block> blocks);
  void wait_for_writes(std::size_t max_page_count, const std::stop_token& stop);
  void merge_disk_runs(std::size_t run_count, const std::stop_token& stop);

  const SortContext& context_;
  const std::shared_ptr<Monitor> monitor_ = std::make_shared<Monitor>();

  // Guarded by the monitor's mutex.
  std::deque<MemoryRun> memory_runs_;
  // Sum over the runs in memory, including those that are being spilled.
  std::size_t decode_page_count_ = 0;
  // Pages that the batches so far would fill without compression, and pages that they did fill.
  std::size_t raw_page_count_ = 0;
  std::size_t stored_page_count_ = 0;
  double expected_page_count_ = context_.expected_page_count;
  std::size_t waiting_thread_count_ = 0;
  bool is_finishing_ = false;

  // Used by the spill thread until it ends.
  ScratchSpace scratch_;
  std::optional<RunMerger> merger_;
  std::optional<RunWriter> writer_;
  std::size_t merger_decode_page_count_ = 0;
  std::vector<DiskRun> disk_runs_;
  io::DeclaredBytes declared_writes_;
  SpillStatistics statistics_;

  std::stop_source stop_source_;
  ThreadGroup threads_{stop_source_.get_token()};
};

}  // namespace pipesort::sort
