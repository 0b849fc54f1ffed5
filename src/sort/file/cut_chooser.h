#pragma once

#include <optional>

#include "sort/merge/run_store.h"
#include "sort/partition/reread_schedule.h"
#include "sort/runs/merge_limit.h"
#include "util/concurrency/mutex.h"

namespace pipesort::sort {

// Chooses the sort key from which a chunk of a file withholds its records for a second read. Cuts are quantiles of a
// sample of the chunks read so far, so they cost no I/O. An error costs time only. Thread-safe.
class CutChooser {
 public:
  // `format` and `store` must outlive the chooser. The file has `record_count` records. The sample takes at most
  // `sample_bytes` of heap; if that is too little, nothing is withheld. Up to `overtaking_record_count` records of
  // second reads can take memory before records that the merge needs earlier.
  CutChooser(const record::SortKeyFormat& format, RunStore& store, std::uint64_t record_count, std::size_t sample_bytes,
             std::uint64_t overtaking_record_count);

  // Samples the raw `records` of a chunk, and returns its cut. Call it once for each chunk, roughly in file order.
  MergeLimit choose_cut(Bytes records, std::uint64_t first_ordinal);

 private:
  void add_samples(Bytes records, std::uint64_t first_ordinal) REQUIRES(mutex_);
  void update_schedule() REQUIRES(mutex_);

  const record::SortKeyFormat& format_;
  RunStore& store_;
  const std::uint64_t record_count_;
  const std::uint64_t overtaking_record_count_;
  // The sample has one of every so many consecutive records. Zero if there is no sample.
  std::uint64_t sample_stride_ = 0;

  Mutex mutex_;
  std::vector<std::string> sample_ GUARDED_BY(mutex_);
  double record_capacity_ GUARDED_BY(mutex_) = 0;
  RereadSchedule schedule_ GUARDED_BY(mutex_);
  // The latest step, and its cut.
  std::uint32_t step_ GUARDED_BY(mutex_) = 0;
  MergeLimit cut_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::sort
