#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sort/runs/bucket_lane.h"
#include "util/concurrency/mutex.h"

namespace pipesort::sort {

// Holds the records of a store that fit in its pool as *buckets*: key ranges that fit in the CPU cache. A record is
// copied once to its bucket and sorted once, whereas runs sort it twice; see journal/buckets-in-memory.md.
//
// The bounds are quantiles of the first batch. If its keys are too frequent, or later batches overflow a bucket or the
// pool, the buckets are *closed*, and drain() turns their records back into batches. Thread-safe.
class ResidentBuckets {
 public:
  // Consecutive buckets, which are sorted together.
  struct Group {
    std::size_t first_index = 0;
    std::size_t end_index = 0;
    std::size_t record_count = 0;
  };

  // The buckets are closed from the start unless `is_enabled` holds and the expected records fit. `context` must
  // outlive the object. Nothing else may take pages of its pool before drain() or try_seal().
  ResidentBuckets(const SortContext& context, bool is_enabled);

  // Returns whether the bounds have been chosen, and the buckets are not closed.
  bool is_distributing() const;

  // Returns how many calls of drain() can work at once.
  std::size_t get_lane_count() const;

  // Copies all tagged records of `pages` and returns true, or closes the buckets and returns false. Throws
  // CancelledError.
  bool try_add_batch(std::span<const Bytes> pages, const std::stop_token& stop);

  // Like try_add_batch(), but also returns false instead of choosing the bounds or waiting for a lane.
  bool try_add_page(Bytes page);

  // Closes the buckets, and passes their records to `sink`, unless they are sealed. The pool then has the pages for a
  // run of each batch. Concurrent calls share the work, and return when all of it is done. Throws CancelledError and
  // the errors of `sink`. After an exception, the other calls throw the same.
  void drain(const BucketLane::BatchSink& sink, const std::stop_token& stop);

  // Ends the input, and returns true, if the buckets have all records. Only then may the functions below be called.
  bool try_seal(const std::stop_token& stop);

  std::size_t get_bucket_count() const { return lower_bounds_.size(); }
  // Returns a prefix of a sort key that divides no key. That of the first bucket is empty.
  const std::string& get_lower_bound(std::size_t bucket_index) const { return lower_bounds_[bucket_index]; }
  // Returns the bucket at `first_index`, with the next ones if there are far fewer records than expected. It has at
  // most StoreGeometry::max_slice_record_count records.
  Group choose_group(std::size_t first_index) const;
  // Appends the group's tagged records, in no order, to `ranges`.
  void list_records(const Group& group, std::vector<Bytes>& ranges) const;

 private:
  enum class State : std::uint8_t { kUnsampled, kOpen, kClosed, kSealed };

  bool try_choose_bounds(std::span<const Bytes> pages, std::size_t record_count) REQUIRES(mutex_);
  bool has_free_lane() const REQUIRES(mutex_) { return busy_lane_count_ < context_.thread_count; }
  bool try_distribute(MutexLock& lock, std::span<const Bytes> pages, std::size_t record_count) REQUIRES(mutex_);
  void use_idle_lane(MutexLock& lock, const std::function<void(std::unique_ptr<BucketLane>&)>& function)
      REQUIRES(mutex_);

  const SortContext& context_;
  std::size_t planned_bucket_count_ = 0;
  std::uint64_t record_capacity_ = 0;

  // These two are constant after kUnsampled.
  std::vector<std::string> lower_bounds_;
  std::optional<RangeTable> table_;
  mutable Mutex mutex_;
  std::condition_variable_any lane_returned_;
  State state_ GUARDED_BY(mutex_) = State::kClosed;
  std::exception_ptr error_ GUARDED_BY(mutex_);
  std::uint64_t record_count_ GUARDED_BY(mutex_) = 0;
  std::vector<std::unique_ptr<BucketLane>> idle_lanes_ GUARDED_BY(mutex_);
  std::size_t busy_lane_count_ GUARDED_BY(mutex_) = 0;
  // These two are constant after try_seal().
  std::vector<std::unique_ptr<BucketLane>> sealed_lanes_;
  std::vector<std::uint64_t> record_counts_;
};

}  // namespace pipesort::sort
