#pragma once

#include <span>

#include "sort/runs/run_writer.h"

namespace pipesort::sort {

// Returns the free pages that a merge of `runs` needs for decompression.
template <typename Runs>
std::size_t sum_decode_pages(const Runs& runs) {
  std::size_t page_count = 0;
  for (const auto& run : runs) page_count += run.decode_page_count;
  return page_count;
}

// Returns the largest number of runs on disk to merge at once. More would not fit in the pool, or would make reads so
// small that an intermediate merge is faster. At least 2.
std::size_t get_max_fan_in(const SortContext& context);

// Returns the pages to free for prefetching `run_count` runs of `page_count` pages in total. Freeing one more page
// would cost more, in writing and reading it, than larger reads would save in seeks.
std::size_t choose_prefetch_page_count(const SortContext& context, std::size_t run_count, std::uint64_t page_count);

}  // namespace pipesort::sort
