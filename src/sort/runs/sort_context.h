#pragma once

#include <memory>

#include "io/disk_set.h"
#include "sort/runs/block.h"
#include "sort/runs/run_settings.h"
#include "util/buffer_pool.h"

namespace pipesort::sort {

// The smallest pool in which a spill, and a merge of two compressed runs, can make progress.
inline constexpr std::size_t kMinPageCount = 32;

// Larger pages are not compressed, because the codec would need too much heap.
inline constexpr std::size_t kMaxCompressedPageSize = 320 * kKiB;

// What the components of one run store share: its settings, converted to pages, and its page pool.
struct SortContext {
  // Takes settings.memory_bytes from `arena`. Throws RefusedError if that is less than kMinPageCount pages.
  SortContext(record::SortKeyFormat sort_key_format, std::shared_ptr<MemoryArena> arena, io::DiskSet& disk_set,
              const RunStoreSettings& settings, const std::stop_token& stop = {});

  // Returns the free pages that a merge needs for one slice, and to decompress the blocks of one run.
  std::size_t get_merge_reserve() const { return max_slice_page_count + kMaxBlockExpansion; }
  // Returns the free pages that a merge into a run on disk needs.
  std::size_t get_spill_reserve() const { return get_merge_reserve() + extent_page_count + 1; }

  record::SortKeyFormat format;
  io::DiskSet& disks;
  PageLayout layout;
  std::shared_ptr<BufferPool> pool;
  CompressionMode compression;
  std::size_t thread_count;
  std::size_t batch_page_count;
  // Limits on the average records of a merge slice, and on the pages that one slice uses up.
  std::size_t max_slice_record_count;
  std::size_t max_slice_page_count;
  std::size_t extent_page_count;
  std::size_t spill_queue_page_count;
  std::size_t max_read_page_count;
  // The cost of a seek, as the pages that a disk transfers in the same time.
  double seek_page_count;
  double expected_page_count;
};

}  // namespace pipesort::sort
