#pragma once

#include "sort/merge/merge_plan.h"
#include "sort/merge/run_merger.h"
#include "sort/merge/run_set.h"
#include "sort/runs/run_writer.h"

namespace pipesort::sort {

// Merges runs into one run on disk, a slice at a time. The pool must have StoreGeometry::get_spill_reserve() pages that
// are free or being written. Not thread-safe.
class Spill {
 public:
  struct Options {
    // As for RunWriter.
    RunWriter::WriteExtent write_extent;
    std::size_t extent_page_count = 0;
    std::size_t run_number = 0;
    // Spills that exist at the same time need different slice buffers.
    std::size_t slice_buffer_index = 0;
  };

  // `context` and `scratch` must outlive the spill. It throws CancelledError once `stop` is requested.
  Spill(const SortContext& context, ScratchSpace& scratch, RunSet inputs, Options options, const std::stop_token& stop)
      : context_(context),
        inputs_(std::move(inputs)),
        decode_page_count_(sum_decode_pages(inputs_.memory_runs)),
        prefetcher_(context, scratch, inputs_.disk_runs,
                    {.reserved_page_count = context.get_spill_reserve(inputs_.count_decode_pages()) +
                                            options.extent_page_count + context.spill_queue_page_count},
                    stop),
        merger_(context, inputs_.memory_runs, &prefetcher_, MergeLimit::make_infinite(context.format), stop),
        slice_(context, options.slice_buffer_index),
        writer_(context, std::move(options.write_extent), options.extent_page_count, options.run_number, stop) {}

  // Throws ProofError, and the errors of reads and writes.
  void write_slice() {
    if (context_.pool->get_free_count() < kMergeStepPageCount) writer_.write_pending_blocks();
    merger_.cut_slice(slice_);
    writer_.append(slice_.sort_tagged());
    slice_.release_pages();
  }

  bool is_finished() const { return merger_.is_finished(); }

  // Of the inputs in memory, when the spill began.
  std::size_t get_decode_page_count() const { return decode_page_count_; }

  // Ends the new run. Returns what is left of the inputs, and the new run last; any of them may be empty. Call it once.
  RunSet finish() {
    inputs_.disk_runs.push_back(writer_.finish());
    return std::move(inputs_);
  }

  double get_read_wait_seconds() const { return prefetcher_.get_wait_seconds(); }

 private:
  const SortContext& context_;
  RunSet inputs_;
  const std::size_t decode_page_count_;
  Prefetcher prefetcher_;
  RunMerger merger_;
  MergeSlice slice_;
  RunWriter writer_;
};

}  // namespace pipesort::sort
