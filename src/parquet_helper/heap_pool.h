#pragma once

#include <arrow/memory_pool.h>

namespace pipesort::parquet_helper {

// Returns a pool on plain malloc(). Arrow's own pools keep tens of megabytes that have been freed, or use
// posix_memalign(), which fragments glibc's heap without a bound. Thread-safe.
arrow::MemoryPool& get_heap_pool();

}  // namespace pipesort::parquet_helper
