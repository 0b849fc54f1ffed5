#pragma once

#include <cstddef>
#include <cstdint>

#include "record/sort_key.h"
#include "util/numeric.h"

namespace pipesort::sort {

enum class CompressionMode : std::uint8_t {
  kOff,
  // Compresses while the data exceeds memory, the measured ratio is high, and compression is much faster than disks.
  kAuto,
  // Compresses every block that shrinks.
  kAlways,
};

struct RunStoreSettings {
  // Arena bytes for retained runs, spill writes and prefetch. At least get_min_run_store_bytes().
  std::size_t memory_bytes = 0;
  // Upper bound on the bytes of one add_batch() call. About memory_bytes / 100 (and at most 16 MiB) is best.
  std::size_t batch_bytes = 2 * kMiB;
  // Threads that call add_batch(); at least 1.
  std::size_t thread_count = 1;
  // Threads that merge() starts; at least 1. Up to half as many spill.
  std::size_t merge_thread_count = 1;
  // The slice buffers of up to three merge threads take at most memory_bytes / slice_memory_divisor, and those of more
  // threads up to a 40th. More than kMinPageCount.
  std::size_t slice_memory_divisor = 192;
  // Size of a spill write, and so the largest contiguous part of a run on one disk when there are several disks.
  std::size_t spill_request_bytes = 4 * kMiB;
  // Bytes of spill writes to keep queued under memory pressure. One to two requests per disk.
  std::size_t spill_queue_bytes = 20 * kMiB;
  // Upper bound on a merge read. Reads are smaller when memory / run count requires it.
  std::size_t read_request_bytes = 8 * kMiB;
  // Bytes that one disk transfers in the time of one seek. Decides between retention, prefetch and extra merge passes.
  std::size_t seek_bytes = 160'000;
  CompressionMode compression = CompressionMode::kAuto;
  // Estimate of the total bytes of tagged records. An error costs time only.
  std::uint64_t expected_bytes = 0;
  // Records in the whole input, of which the store gets one key range. Only capacity estimates use it.
  std::uint64_t input_record_count = 0;
  // Set it if the merge is expected to start after the last batch, and to have one key range. An error costs time only.
  bool may_use_buckets = false;
};

// Returns the smallest RunStoreSettings::memory_bytes that works for `format`.
std::size_t get_min_run_store_bytes(const record::SortKeyFormat& format);

}  // namespace pipesort::sort
