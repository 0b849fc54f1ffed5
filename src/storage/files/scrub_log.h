#pragma once

#include <cstdint>
#include <set>
#include <utility>

#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// The checks that the latest scrub has passed on this worker, so that it does not repeat them after a failover or a
// preemption. A scrub_id of zero has none. Thread-safe.
class ScrubLog {
 public:
  enum class Check : std::uint8_t { kBlocks, kParity, kRecords };

  bool has_passed(std::uint64_t scrub_id, Check check, std::uint64_t subject_id) const {
    const MutexLock lock(mutex_);
    return scrub_id == scrub_id_ && checks_.contains({check, subject_id});
  }

  void mark_passed(std::uint64_t scrub_id, Check check, std::uint64_t subject_id) {
    if (scrub_id == 0) return;
    const MutexLock lock(mutex_);
    if (std::exchange(scrub_id_, scrub_id) != scrub_id) checks_.clear();
    checks_.emplace(check, subject_id);
  }

 private:
  mutable Mutex mutex_;
  std::uint64_t scrub_id_ GUARDED_BY(mutex_) = 0;
  std::set<std::pair<Check, std::uint64_t>> checks_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::storage
