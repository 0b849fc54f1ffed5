#include "sort/merge/parallel_merge.h"

#include "sort/merge/merge_plan.h"
#include "util/wait.h"

namespace pipesort::sort {
namespace {

class ParallelMerge {
 public:
  ParallelMerge(const SortContext& context, const MergeLimit& limit, OutputSink& sink, const std::stop_token& stop)
      : context_(context), limit_(limit), writer_(context.format, sink), threads_(stop) {}

  MergeReport merge(ScratchSpace& scratch, RunSet runs, std::size_t thread_count) {
    const std::stop_token stop = threads_.get_stop_token();
    const std::size_t reserved_page_count = context_.get_merge_reserve() + runs.sources.size() +
                                            sum_decode_pages(runs.memory_runs) + sum_decode_pages(runs.disk_runs);
    prefetcher_.emplace(context_, scratch, std::move(runs.disk_runs), reserved_page_count, stop);
    merger_.emplace(context_, std::move(runs.memory_runs), &*prefetcher_, stop, runs.sources);
    // The times of the threads include their waits for reads, but not the constructor's.
    report_.merge_seconds = prefetcher_->get_wait_seconds();
    for (std::size_t index = 0; index < thread_count; ++index) {
      threads_.spawn("merge", std::bind_front(&ParallelMerge::merge_slices, this));
    }
    threads_.join();
    report_.output = writer_.finish(stop);
    report_.read_wait_seconds = prefetcher_->get_wait_seconds();
    report_.merge_seconds -= report_.read_wait_seconds;
    return report_;
  }

 private:
  void merge_slices(const std::stop_token& stop) {
    MergeSlice slice(context_.format);
    OutputTimes times;
    double sort_seconds = 0;
    while (const std::optional<std::uint64_t> slice_index = cut_slice(slice)) {
      const Stopwatch stopwatch;
      RecordPointers records = slice.sort();
      records = records.first(limit_.count_admitted(records));
      sort_seconds += stopwatch.get_seconds();
      writer_.write(reserve_output(*slice_index, records.size(), stop), records, times, stop);
      slice.release_pages();
    }
    const std::lock_guard lock(cut_mutex_);
    report_.duplicate_record_count += slice.take_duplicate_count();
    report_.merge_seconds += sort_seconds + times.copy_seconds;
    report_.check_seconds += times.check_seconds;
    report_.sink_wait_seconds += times.sink_wait_seconds;
  }

  // Returns the index of the slice, or nothing at the end.
  std::optional<std::uint64_t> cut_slice(MergeSlice& slice) {
    const std::lock_guard lock(cut_mutex_);
    // The flag stays set after an exception, which keeps the other threads out of the merger.
    if (std::exchange(has_ended_, true)) return std::nullopt;
    const Stopwatch stopwatch;
    merger_->cut_slice(slice);
    report_.merge_seconds += stopwatch.get_seconds();
    has_ended_ = merger_->is_finished();
    return cut_slice_count_++;
  }

  // Returns the output index of a slice's first record. It is known once all earlier slices have dropped their repeats.
  std::uint64_t reserve_output(std::uint64_t slice_index, std::size_t record_count, const std::stop_token& stop) {
    std::unique_lock lock(output_mutex_);
    wait_until(output_reserved_, lock, stop, [&] { return reserved_slice_count_ == slice_index; });
    ++reserved_slice_count_;
    output_reserved_.notify_all();
    return std::exchange(reserved_record_count_, reserved_record_count_ + record_count);
  }

  const SortContext& context_;
  const MergeLimit& limit_;
  OutputWriter writer_;

  std::mutex cut_mutex_;
  std::optional<Prefetcher> prefetcher_;
  std::optional<RunMerger> merger_;
  bool has_ended_ = false;
  std::uint64_t cut_slice_count_ = 0;
  MergeReport report_;

  std::mutex output_mutex_;
  std::condition_variable_any output_reserved_;
  std::uint64_t reserved_slice_count_ = 0;
  std::uint64_t reserved_record_count_ = 0;

  ThreadGroup threads_;
};

}  // namespace

MergeReport merge_in_parallel(const SortContext& context, ScratchSpace& scratch, RunSet runs, const MergeLimit& limit,
                              OutputSink& sink, std::size_t thread_count, const std::stop_token& stop) {
  return ParallelMerge(context, limit, sink, stop).merge(scratch, std::move(runs), thread_count);
}

}  // namespace pipesort::sort
