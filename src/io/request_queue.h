#pragma once

#include <list>

#include "io/device.h"

namespace pipesort::io {

// A time slice lasts as long as this many seeks, so that the seeks between slices take about 3% of the time.
inline constexpr std::size_t kSeeksPerTimeSlice = 32;

// Orders the pending operations of one disk. The operation that continues the previous one goes next, until the time
// slice is over; then the stream of the oldest operation gets a slice. Urgent operations wait only for the slice of a
// stream of writes. Not thread-safe.
class RequestQueue {
 public:
  struct Selection {
    DiskOperation operation;
    bool needs_seek = false;
  };

  void set_time_slice(Seconds time_slice) { time_slice_ = time_slice; }
  std::size_t get_size() const { return operations_.size(); }

  void push(DiskOperation operation) { operations_.push_back(std::move(operation)); }

  // Returns whether the operation that pop() would return continues the previous one. The queue must not be empty.
  bool continues_stream(Clock::time_point now) { return select(now)->continues(head_position_); }

  // Removes the operation to start at time `now`. The queue must not be empty.
  Selection pop(Clock::time_point now);

  std::list<DiskOperation> take_all() { return std::exchange(operations_, {}); }

 private:
  using Iterator = std::list<DiskOperation>::iterator;

  Iterator select(Clock::time_point now);
  Iterator find_stream_start(Iterator operation);

  // In submission order.
  std::list<DiskOperation> operations_;
  Seconds time_slice_{0};
  HeadPosition head_position_;
  Clock::time_point slice_start_time_;
};

}  // namespace pipesort::io
