#pragma once

#include <condition_variable>
#include <optional>

#include "sort/runs/merge_limit.h"
#include "util/concurrency/blocked_time.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/wait.h"

namespace pipesort::sort {

// The current merge limit of a store. Thread-safe.
class SharedMergeLimit {
 public:
  // `format` must outlive the object. `report_waiting` is called with true when wait_until_above() begins to wait, and
  // with false as soon as the limit rises during that wait. It must not call back.
  SharedMergeLimit(const record::SortKeyFormat& format, std::function<void(bool)> report_waiting)
      : report_waiting_(std::move(report_waiting)), limit_(format, {}) {}

  MergeLimit get() const {
    const MutexLock lock(mutex_);
    return limit_;
  }

  // Has no effect if the limit is final or not below `limit`. An infinite limit is final.
  void raise(MergeLimit limit) {
    const MutexLock lock(mutex_);
    if (is_final_ || !limit.is_above(limit_)) return;
    limit_ = std::move(limit);
    is_final_ = limit_.is_infinite();
    if (is_waiting_) report_waiting_(false);
    changed_.notify_all();
  }

  void make_final() {
    const MutexLock lock(mutex_);
    is_final_ = true;
    changed_.notify_all();
  }

  // Returns the limit once it is above `reached`, or nothing if it never will be. Throws CancelledError.
  std::optional<MergeLimit> wait_until_above(const MergeLimit& reached, const std::stop_token& stop) {
    MutexLock lock(mutex_);
    const auto is_decided = [&]() REQUIRES(mutex_) { return is_final_ || limit_.is_above(reached); };
    if (!is_decided()) {
      report_waiting_(true);
      is_waiting_ = true;
      const ScopedBlock block(Blocker::kInput);
      changed_.wait(lock, stop, is_decided);
      is_waiting_ = false;
    }
    throw_if_cancelled(stop);
    return limit_.is_above(reached) ? std::optional(limit_) : std::nullopt;
  }

 private:
  const std::function<void(bool)> report_waiting_;
  mutable Mutex mutex_;
  std::condition_variable_any changed_;
  MergeLimit limit_ GUARDED_BY(mutex_);
  bool is_final_ GUARDED_BY(mutex_) = false;
  bool is_waiting_ GUARDED_BY(mutex_) = false;
};

}  // namespace pipesort::sort
