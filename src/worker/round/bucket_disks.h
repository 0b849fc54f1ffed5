#pragma once

#include <cstdint>
#include <exception>
#include <span>
#include <vector>

#include "util/clock.h"
#include "worker/round/round.h"
#include "worker/round/slow_run_detector.h"

namespace pipesort::worker {

// The bytes of a holder's buckets that a merge has yet to send.
struct UnsentBuckets {
  std::vector<std::uint64_t> disk_bytes;
  // Includes those in memory.
  std::uint64_t total_bytes = 0;
};

// Returns the reads of `contents` that cover `ranges`. The round's holder must have its buckets' bounds.
std::vector<sort::SegmentRead> list_bucket_reads(const Round& round, const sort::BucketContents& contents,
                                                 const sort::KeyRangeMessages& ranges);

// Returns what earlier rounds have stored of the buckets that overlap the round's unfinished ranges.
UnsentBuckets measure_held_buckets(const Round& round);

// Finds a disk that would delay the merge by more than the replacement of its holder's pieces. Not thread-safe.
class BucketDiskCheck {
 public:
  // `round` must outlive the object, and have a holder.
  explicit BucketDiskCheck(Round& round);

  // Call it several times per second. Returns the error with which to fail the holder, or null.
  std::exception_ptr check_disks(const UnsentBuckets& buckets);

 private:
  Round& round_;
  SlowRunDetector detector_;
  const Stopwatch stopwatch_;
};

}  // namespace pipesort::worker
