#pragma once

#include "sort/runs/packed_block.h"
#include "sort/runs/run_settings.h"

namespace pipesort::sort {

// The smallest pool in which a spill, and a merge of two compressed runs, can make progress.
inline constexpr std::size_t kMinPageCount = 32;

// Free pages with which a merge can read and decompress the next block of any run, and then still write a block.
inline constexpr std::size_t kMergeStepPageCount = kMaxBlockExpansion + 2;

// A slice buffer holds either the tagged records of a slice, or this much for each, to sort them while packed.
inline constexpr std::size_t kSliceBytesPerPackedRecord = 48;

// Larger pages are not compressed, because the codec would need too much heap.
inline constexpr std::size_t kMaxCompressedPageSize = 320 * kKiB;

// Returns the runs of a merge that receives batches: up to twice as many as memory holds.
inline std::size_t estimate_merge_run_count(std::size_t memory_bytes, std::size_t batch_bytes) {
  return 2 * memory_bytes / std::max<std::size_t>(batch_bytes, 1);
}

// Returns the records of each run in an average slice, which amortize the search in that run. Merge threads cut their
// slices one at a time, so many threads need larger ones.
inline std::size_t choose_slice_records_per_run(std::size_t merge_thread_count) {
  return 64 * std::clamp<std::size_t>(merge_thread_count / 2, 1, 4);
}

// The disks read a byte for each that is spilled, so spills need half the rate of the merge. One thread keeps up with
// the disks of three merge threads.
inline std::size_t get_max_spill_thread_count(std::size_t merge_thread_count) {
  return merge_thread_count <= 3 ? 1 : (merge_thread_count + 1) / 2;
}

// Returns the bound on the records of each merge thread's slice.
std::size_t choose_max_slice_record_count(const record::SortKeyFormat& format, const RunStoreSettings& settings);

// How a run store divides its memory: its settings, converted to pages and records.
struct StoreGeometry {
  // Throws RefusedError if settings.memory_bytes is less than get_min_run_store_bytes().
  StoreGeometry(const record::SortKeyFormat& format, const RunStoreSettings& settings);

  // Returns the free pages that a merge needs, if its runs have a total decode_page_count of `decode_page_count`.
  std::size_t get_merge_reserve(std::size_t decode_page_count) const;
  // The same for all merges into runs on disk. It also covers one run that `decode_page_count` does not include.
  std::size_t get_spill_reserve(std::size_t decode_page_count) const;

  PageLayout layout;
  RecordPacking packing;
  CompressionMode compression;
  std::size_t thread_count;
  std::size_t merge_thread_count;
  // The most spills that are open at once. Each has a thread, and the slice buffer of a merge thread.
  std::size_t spill_thread_count = 1;
  // The initial size of the pool.
  std::size_t page_count;
  // Of each merge thread, to sort its slice.
  std::size_t slice_buffer_size = 0;
  std::size_t max_slice_record_count;
  std::size_t batch_record_count;
  // Of a batch without packing or compression.
  std::size_t batch_page_count;
  std::size_t extent_page_count;
  std::size_t spill_queue_page_count;
  std::size_t max_read_page_count;
  // The cost of a seek, as the pages that a disk transfers in the same time.
  double seek_page_count;
  std::uint64_t expected_record_count;
  // Of a batch of incompressible records with uniform keys.
  double expected_block_record_count;

 private:
  std::size_t count_pages_held_by_spill() const;
};

}  // namespace pipesort::sort
