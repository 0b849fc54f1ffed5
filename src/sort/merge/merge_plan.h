#pragma once

#include "sort/runs/store_geometry.h"

namespace pipesort::sort {

// Returns the free pages that a merge of `runs` needs for decompression.
template <typename Runs>
std::size_t sum_decode_pages(const Runs& runs) {
  std::size_t page_count = 0;
  for (const auto& run : runs) page_count += run.decode_page_count;
  return page_count;
}

// Returns the largest number of runs on disk to merge at once in a pool of `pool_page_count` pages. More would not fit,
// or would make reads so small that an intermediate merge is faster. At least 2.
std::size_t get_max_fan_in(const StoreGeometry& geometry, std::size_t pool_page_count);

// Returns the pages to free for prefetching `run_count` runs of `page_count` pages in total. Freeing one more page
// would cost more, in writing and reading it, than larger reads would save in seeks.
std::size_t choose_prefetch_page_count(const StoreGeometry& geometry, std::size_t run_count, std::uint64_t page_count);

// How compactly batches are stored.
struct RunDensity {
  // Of a full block.
  double block_record_count = 0;
  // Of an average batch.
  double decode_page_count = 0;
};

// Returns the records that a store can hold from the start of its merge to the end of its input, if the input is read
// again as memory becomes free. See journal/merge-while-receiving.md.
std::uint64_t estimate_record_capacity(const StoreGeometry& geometry, const RunDensity& density);

}  // namespace pipesort::sort
