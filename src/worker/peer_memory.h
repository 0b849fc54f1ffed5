#pragma once

#include "util/concurrency/memory_arena.h"
#include "util/concurrency/mutex.h"

namespace pipesort::worker {

// The part of the arena reserved for the heap and kernel memory of the connections to other workers. Connections
// outlive their round, and so does this. Thread-safe.
class PeerMemory {
 public:
  explicit PeerMemory(std::shared_ptr<MemoryArena> arena) : arena_(std::move(arena)) {}

  // Waits until the arena has space. Throws CancelledError.
  void resize(std::size_t size, const std::stop_token& stop) {
    const MutexLock lock(mutex_);
    if (withheld_.size() == size) return;
    withheld_ = {};
    withheld_ = arena_->withhold(size, stop);
  }

 private:
  const std::shared_ptr<MemoryArena> arena_;
  Mutex mutex_;
  Buffer withheld_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::worker
