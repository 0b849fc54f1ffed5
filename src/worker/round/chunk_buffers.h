#pragma once

#include <memory>
#include <vector>

#include "util/concurrency/buffer_pool.h"

namespace pipesort::worker {

// The buffers into which a member's disks read their chunks. Each disk has its own, so that a slow disk never waits for
// the buffers of faster ones.
class ChunkBuffers {
 public:
  struct Sizes {
    std::size_t buffer_bytes = 0;
    std::size_t buffers_per_disk = 0;
    std::size_t early_buffers_per_disk = 0;
  };

  // Waits until `arena` has space for the pools.
  ChunkBuffers(std::shared_ptr<MemoryArena> arena, std::size_t disk_count, const Sizes& sizes,
               const std::stop_token& stop = {});

  // Returns an empty buffer if none is free. Before the ranges arrive, a disk first gets its early buffers, from the
  // memory that only the merge needs. Use the buffer at once: no merge starts before such a read is finished, whereas
  // an idle buffer would keep the merge waiting. Not thread-safe.
  Buffer try_acquire(std::size_t disk_index, bool has_ranges);

  // Waits for a buffer that is not an early one. Throws CancelledError. Thread-safe.
  Buffer acquire(std::size_t disk_index, const std::stop_token& stop) const {
    return pools_[disk_index]->acquire(stop);
  }

 private:
  const std::shared_ptr<MemoryArena> arena_;
  const std::size_t buffer_bytes_;
  std::vector<std::shared_ptr<BufferPool>> pools_;
  std::vector<std::size_t> remaining_early_counts_;
};

}  // namespace pipesort::worker
