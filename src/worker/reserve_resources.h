#pragma once

#include <memory>

#include "storage/peer_client.h"
#include "worker/peer_memory.h"
#include "worker/task.h"

namespace pipesort::worker {

// The memory and the connections that the tasks of one job in the reserve share. A request that waits for a parity row
// or a buffer blocks its connection, so on those of the worker they would wait for the large job.
class ReserveResources {
 public:
  ReserveResources(net::Transport& transport, std::size_t budget_bytes)
      : arena_(std::make_shared<MemoryArena>(budget_bytes)), peers_(transport), parity_peers_(transport) {}

  // For a worker that has no reserve: waits until it can take the budget from its main arena instead. Throws
  // CancelledError.
  void withhold_budget(const std::shared_ptr<MemoryArena>& main_arena, const std::stop_token& stop) {
    const MutexLock lock(mutex_);
    if (!withheld_) withheld_ = main_arena->withhold(arena_->get_capacity(), stop);
  }

  // Replaces the worker's resources in `context`. The object must outlive its users.
  void apply_to(WorkerContext& context) {
    context.reserve_bytes = arena_->get_capacity();
    context.storage.arena = arena_;
    context.storage.peers = &peers_;
    context.storage.parity_peers = &parity_peers_;
    context.peer_memory = &peer_memory_;
  }

 private:
  Mutex mutex_;
  Buffer withheld_ GUARDED_BY(mutex_);
  const std::shared_ptr<MemoryArena> arena_;
  PeerMemory peer_memory_{arena_};
  storage::PeerClient peers_;
  storage::PeerClient parity_peers_;
};

}  // namespace pipesort::worker
