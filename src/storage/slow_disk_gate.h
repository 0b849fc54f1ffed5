#pragma once

#include <deque>
#include <functional>

#include "io/disk/disk_set.h"

namespace pipesort::storage {

// Starts the reads that peers request from one disk or import root: up to `max_running_bytes` at once, but one at a
// time while the disk is slow. Its reads would otherwise take all of the memory that the worker's other disks need for
// their transfers. Thread-safe.
class SlowDiskGate {
 public:
  SlowDiskGate(const io::DiskSet& disks, std::size_t disk_index, std::size_t max_running_bytes)
      : disks_(disks), disk_index_(disk_index), max_running_bytes_(max_running_bytes) {}

  // `size` must be positive. `start` must neither block nor throw. Throws UnavailableError if too many reads wait.
  void submit_read(std::size_t size, std::function<void()> start);
  // Call it once for each read that has started.
  void finish_read(std::size_t size);
  // Discards the waiting reads.
  void clear();

 private:
  struct Read {
    std::size_t size = 0;
    std::function<void()> start;
  };

  bool can_start_read() const REQUIRES(mutex_);
  void start_reads(MutexLock& lock) REQUIRES(mutex_);

  const io::DiskSet& disks_;
  const std::size_t disk_index_;
  const std::size_t max_running_bytes_;
  Mutex mutex_;
  std::deque<Read> waiting_reads_ GUARDED_BY(mutex_);
  std::size_t running_bytes_ GUARDED_BY(mutex_) = 0;
  // One call of start_reads() does the work of all, which keeps the order and bounds the recursion.
  bool is_starting_ GUARDED_BY(mutex_) = false;
};

}  // namespace pipesort::storage
