#pragma once

#include "sort/file/file_sort.h"
#include "sort/runs/run_settings.h"

namespace pipesort::sort {

// How the sort of a file divides its memory limit.
struct MemoryPlan {
  std::size_t thread_count = 0;
  std::size_t chunk_record_count = 0;
  // Each thread has a buffer for so many tagged records. At least chunk_record_count.
  std::size_t batch_record_count = 0;
  // The buffers hold input chunks, and in the second pass also output stripes.
  std::size_t buffer_size = 0;
  std::size_t buffer_count = 0;
  std::size_t sample_bytes = 0;
  // Of each thread.
  std::size_t combiner_bytes = 0;
  // The threads that may allocate huge pages for an output on tmpfs. May be zero.
  std::size_t huge_page_thread_count = 0;
  // Whether there is memory to allocate them for the runs too.
  bool has_huge_run_pages = false;
  RunStoreSettings store;

  std::size_t get_arena_bytes() const {
    return store.memory_bytes + buffer_count * buffer_size + thread_count * round_up(store.batch_bytes, kIoAlignment);
  }
};

// `record_count` is that of the input, and 0 if it is unknown. Throws RefusedError if options.memory_bytes is too small
// for the record size.
MemoryPlan plan_memory(const FileSortOptions& options, const record::SortKeyFormat& format, std::uint64_t record_count,
                       bool is_output_on_tmpfs = false);

}  // namespace pipesort::sort
