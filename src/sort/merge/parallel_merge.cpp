#include "sort/merge/parallel_merge.h"

#include "util/wait.h"

namespace pipesort::sort {

void ParallelMerge::merge_below(const MergeLimit& limit, const std::stop_token& stop) {
  auto [runs, budget] = spiller_.borrow_runs(limit, stop);
  std::optional<Prefetcher> prefetcher;
  std::optional<RunMerger> merger;
  ThreadGroup threads(stop);
  const Stopwatch stopwatch;
  prefetcher.emplace(context_, spiller_.get_scratch_space(), runs.disk_runs, budget, threads.get_stop_token());
  merger.emplace(context_, runs.memory_runs, &*prefetcher, limit, threads.get_stop_token());
  report_.merge_seconds += stopwatch.get_seconds();
  spiller_.report_merge_progress(prefetcher->get_held_page_count());
  {
    const MutexLock lock(cut_mutex_);
    has_ended_ = false;
  }
  for (std::size_t index = 0; index < context_.merge_thread_count; ++index) {
    threads.spawn(
        "merge", std::bind_front(&ParallelMerge::merge_slices, this, std::ref(*merger), std::cref(*prefetcher), index));
  }
  threads.join();
  report_.read_wait_seconds += prefetcher->get_wait_seconds();
  report_.merge_seconds -= prefetcher->get_wait_seconds();
  spiller_.return_runs(std::move(runs));
}

MergeReport ParallelMerge::finish(const std::stop_token& stop) {
  report_.output = writer_.finish(stop);
  return report_;
}

void ParallelMerge::merge_slices(RunMerger& merger, const Prefetcher& prefetcher, std::size_t thread_index,
                                 const std::stop_token& stop) {
  MergeSlice slice(context_, thread_index);
  OutputTimes times;
  double sort_seconds = 0;
  while (const std::optional<std::uint64_t> slice_index = cut_slice(merger, slice)) {
    const Stopwatch stopwatch;
    const SortedRecords records = slice.sort();
    sort_seconds += stopwatch.get_seconds();
    writer_.write(reserve_output(*slice_index, records.size(), stop), records, times, stop);
    slice.release_pages();
    spiller_.report_merge_progress(prefetcher.get_held_page_count());
  }
  const MutexLock lock(cut_mutex_);
  report_.duplicate_record_count += slice.take_duplicate_count();
  report_.merge_seconds += sort_seconds + times.copy_seconds;
  report_.check_seconds += times.check_seconds;
  report_.sink_wait_seconds += times.sink_wait_seconds;
}

// Returns the index of the slice, or nothing at the end.
std::optional<std::uint64_t> ParallelMerge::cut_slice(RunMerger& merger, MergeSlice& slice) {
  const MutexLock lock(cut_mutex_);
  // The flag stays set after an exception, which keeps the other threads out of the merger.
  if (std::exchange(has_ended_, true)) return std::nullopt;
  const Stopwatch stopwatch;
  merger.cut_slice(slice);
  report_.merge_seconds += stopwatch.get_seconds();
  has_ended_ = merger.is_finished();
  return cut_slice_count_++;
}

// Returns the output index of a slice's first record. It is known once all earlier slices have dropped their repeats.
std::uint64_t ParallelMerge::reserve_output(std::uint64_t slice_index, std::size_t record_count,
                                            const std::stop_token& stop) {
  MutexLock lock(output_mutex_);
  wait_until(output_reserved_, lock, stop,
             [&]() REQUIRES(output_mutex_) { return reserved_slice_count_ == slice_index; });
  ++reserved_slice_count_;
  output_reserved_.notify_all();
  return std::exchange(reserved_record_count_, reserved_record_count_ + record_count);
}

}  // namespace pipesort::sort
