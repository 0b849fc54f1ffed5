#pragma once

#include <memory>

#include "io/disk/disk_set.h"
#include "sort/runs/store_geometry.h"
#include "util/concurrency/buffer_pool.h"

namespace pipesort::sort {

// What the components of one run store share: its geometry and its memory.
struct SortContext : StoreGeometry {
  // Takes settings.memory_bytes from `arena`. Throws RefusedError if that is less than the minimum.
  SortContext(record::SortKeyFormat sort_key_format, const std::shared_ptr<MemoryArena>& arena, io::DiskSet& disk_set,
              const RunStoreSettings& settings, const std::stop_token& stop = {})
      : StoreGeometry(sort_key_format, settings),
        format(std::move(sort_key_format)),
        disks(disk_set),
        slice_buffers(packing.is_enabled ? arena->allocate(merge_thread_count * slice_buffer_size, stop) : Buffer()),
        pool(std::make_shared<BufferPool>(arena, layout.page_size, page_count, stop)) {}
  ~SortContext() { pool->close(); }

  // Spills use the first buffers, since the final merge does not run meanwhile.
  MutableBytes get_slice_buffer(std::size_t thread_index) const {
    return slice_buffers.get_bytes().subspan(thread_index * slice_buffer_size, slice_buffer_size);
  }

  record::SortKeyFormat format;
  io::DiskSet& disks;
  Buffer slice_buffers;
  std::shared_ptr<BufferPool> pool;
};

}  // namespace pipesort::sort
