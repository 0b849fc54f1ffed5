#pragma once

#include <list>

#include "io/disk/device.h"

namespace pipesort::io {

// A time slice lasts as long as this many seeks, so that the seeks between slices take about 3% of the time.
inline constexpr std::size_t kSeeksPerTimeSlice = 32;

// Orders the pending operations of one work class on one disk. The operation that continues the previous one goes next,
// until the time slice is over; then the stream of the oldest operation gets a slice. Urgent operations wait only for
// the slice of a stream of writes. The pieces of a request stay together. Not thread-safe.
class RequestQueue {
 public:
  void set_time_slice(Seconds time_slice) { time_slice_ = time_slice; }
  std::size_t get_size() const { return operations_.size(); }

  void push(DiskOperation operation) { operations_.push_back(std::move(operation)); }

  const std::list<DiskOperation>& get_operations() const { return operations_; }
  // Returns the operation to start at time `now`. The queue must not be empty.
  const DiskOperation& peek(Clock::time_point now) { return *select(now); }
  // Removes that operation.
  DiskOperation pop(Clock::time_point now);
  // Removes and returns the operations for which `predicate` holds.
  std::list<DiskOperation> take_if(const OperationPredicate& predicate);

 private:
  using Iterator = std::list<DiskOperation>::iterator;

  Iterator select(Clock::time_point now);
  Iterator find_stream_start(Iterator operation);

  // In submission order.
  std::list<DiskOperation> operations_;
  Seconds time_slice_{0};
  HeadPosition head_position_;
  bool has_next_piece_ = false;
  Clock::time_point slice_start_time_;
};

}  // namespace pipesort::io
