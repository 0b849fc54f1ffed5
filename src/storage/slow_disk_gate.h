#pragma once

#include <deque>
#include <functional>

#include "io/disk/disk_set.h"

namespace pipesort::storage {

// Starts the reads that peers request from one disk: all at once, but one at a time while the disk is slow. Its reads
// would otherwise take all of the memory that the worker's other disks need for their transfers. Thread-safe.
class SlowDiskGate {
 public:
  SlowDiskGate(const io::DiskSet& disks, std::size_t disk_index) : disks_(disks), disk_index_(disk_index) {}

  // `start` must neither block nor throw. Throws UnavailableError if too many reads wait.
  void submit_read(std::function<void()> start);
  // Call it once for each read that has started.
  void finish_read();
  // Discards the waiting reads.
  void clear();

 private:
  void start_reads(MutexLock& lock) REQUIRES(mutex_);

  const io::DiskSet& disks_;
  const std::size_t disk_index_;
  Mutex mutex_;
  std::deque<std::function<void()>> waiting_reads_ GUARDED_BY(mutex_);
  std::size_t running_count_ GUARDED_BY(mutex_) = 0;
  // One call of start_reads() does the work of all, which keeps the order and bounds the recursion.
  bool is_starting_ GUARDED_BY(mutex_) = false;
};

}  // namespace pipesort::storage
