#include "sort/file/memory_plan.h"

#include "io/huge_pages.h"
#include "sort/file/file_scanner.h"
#include "sort/merge/run_store.h"

namespace pipesort::sort {
namespace {

// Code, libraries, stacks and small allocations.
constexpr std::size_t kProcessOverheadBytes = 20 * kMiB;
// Keeps the filter from reserving buffers for more threads than the memory can run.
constexpr std::size_t kMinThreadBytes = 512 * kKiB;
constexpr std::size_t kMinBatchBytes = 64 * kKiB;
constexpr std::size_t kMaxBatchBytes = 16 * kMiB;
// Smaller chunks and stripes cost more in wake-ups than they gain in the CPU cache.
constexpr std::size_t kResidentChunkBytes = 4 * kMiB;
constexpr std::size_t kFilteredChunkBytes = 2 * kMiB;
constexpr std::size_t kMemoryBytesPerHugePageThread = 200 * kMiB;
constexpr std::size_t kMaxHugePageThreadCount = 4;
// The heap holds about 150 bytes for each page of the run store.
constexpr std::size_t kPageMetadataDivisor = 100;
// The order check copies the first and last key of the output, and of each part of it that a thread writes. A key can
// have 1 MiB.
constexpr std::size_t kKeyCopyCount = 12;
constexpr std::size_t kKeyCopiesPerThread = 8;

constexpr std::size_t kSampleDivisor = 200;
constexpr std::size_t kCombinerDivisor = 3;
// Merge threads synchronize twice per slice. These values give each of several threads a slice of about 1 MiB or more.
constexpr std::size_t kSliceMemoryDivisor = 40;
constexpr std::size_t kMemoryBytesPerMergeThread = 52 * kMiB;

// `record_count` is that of the sorted records, and 0 if it is unknown. A chunk has at most a batch.
MemoryPlan divide_memory(const FileSortOptions& options, const record::SortKeyFormat& format,
                         std::uint64_t record_count, std::size_t max_chunk_bytes, std::size_t huge_page_thread_count) {
  const bool has_sums = options.filter != nullptr && options.filter->get_aggregation() != nullptr;
  const std::size_t combiner_bytes =
      has_sums ? subtract_saturating(options.memory_bytes, kProcessOverheadBytes) / kCombinerDivisor : 0;
  const std::size_t max_thread_count = std::clamp<std::size_t>(
      subtract_saturating(options.memory_bytes, kProcessOverheadBytes) / kMinThreadBytes, 1, options.thread_count);
  const std::size_t filter_bytes =
      options.filter != nullptr ? options.filter->get_memory_bytes(max_thread_count) + combiner_bytes : 0;
  const bool has_huge_run_pages = huge_page_thread_count > 1 && options.temp_directories.size() <= 1;
  const std::size_t overhead_bytes = kProcessOverheadBytes + kKeyCopyCount * format.get_sort_key_size() +
                                     options.conversion.memory_bytes + filter_bytes +
                                     (huge_page_thread_count + (has_huge_run_pages ? 1 : 0)) * io::kHugePageExtentBytes;
  const std::size_t usable_bytes = options.memory_bytes - std::min(options.memory_bytes, overhead_bytes);
  const std::size_t target_batch_bytes = std::clamp(usable_bytes / 100, kMinBatchBytes, kMaxBatchBytes);
  const std::size_t tagged_size = format.get_tagged_size();
  MemoryPlan plan{.chunk_record_count = divide_rounding_up(std::min(target_batch_bytes, max_chunk_bytes), tagged_size),
                  .batch_record_count = divide_rounding_up(target_batch_bytes, tagged_size),
                  .huge_page_thread_count = huge_page_thread_count,
                  .has_huge_run_pages = has_huge_run_pages};
  const std::size_t batch_bytes = plan.batch_record_count * tagged_size;
  plan.buffer_size =
      round_up(std::max(plan.chunk_record_count * tagged_size, options.record_size), kIoAlignment) + 2 * kIoAlignment;

  const std::size_t heap_bytes =
      get_sort_heap_bytes(format, batch_bytes) + kKeyCopiesPerThread * format.get_sort_key_size();
  const std::size_t thread_bytes =
      FileScanner::kBuffersPerThread * plan.buffer_size + round_up(batch_bytes, kIoAlignment) + heap_bytes;
  plan.thread_count = std::clamp<std::size_t>(usable_bytes / 3 / thread_bytes, 1, max_thread_count);
  if (record_count > 0) {
    plan.thread_count =
        std::min<std::size_t>(plan.thread_count, divide_rounding_up(record_count, plan.chunk_record_count));
  }
  plan.buffer_count = plan.thread_count * FileScanner::kBuffersPerThread;
  plan.combiner_bytes = combiner_bytes / plan.thread_count;
  plan.sample_bytes = usable_bytes / kSampleDivisor;
  const std::size_t disk_count = std::max<std::size_t>(options.temp_directories.size(), 1);
  plan.store = {
      .memory_bytes = usable_bytes,
      .batch_bytes = batch_bytes,
      .thread_count = plan.thread_count,
      .merge_thread_count = std::clamp<std::size_t>(usable_bytes / kMemoryBytesPerMergeThread, 1, plan.thread_count),
      .slice_memory_divisor = kSliceMemoryDivisor,
      .spill_queue_bytes = (disk_count + 3) * RunStoreSettings().spill_request_bytes,
      .expected_bytes = record_count * tagged_size};
  const std::size_t fixed_bytes = plan.thread_count * thread_bytes + get_merge_heap_bytes(format, plan.store) +
                                  plan.sample_bytes + usable_bytes / kPageMetadataDivisor;
  if (usable_bytes < fixed_bytes + get_min_run_store_bytes(format)) {
    throw RefusedError("memory={} is too small for record_size={}: at least {} bytes are needed", options.memory_bytes,
                       options.record_size,
                       round_up(overhead_bytes + 3 * (thread_bytes + get_min_run_store_bytes(format)) / 2, kMiB));
  }
  plan.store.memory_bytes -= fixed_bytes;
  return plan;
}

}  // namespace

MemoryPlan plan_memory(const FileSortOptions& options, const record::SortKeyFormat& format, std::uint64_t record_count,
                       bool is_output_on_tmpfs) {
  const std::uint64_t max_bytes = record_count * format.get_tagged_size();
  const bool uses_huge_pages = is_output_on_tmpfs && (record_count == 0 || max_bytes > 2 * io::kHugePageExtentBytes);
  const std::size_t huge_page_thread_count =
      uses_huge_pages ? std::min(options.memory_bytes / kMemoryBytesPerHugePageThread, kMaxHugePageThreadCount) : 0;
  const bool has_filter = options.filter != nullptr;
  MemoryPlan plan = divide_memory(options, format, has_filter ? 0 : record_count,
                                  has_filter ? kFilteredChunkBytes : kResidentChunkBytes, huge_page_thread_count);
  if (record_count > 0 && max_bytes < plan.store.memory_bytes) {
    // The store does not compress what is known to fit in its memory.
    plan.store.expected_bytes = max_bytes;
    plan.store.may_use_buckets = true;
  }
  const bool needs_no_second_read =
      has_filter || record_count == 0 || record_count <= estimate_record_capacity(format, plan.store);
  // Each second read of a chunk becomes a run.
  return needs_no_second_read ? plan
                              : divide_memory(options, format, record_count, kMaxBatchBytes, huge_page_thread_count);
}

}  // namespace pipesort::sort
