#include "sort/runs/store_geometry.h"

#include <algorithm>

#include "util/error.h"

namespace pipesort::sort {
namespace {

// The largest slice is half as large again as the average one, which should fit in the L2 cache.
constexpr std::size_t kCachedSliceBytes = 3 * kMiB / 2;
// The slice buffers of many threads may take up to this part of the memory.
constexpr std::size_t kMinSliceMemoryDivisor = 40;
constexpr std::size_t kMinSliceRecordCount = 4;
// Without a few free pages, the first writes of a spill would be tiny.
constexpr std::size_t kPagesPerSpillReservePage = 1024;
// Further spill threads may reserve this part of the pool.
constexpr std::size_t kSpillThreadReserveDivisor = 16;

CompressionMode choose_compression(const RunStoreSettings& settings, const PageLayout& layout) {
  const bool fits_in_memory = settings.expected_bytes > 0 && settings.expected_bytes < settings.memory_bytes / 10 * 9;
  if (settings.compression == CompressionMode::kAuto && fits_in_memory) return CompressionMode::kOff;
  return layout.page_size <= kMaxCompressedPageSize ? settings.compression : CompressionMode::kOff;
}

// Returns the bytes of a slice buffer for each record.
std::size_t get_slice_record_size(const record::SortKeyFormat& format) {
  return round_up(std::max(format.get_tagged_size(), kSliceBytesPerPackedRecord), sizeof(std::uint64_t));
}

}  // namespace

std::size_t choose_max_slice_record_count(const record::SortKeyFormat& format, const RunStoreSettings& settings) {
  const std::size_t record_size = get_slice_record_size(format);
  const std::size_t run_count = estimate_merge_run_count(settings.memory_bytes, settings.batch_bytes);
  const std::size_t thread_count = settings.merge_thread_count;
  const std::size_t best_bytes =
      std::max(kCachedSliceBytes, 3 * choose_slice_records_per_run(thread_count) / 2 * run_count * record_size);
  const std::size_t divisor = std::max(settings.slice_memory_divisor / std::max<std::size_t>(thread_count / 2, 1),
                                       std::min(kMinSliceMemoryDivisor, settings.slice_memory_divisor));
  const std::size_t max_bytes = std::min(settings.batch_bytes, settings.memory_bytes / divisor / thread_count);
  return std::max(std::min(best_bytes, max_bytes) / record_size, kMinSliceRecordCount);
}

std::size_t get_min_run_store_bytes(const record::SortKeyFormat& format) {
  // One more page for the slice buffers.
  return (kMinPageCount + 1) * choose_page_layout(format.get_tagged_size(), 0).page_size;
}

StoreGeometry::StoreGeometry(const record::SortKeyFormat& format, const RunStoreSettings& settings)
    : layout(choose_page_layout(format.get_tagged_size(), settings.memory_bytes)),
      packing(format),
      compression(choose_compression(settings, layout)),
      thread_count(settings.thread_count),
      merge_thread_count(settings.merge_thread_count) {
  if (settings.memory_bytes < get_min_run_store_bytes(format)) {
    throw RefusedError("sort memory_bytes={} is below the minimum of {} for record_size={}", settings.memory_bytes,
                       get_min_run_store_bytes(format), format.get_record_size());
  }
  const std::size_t tagged_size = layout.tagged_size;
  const std::size_t slice_record_size = get_slice_record_size(format);
  const std::size_t max_thread_count =
      settings.memory_bytes / (kMinPageCount + 1) / (kMinSliceRecordCount * slice_record_size);
  if (packing.is_enabled) merge_thread_count = std::min(merge_thread_count, max_thread_count);
  RunStoreSettings limited_settings = settings;
  limited_settings.merge_thread_count = merge_thread_count;
  max_slice_record_count = choose_max_slice_record_count(format, limited_settings);
  if (packing.is_enabled) slice_buffer_size = max_slice_record_count * slice_record_size;
  page_count =
      (settings.memory_bytes - round_up(merge_thread_count * slice_buffer_size, kIoAlignment)) / layout.page_size;

  const auto convert_to_pages = [&](std::size_t bytes, std::size_t max_count) {
    return std::clamp<std::size_t>(divide_rounding_up(bytes, layout.records_per_page * tagged_size), 1, max_count);
  };
  batch_page_count = convert_to_pages(settings.batch_bytes, page_count / 4);
  batch_record_count =
      std::clamp<std::size_t>(settings.batch_bytes / tagged_size, 1, batch_page_count * layout.records_per_page);
  extent_page_count = convert_to_pages(settings.spill_request_bytes, page_count / 8);
  spill_queue_page_count = convert_to_pages(settings.spill_queue_bytes, page_count / 4);
  max_read_page_count = convert_to_pages(settings.read_request_bytes, SIZE_MAX);
  seek_page_count = static_cast<double>(settings.seek_bytes) / static_cast<double>(layout.page_size);
  expected_record_count = settings.expected_bytes / tagged_size;
  spill_thread_count = std::min(get_max_spill_thread_count(merge_thread_count),
                                1 + page_count / kSpillThreadReserveDivisor / count_pages_held_by_spill());

  const std::uint64_t range_record_count = std::max<std::uint64_t>(expected_record_count, batch_record_count);
  const std::uint64_t input_record_count = std::max(settings.input_record_count, range_record_count);
  expected_block_record_count = packing.estimate_block_record_count(
      layout, static_cast<double>(batch_record_count),
      static_cast<double>(range_record_count) / static_cast<double>(input_record_count), input_record_count);
}

std::size_t StoreGeometry::get_merge_reserve(std::size_t decode_page_count) const {
  // A spill frees the pages of packed blocks at once, and holds those of raw blocks until it has been written.
  const bool has_raw_blocks = !packing.is_enabled || decode_page_count > 0;
  const std::size_t slice_page_count =
      has_raw_blocks ? std::min(max_slice_record_count / layout.records_per_page, page_count / 16) : 0;
  return kMergeStepPageCount + 1 + slice_page_count + decode_page_count;
}

std::size_t StoreGeometry::get_spill_reserve(std::size_t decode_page_count) const {
  return get_merge_reserve(decode_page_count) +
         std::max(kMaxBlockExpansion, std::min(extent_page_count, page_count / kPagesPerSpillReservePage)) +
         (spill_thread_count - 1) * count_pages_held_by_spill();
}

// Returns the most pages that an open spill withholds from the others: those of its slice, and an unwritten extent.
std::size_t StoreGeometry::count_pages_held_by_spill() const {
  const std::size_t decode_page_count = compression == CompressionMode::kOff ? 0 : kMaxBlockExpansion;
  return get_merge_reserve(decode_page_count) + extent_page_count;
}

}  // namespace pipesort::sort
