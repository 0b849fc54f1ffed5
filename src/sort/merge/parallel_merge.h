#pragma once

#include "sort/merge/output_writer.h"
#include "sort/merge/spiller.h"
#include "sort/runs/merge_limit.h"

namespace pipesort::sort {

// Times are sums over the threads.
struct MergeReport {
  OutputSummary output;
  std::uint64_t duplicate_record_count = 0;
  // Without the two waits and check_seconds.
  double merge_seconds = 0;
  double check_seconds = 0;
  double read_wait_seconds = 0;
  double sink_wait_seconds = 0;
};

// Merges `runs` into `sink` on `thread_count` threads. They take turns to cut the next slice from one RunMerger, so the
// reads are those of a single merge. Each then sorts, copies and checks its slice; see
// journal/merge-cpu-and-threads.md. Throws ProofError, CorruptionError, IoError, CancelledError, and the errors of the
// sink.
MergeReport merge_in_parallel(const SortContext& context, ScratchSpace& scratch, RunSet runs, const MergeLimit& limit,
                              OutputSink& sink, std::size_t thread_count, const std::stop_token& stop);

}  // namespace pipesort::sort
