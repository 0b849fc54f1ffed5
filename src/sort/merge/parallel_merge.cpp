#include "sort/merge/parallel_merge.h"

#include "util/concurrency/wait.h"

namespace pipesort::sort {

void ParallelMerge::start_range(const UniqueOptions& unique) {
  const bool keeps_all = unique.mode == pb::keep_all;
  writer_ = std::make_unique<OutputWriter>(context_.format, sink_,
                                           keeps_all ? record::EqualKeys::kAllowed : record::EqualKeys::kForbidden,
                                           unique.aggregation);
  if (!keeps_all) unique_filter_.emplace(context_.format, unique);
  {
    const MutexLock lock(cut_mutex_);
    next_position_ = {};
  }
  const MutexLock lock(output_mutex_);
  reserved_slice_count_ = 0;
  reserved_record_count_ = 0;
}

std::optional<MergeLimit> ParallelMerge::merge_below(const MergeLimit& limit, const std::stop_token& stop) {
  RunSet runs;
  std::optional<Prefetcher> prefetcher;
  std::optional<RunMerger> merger;
  ThreadGroup threads(stop);
  // An interruption cancels only the reading of runs, so the slices that have been cut are still written.
  std::stop_source reading;
  const auto stop_reading = [&] { reading.request_stop(); };
  const std::stop_callback forward_stop(threads.get_stop_token(), stop_reading);
  const std::stop_callback forward_interruption(interruption_, stop_reading);
  const bool has_merger = try_read_runs([&] {
    BorrowedRuns borrowed = spiller_.borrow_runs(limit, reading.get_token());
    runs = std::move(borrowed.runs);
    const Stopwatch stopwatch;
    prefetcher.emplace(context_, spiller_.get_scratch_space(), runs.disk_runs, borrowed.budget, reading.get_token());
    merger.emplace(context_, runs.memory_runs, &*prefetcher, limit, reading.get_token());
    report_.merge_seconds += stopwatch.get_seconds();
  });
  if (!has_merger) return std::nullopt;
  {
    const MutexLock lock(cut_mutex_);
    has_ended_ = false;
  }
  merge_on_threads(threads, [&](MergeSlice& slice) {
    spiller_.report_merge_progress(prefetcher->get_held_page_count());
    return cut_slice(*merger, slice);
  });
  report_.read_wait_seconds += prefetcher->get_wait_seconds();
  report_.merge_seconds -= prefetcher->get_wait_seconds();
  if (merger->is_finished()) {
    spiller_.return_runs(std::move(runs));
    return limit;
  }
  if (merger->get_last_bound().empty()) return std::nullopt;
  return end_output_at(merger->get_last_bound().data());
}

std::optional<MergeLimit> ParallelMerge::merge_buckets(const ResidentBuckets& buckets, const std::stop_token& stop) {
  std::size_t bucket_count = 0;
  ThreadGroup threads(stop);
  merge_on_threads(threads, [&](MergeSlice& slice) -> std::optional<SlicePosition> {
    throw_if_cancelled(threads.get_stop_token());
    MutexLock lock(cut_mutex_);
    if (bucket_count == buckets.get_bucket_count() || interruption_.stop_requested()) return std::nullopt;
    const ResidentBuckets::Group group = buckets.choose_group(bucket_count);
    bucket_count = group.end_index;
    const SlicePosition position = advance_position(group.record_count);
    lock.unlock();
    slice.assign_buckets(buckets, group);
    return position;
  });
  if (bucket_count == buckets.get_bucket_count()) return MergeLimit::make_infinite(context_.format);
  return MergeLimit(context_.format, buckets.get_lower_bound(bucket_count));
}

void ParallelMerge::merge_on_threads(ThreadGroup& threads, const SliceSource& take_slice) {
  for (std::size_t index = 0; index < context_.merge_thread_count; ++index)
    threads.spawn("merge", std::bind_front(&ParallelMerge::merge_slices, this, take_slice, index));
  threads.join();
}

// Returns false if the merge was interrupted.
bool ParallelMerge::try_read_runs(const std::function<void()>& read_runs) {
  try {
    read_runs();
    return true;
  } catch (const io::DiskFailedError& error) {
    on_disk_failure_(error);
  } catch (const CancelledError&) {
    if (!interruption_.stop_requested()) throw;
  }
  return false;
}

// A bound inside a key promises a record of that key on the side of the one that is kept; see UniqueOptions. Only
// `last_record` is known to exist, so under `last` it stays above the bound. With sums its whole key does.
MergeLimit ParallelMerge::end_output_at(const std::byte* last_record) {
  if (unique_filter_ && unique_filter_->has_sums()) {
    unique_filter_->discard_held_record();
    return {context_.format, context_.format.encode(last_record, /*ordinal=*/0)};
  }
  const bool is_excluded = unique_filter_ && unique_filter_->get_mode() == pb::last;
  if (is_excluded) unique_filter_->discard_held_record();
  const std::uint64_t ordinal = record::load_ordinal(last_record + context_.format.get_record_size());
  return {context_.format, context_.format.encode(last_record, is_excluded ? ordinal : ordinal + 1)};
}

OutputSummary ParallelMerge::finish_range(const MergeLimit& limit, const std::stop_token& stop) {
  if (unique_filter_) {
    const MutexLock lock(output_mutex_);
    OutputTimes times;
    write_selection(reserved_record_count_, unique_filter_->finish(limit), times, stop);
  }
  OutputSummary output = writer_->finish(stop);
  if (unique_filter_) output.dropped.MergeFrom(unique_filter_->get_dropped_records());
  sink_.end_range();
  return output;
}

void ParallelMerge::merge_slices(const SliceSource& take_slice, std::size_t thread_index, const std::stop_token& stop) {
  MergeSlice slice(context_, thread_index);
  OutputTimes times;
  double sort_seconds = 0;
  while (const std::optional<SlicePosition> position = take_slice(slice)) {
    const Stopwatch stopwatch;
    if (unique_filter_) {
      UniqueFilter::Selection selection = unique_filter_->select(slice.sort_tagged());
      sort_seconds += stopwatch.get_seconds();
      write_selection(reserve_output(position->slice_index, selection, stop), selection, times, stop);
    } else {
      const SortedRecords records = slice.sort();
      sort_seconds += stopwatch.get_seconds();
      writer_->write(position->first_record_index, records, times, stop);
    }
    slice.release_pages();
  }
  const MutexLock lock(cut_mutex_);
  report_.merge_seconds += sort_seconds + times.copy_seconds;
  report_.check_seconds += times.check_seconds;
  report_.sink_wait_seconds += times.sink_wait_seconds;
}

// Returns nothing at the end.
std::optional<ParallelMerge::SlicePosition> ParallelMerge::cut_slice(RunMerger& merger, MergeSlice& slice) {
  const MutexLock lock(cut_mutex_);
  // The flag stays set after an exception, which keeps the other threads out of the merger.
  if (std::exchange(has_ended_, true)) return std::nullopt;
  const Stopwatch stopwatch;
  if (!try_read_runs([&] { merger.cut_slice(slice); })) return std::nullopt;
  report_.merge_seconds += stopwatch.get_seconds();
  has_ended_ = merger.is_finished();
  return advance_position(slice.get_record_count());
}

ParallelMerge::SlicePosition ParallelMerge::advance_position(std::size_t record_count) {
  return std::exchange(next_position_,
                       {next_position_.slice_index + 1, next_position_.first_record_index + record_count});
}

// Returns the output index of a slice's first selected record. It is known once all earlier slices have been filtered.
std::uint64_t ParallelMerge::reserve_output(std::uint64_t slice_index, UniqueFilter::Selection& selection,
                                            const std::stop_token& stop) {
  MutexLock lock(output_mutex_);
  wait_until(output_reserved_, lock, stop,
             [&]() REQUIRES(output_mutex_) { return reserved_slice_count_ == slice_index; });
  const std::size_t record_count = unique_filter_->join(selection);
  ++reserved_slice_count_;
  output_reserved_.notify_all();
  return std::exchange(reserved_record_count_, reserved_record_count_ + record_count);
}

void ParallelMerge::write_selection(std::uint64_t first_index, const UniqueFilter::Selection& selection,
                                    OutputTimes& times, const std::stop_token& stop) {
  if (!selection.carried_record.empty()) {
    const std::byte* const record = selection.carried_record.data();
    writer_->write(first_index++, SortedRecords(RecordPointers(&record, 1)), times, stop);
  }
  writer_->write(first_index, SortedRecords(selection.records), times, stop);
  sink_.count_dropped_records(selection.dropped_tally.record_count);
}

}  // namespace pipesort::sort
