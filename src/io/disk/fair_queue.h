#pragma once

#include <list>

#include "io/disk/request_queue.h"

namespace pipesort::io {

// Divides the time of one disk among the work classes that have operations, in proportion to their weights, by
// start-time fair queuing. A class keeps the disk for a time slice, except against one that has just become active and
// has not exceeded its share. Each class orders its own operations with a RequestQueue. Not thread-safe.
class FairQueue {
 public:
  struct Selection {
    DiskOperation operation;
    bool needs_seek = false;
  };

  void set_seek_seconds(double seek_seconds);
  std::size_t get_size() const;
  void push(DiskOperation operation);
  // Returns whether the operation that pop() would return continues the previous one. The queue must not be empty.
  bool continues_stream(Clock::time_point now);
  // Removes the operation to start at time `now`, and charges its class for it. The queue must not be empty.
  Selection pop(Clock::time_point now, double bytes_per_second);
  // Removes and returns the operations for which `predicate` holds.
  std::list<DiskOperation> take_if(const OperationPredicate& predicate);
  void visit_operations(const std::function<void(const DiskOperation&)>& visit) const;

 private:
  struct Entry {
    WorkClass work_class;
    RequestQueue queue;
    // The disk time that the class has used, divided by its weight.
    double virtual_seconds = 0;
    // It has not been served since its queue was empty.
    bool is_new = true;
  };

  Entry& select_class(Clock::time_point now);
  double get_weight(const WorkClass& work_class) const;

  // Those with operations, the current one, and those that have exceeded their share.
  std::list<Entry> entries_;
  const Entry* current_ = nullptr;
  Clock::time_point slice_start_time_;
  // Where a class that becomes active starts, so that idle time earns no credit.
  double virtual_seconds_ = 0;
  double seek_seconds_ = 0;
  Seconds time_slice_{0};
  HeadPosition head_position_;
};

}  // namespace pipesort::io
