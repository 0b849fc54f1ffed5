#pragma once

#include <malloc.h>

#include <vector>

#include "plan/task_memory.h"
#include "util/concurrency/memory_arena.h"
#include "worker/task.h"

namespace pipesort::worker {

// The part of the arena reserved for the heap memory of one task. It must outlive that memory. Not thread-safe.
class HeapAllowance {
 public:
  // `memory_bytes` is the worker's limit. `arena` is null unless the task's job has the main pool.
  HeapAllowance(std::shared_ptr<MemoryArena> arena, std::size_t memory_bytes)
      : arena_(std::move(arena)), memory_bytes_(memory_bytes) {}
  HeapAllowance(const HeapAllowance&) = delete;
  HeapAllowance& operator=(const HeapAllowance&) = delete;

  // malloc() keeps freed memory, which would otherwise count twice once the arena uses its pages again.
  ~HeapAllowance() {
    if (withheld_bytes_ > 0) malloc_trim(0);
  }

  // Waits until the task may allocate `size` more bytes. Throws RefusedError, TaskError and CancelledError.
  void add_bytes(std::size_t size, const std::stop_token& stop) {
    used_bytes_ += size;
    if (used_bytes_ <= std::max(withheld_bytes_, plan::kSpareTaskHeapBytes)) return;
    plan::check_task_heap(used_bytes_, memory_bytes_);
    if (!arena_) {
      throw TaskError(pb::TaskFailure::needs_main_pool, fmt::format("the task needs heap_bytes={}", used_bytes_));
    }
    withheld_.push_back(arena_->withhold(round_up(used_bytes_ - withheld_bytes_, kMiB), stop));
    withheld_bytes_ += withheld_.back().size();
  }

 private:
  const std::shared_ptr<MemoryArena> arena_;
  const std::size_t memory_bytes_;
  std::size_t used_bytes_ = 0;
  std::size_t withheld_bytes_ = 0;
  std::vector<Buffer> withheld_;
};

}  // namespace pipesort::worker
