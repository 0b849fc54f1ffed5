#include "worker/round/chunk_buffers.h"

namespace pipesort::worker {

ChunkBuffers::ChunkBuffers(std::shared_ptr<MemoryArena> arena, std::size_t disk_count, const Sizes& sizes,
                           const std::stop_token& stop)
    : arena_(std::move(arena)),
      buffer_bytes_(sizes.buffer_bytes),
      remaining_early_counts_(disk_count, sizes.early_buffers_per_disk) {
  while (pools_.size() < disk_count)
    pools_.push_back(std::make_shared<BufferPool>(arena_, buffer_bytes_, sizes.buffers_per_disk, stop));
}

Buffer ChunkBuffers::try_acquire(std::size_t disk_index, bool has_ranges) {
  if (!has_ranges && remaining_early_counts_[disk_index] > 0) {
    --remaining_early_counts_[disk_index];
    if (Buffer buffer = arena_->try_allocate(buffer_bytes_)) return buffer;
  }
  return pools_[disk_index]->try_acquire();
}

}  // namespace pipesort::worker
