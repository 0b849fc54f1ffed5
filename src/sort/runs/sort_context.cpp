#include "sort/runs/sort_context.h"

#include <algorithm>

namespace pipesort::sort {
namespace {

CompressionMode choose_compression(const RunStoreSettings& settings, const PageLayout& layout) {
  const bool fits_in_memory = settings.expected_bytes > 0 && settings.expected_bytes < settings.memory_bytes / 10 * 9;
  if (settings.compression == CompressionMode::kAuto && fits_in_memory) return CompressionMode::kOff;
  return layout.page_size <= kMaxCompressedPageSize ? settings.compression : CompressionMode::kOff;
}

}  // namespace

SortContext::SortContext(record::SortKeyFormat sort_key_format, std::shared_ptr<MemoryArena> arena,
                         io::DiskSet& disk_set, const RunStoreSettings& settings, const std::stop_token& stop)
    : format(std::move(sort_key_format)),
      disks(disk_set),
      layout(choose_page_layout(format.get_tagged_size(), settings.memory_bytes)),
      compression(choose_compression(settings, layout)),
      thread_count(settings.thread_count) {
  const std::size_t page_count = settings.memory_bytes / layout.page_size;
  if (page_count < kMinPageCount) {
    throw RefusedError("sort memory_bytes={} is below the minimum of {} for record_size={}", settings.memory_bytes,
                       get_min_run_store_bytes(format), format.get_record_size());
  }
  pool = std::make_shared<BufferPool>(std::move(arena), layout.page_size, page_count, stop);

  const std::size_t payload_size = layout.records_per_page * layout.tagged_size;
  const auto convert_to_pages = [&](std::size_t bytes, std::size_t max_count) {
    return std::clamp<std::size_t>(divide_rounding_up(bytes, payload_size), 1, max_count);
  };
  batch_page_count = convert_to_pages(settings.batch_bytes, page_count / 4);
  // A slice of half a batch keeps the sorter's heap within get_sort_heap_bytes().
  const std::size_t slice_page_count = convert_to_pages(settings.batch_bytes / 2, page_count / 16);
  max_slice_record_count = slice_page_count * layout.records_per_page;
  max_slice_page_count = slice_page_count + slice_page_count / 2;
  extent_page_count = convert_to_pages(settings.spill_request_bytes, page_count / 8);
  spill_queue_page_count = convert_to_pages(settings.spill_queue_bytes, page_count / 4);
  max_read_page_count = convert_to_pages(settings.read_request_bytes, SIZE_MAX);
  seek_page_count = static_cast<double>(settings.seek_bytes) / static_cast<double>(layout.page_size);
  expected_page_count = static_cast<double>(settings.expected_bytes) / static_cast<double>(payload_size);
}

}  // namespace pipesort::sort
