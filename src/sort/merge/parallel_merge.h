#pragma once

#include "io/io_error.h"
#include "sort/merge/output_writer.h"
#include "sort/merge/spiller.h"
#include "sort/merge/unique_filter.h"
#include "util/concurrency/mutex.h"

namespace pipesort::sort {

// Times are sums over the threads.
struct MergeReport {
  // Without the two waits and check_seconds.
  double merge_seconds = 0;
  double check_seconds = 0;
  double read_wait_seconds = 0;
  double sink_wait_seconds = 0;
};

// Merges the runs of a spiller into a sink, on StoreGeometry::merge_thread_count threads. They take turns to cut the
// next slice from one RunMerger, so the reads are those of a single merge. Each then sorts, copies and checks its
// slice; see journal/merge-cpu-and-threads.md. Its functions throw ProofError, CorruptionError, IoError,
// CancelledError, and the errors of the sink. Not thread-safe.
class ParallelMerge {
 public:
  // The arguments must outlive the merge. A request on `interruption` ends merge_below() without waiting for a run.
  // `on_disk_failure` gets the error of a run's disk, and must throw or make that request.
  ParallelMerge(const SortContext& context, Spiller& spiller, OutputSink& sink, std::stop_token interruption,
                std::function<void(const io::DiskFailedError&)> on_disk_failure)
      : context_(context),
        spiller_(spiller),
        sink_(sink),
        interruption_(std::move(interruption)),
        on_disk_failure_(std::move(on_disk_failure)) {}

  // Starts the output of unique.range.
  void start_range(const UniqueOptions& unique);

  // Borrows all runs, moves their records below `limit` to the output, and returns the rest to the spiller. Returns
  // the limit that the output has reached. After an interruption that may be lower than `limit`, or nothing if it has
  // not risen. Then the runs are discarded, and only finish_range() may follow.
  std::optional<MergeLimit> merge_below(const MergeLimit& limit, const std::stop_token& stop);

  // Moves all records of the sealed `buckets` to the output. Returns as merge_below() does.
  std::optional<MergeLimit> merge_buckets(const ResidentBuckets& buckets, const std::stop_token& stop);

  // Submits the last stripe of the range. `limit` is the highest that the merge has reached.
  OutputSummary finish_range(const MergeLimit& limit, const std::stop_token& stop);

  const MergeReport& get_report() const { return report_; }

 private:
  // The slices and records of the range that precede a slice, including records that the unique filter drops.
  struct SlicePosition {
    std::uint64_t slice_index = 0;
    std::uint64_t first_record_index = 0;
  };

  // Replaces the thread's finished slice by the next one. Returns nothing at the end.
  using SliceSource = std::function<std::optional<SlicePosition>(MergeSlice& slice)>;

  void merge_on_threads(ThreadGroup& threads, const SliceSource& take_slice);
  void merge_slices(const SliceSource& take_slice, std::size_t thread_index, const std::stop_token& stop);
  SlicePosition advance_position(std::size_t record_count) REQUIRES(cut_mutex_);
  std::optional<SlicePosition> cut_slice(RunMerger& merger, MergeSlice& slice);
  bool try_read_runs(const std::function<void()>& read_runs);
  MergeLimit end_output_at(const std::byte* last_record);
  std::uint64_t reserve_output(std::uint64_t slice_index, UniqueFilter::Selection& selection,
                               const std::stop_token& stop);
  void write_selection(std::uint64_t first_index, const UniqueFilter::Selection& selection, OutputTimes& times,
                       const std::stop_token& stop);

  const SortContext& context_;
  Spiller& spiller_;
  OutputSink& sink_;
  const std::stop_token interruption_;
  const std::function<void(const io::DiskFailedError&)> on_disk_failure_;
  std::unique_ptr<OutputWriter> writer_;
  // It joins the slices under output_mutex_.
  std::optional<UniqueFilter> unique_filter_;

  Mutex cut_mutex_;
  bool has_ended_ GUARDED_BY(cut_mutex_) = false;
  SlicePosition next_position_ GUARDED_BY(cut_mutex_);
  // The merge threads change it under cut_mutex_, and the owner while none of them runs.
  MergeReport report_;

  // Used only with a unique filter.
  Mutex output_mutex_;
  std::condition_variable_any output_reserved_;
  std::uint64_t reserved_slice_count_ GUARDED_BY(output_mutex_) = 0;
  std::uint64_t reserved_record_count_ GUARDED_BY(output_mutex_) = 0;
};

}  // namespace pipesort::sort
