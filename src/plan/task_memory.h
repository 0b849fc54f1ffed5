#pragma once

#include "plan/pipeline_settings.h"
#include "util/error.h"

// The heap memory of a task that has many files comes out of the worker's arena.
namespace pipesort::plan {

// The heap memory that a task may use without accounting for it.
inline constexpr std::size_t kSpareTaskHeapBytes = 4 * kMiB;

// Returns a part of a worker's memory limit without which its arena would be at least `heap_bytes` smaller.
constexpr std::size_t get_heap_memory_share(std::size_t heap_bytes) {
  return heap_bytes == 0 ? 0 : round_up(heap_bytes + heap_bytes / 30, kMiB) + kMiB;
}

// Throws RefusedError if a task that uses `heap_bytes` would leave less than `min_remaining_bytes` of the worker's
// limit.
inline void check_task_heap(std::size_t heap_bytes, std::size_t memory_bytes,
                            std::size_t min_remaining_bytes = kMinWorkerMemoryBytes) {
  const std::size_t required_bytes = min_remaining_bytes + get_heap_memory_share(heap_bytes);
  if (required_bytes <= memory_bytes) return;
  throw RefusedError(
      "the job has too many files for memory={} bytes: at least {} bytes are needed; use fewer and larger files",
      memory_bytes, required_bytes);
}

}  // namespace pipesort::plan
