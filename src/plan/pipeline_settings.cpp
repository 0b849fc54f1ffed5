#include "plan/pipeline_settings.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "io/disk/request_queue.h"
#include "plan/memory_reserve.h"
#include "plan/parity_settings.h"
#include "record/frames/page_compression.h"
#include "sort/buckets/piece_page.h"
#include "sort/merge/run_store.h"
#include "sort/runs/block.h"
#include "sort/runs/store_geometry.h"
#include "storage/files/manifest_layout.h"
#include "storage/parity/accumulator.h"
#include "storage/parity/piece_rebuild.h"
#include "storage/replica_reader.h"
#include "util/error.h"

namespace pipesort::plan {
namespace {

// Code, stacks and heap of a worker, and the kernel's page tables. The program and its libraries alone take 24 MiB.
constexpr std::size_t kProcessOverheadBytes = 29 * kMiB;
// A sort needs this much, so the smallest workers get it at the expense of that overhead.
constexpr std::size_t kMinArenaBytes = 23 * kMiB;
// Beyond the memory of a small worker, mainly the page tables grow, by 1/512.
constexpr std::size_t kSmallMemoryBytes = 256 * kMiB;
constexpr std::size_t kMemoryPerOverheadByte = 75;
static_assert(kMinUnclampedMemoryBytes - kMinUnclampedMemoryBytes / kMemoryPerOverheadByte >=
              kProcessOverheadBytes + kMinArenaBytes);
constexpr std::size_t kLargeMemoryPerOverheadByte = 192;
// A member's entries in the round's plan.
constexpr std::size_t kMemberOverheadBytes = 1 * kKiB;
// One connection, with its kernel and TLS state.
constexpr std::size_t kPeerOverheadBytes = 31 * kKiB;
// The block index of the runs is on the heap, and grows with the data.
constexpr std::size_t kDataBytesPerIndexByte = 1500;
// Left in the arena for readers and uploads that run beside the sort.
constexpr std::size_t kServiceReserveBytes = 4 * kMiB;
constexpr std::size_t kRequestGranularity = 64 * kKiB;
constexpr std::size_t kChunksPerRequest = 4;
// A shorter seek is only a latency, which concurrent requests overlap. Each spill thread reserves a request, so larger
// ones would allow too few threads; see journal/many-cores.md.
constexpr double kMaxFlashLatencySeconds = 0.0005;
constexpr std::size_t kMaxFlashRequestBytes = 4 * kMiB;
// Extents are the units that get a step, and each step should get a few from every disk.
constexpr std::size_t kMinExtentsPerDisk = 128;
// What is read before the ranges arrive withholds nothing.
constexpr std::size_t kInputBytesPerEarlyByte = 32;
// Smaller reads cost noticeable CPU time.
constexpr std::size_t kMinChunkBytes = 256 * kKiB;
// A disk reads this many chunks of buckets ahead, so that it can continue a read while others wait to be sent.
constexpr std::size_t kBucketBuffersPerDisk = 6;
// A chunk of a distribution round sends each group its pages at once, the last of which is partly filled.
constexpr std::size_t kDistributionPageSetBytes = 512 * kKiB;
// Input bytes per second that one thread partitions or sorts, with slack for slow processors. A sort thread also
// compresses, and takes the page faults of a worker's first sort.
constexpr double kPartitionRate = 800e6;
constexpr double kCompressingPartitionRate = 300e6;
constexpr double kSortRate = 200e6;
constexpr double kCompressingSortRate = 100e6;
// Output bytes per second that one thread merges and checks, with the same slack.
constexpr double kMergeRate = 700e6;
// It also decodes runs, and one of the threads is always compressing a stripe.
constexpr double kDecodingMergeRate = 200e6;
// Of all disks together. It occupies more than eight threads.
constexpr double kMinCpuLimitedRate = 4e9;
constexpr std::size_t kMaxResidentBatchRecordCount = 400'000;
// At higher ratios, more threads would only take memory.
constexpr double kMaxThreadCompressionRatio = 4;

struct DiskSummary {
  std::size_t count;
  double total_rate = 0;
  // Bytes that a disk transfers in the time of one seek.
  double seek_bytes = 0;
  double max_seek_seconds = 0;
};

DiskSummary summarize_disks(const pb::NodeHardware& hardware) {
  DiskSummary summary{.count = std::max<std::size_t>(1, hardware.disks().size())};
  for (const pb::DiskRates& disk : hardware.disks()) {
    summary.total_rate += disk.read_bytes_per_second();
    summary.max_seek_seconds = std::max(summary.max_seek_seconds, disk.seek_seconds());
    summary.seek_bytes += disk.read_bytes_per_second() * disk.seek_seconds() / static_cast<double>(summary.count);
  }
  return summary;
}

// Requests of r bytes waste io_bytes * seek_bytes / r on seeks. Their buffers, about four per disk, displace
// retained runs, which are then written and read. The sum is smallest where the two costs are equal.
std::size_t choose_request_bytes(const DiskSummary& disks, std::size_t usable_bytes, const RoundShape& shape) {
  const double io_bytes = 3.5 * static_cast<double>(shape.bytes_per_member);
  const auto balanced_bytes =
      static_cast<std::size_t>(std::sqrt(io_bytes * disks.seek_bytes / static_cast<double>(8 * disks.count)));
  const bool spills_to_flash =
      disks.max_seek_seconds < kMaxFlashLatencySeconds && shape.get_range_bytes() > usable_bytes;
  const std::size_t device_bytes = spills_to_flash ? kMaxFlashRequestBytes : 32 * kMiB;
  const std::size_t max_bytes = std::min(device_bytes, usable_bytes / (11 * std::max<std::size_t>(disks.count, 4)));
  const std::size_t bytes = std::min(std::max(balanced_bytes, kMiB), max_bytes);
  return std::max({round_up(std::max(shape.record_size, shape.input_record_size), kIoAlignment),
                   round_down(bytes, kRequestGranularity),
                   storage::get_min_stripe_buffer_bytes(shape.parity_unit_bytes)});
}

// Beside a merge, chunk buffers displace records, so an extent passes through a few small ones. A round that only
// spills reuses their memory for its stripes, which suffices unless its extents have several requests.
void choose_chunks(const DiskSummary& disks, std::size_t thread_count, std::size_t arena_bytes, const RoundShape& shape,
                   PipelineSettings& settings) {
  const std::size_t disk_count = disks.count;
  const std::size_t extent_bytes =
      std::max(settings.request_bytes, shape.bytes_per_member / disk_count / kMinExtentsPerDisk);
  const bool is_streamed = shape.may_reread || 2 * extent_bytes >= 3 * settings.request_bytes;
  // A rebuilt chunk costs a seek in each of its sources.
  std::size_t bytes = std::max({settings.request_bytes / (is_streamed ? kChunksPerRequest : 1),
                                shape.has_rebuilt_input ? shape.input_unit_bytes : 0, kMinChunkBytes});
  // Reads cover whole checksum blocks, so an unaligned chunk does not continue the previous one.
  const std::size_t record_size = shape.get_input_record_size();
  bytes = std::min(settings.request_bytes, round_up(bytes, std::lcm(record_size, storage::kChecksumBlockSize)));
  settings.chunk_bytes = record_size * storage::choose_aligned_record_count(record_size, bytes);
  settings.chunks_per_extent = (extent_bytes + settings.chunk_bytes / 2) / settings.chunk_bytes;
  // The second reader queues the continuation of the running read. It is useless if the disks outrun the only thread.
  const bool is_cpu_limited = thread_count == 1 && disks.total_rate > kSortRate;
  settings.readers_per_disk = disk_count == 1 || (settings.chunks_per_extent > 1 && !is_cpu_limited) ? 2 : 1;
  settings.chunk_buffers_per_disk =
      record_size > arena_bytes / 64 ? 1 : settings.readers_per_disk + (disk_count == 1 ? 2 : 1);
  if (shape.kind == pb::merge_round && settings.chunk_buffers_per_disk > 1)
    settings.chunk_buffers_per_disk = kBucketBuffersPerDisk;
}

// Stripes with parity are whole units. Where a disk's time slice covers a request, they pass through smaller buffers,
// two for each disk, and the disk joins them; see journal/seeks-at-full-rates.md.
void choose_stripes(std::size_t arena_bytes, const RoundShape& shape, PipelineSettings& settings) {
  const std::size_t request_bytes = settings.request_bytes;
  const std::size_t queued_count = settings.queued_write_count;
  if (shape.parity_unit_bytes == 0) {
    settings.stripe_buffer_bytes = request_bytes;
    // A replicated stripe is held until it has also crossed the link and passed the queue of a peer's disk.
    settings.stripe_buffer_count = std::max(
        queued_count, std::min(queued_count * (2 * shape.output_replica_count - 1), arena_bytes / 4 / request_bytes));
    return;
  }
  const bool is_streamed = io::kSeeksPerTimeSlice * settings.seek_bytes >= request_bytes;
  const std::size_t min_bytes = storage::get_min_stripe_buffer_bytes(shape.parity_unit_bytes);
  const std::size_t bytes = is_streamed ? std::max(request_bytes / kChunksPerRequest, kMiB) : request_bytes;
  settings.stripe_buffer_bytes = round_down(std::clamp(bytes, min_bytes, request_bytes), min_bytes);
  settings.stripe_buffer_count =
      is_streamed ? std::min(2 * queued_count - 2, queued_count * request_bytes / settings.stripe_buffer_bytes)
                  : queued_count;
}

// Several merge threads fill different stripes at once, so each needs the buffers for its slice.
void add_slice_stripes(std::size_t arena_bytes, const RoundShape& shape, PipelineSettings& settings) {
  if (settings.merge_thread_count <= 2) return;
  const std::size_t slice_record_count =
      sort::choose_max_slice_record_count(record::SortKeyFormat(shape.record_size, {{.offset = 0, .length = 1}}),
                                          {.memory_bytes = arena_bytes,
                                           .batch_bytes = settings.batch_page_count * settings.page_bytes,
                                           .merge_thread_count = settings.merge_thread_count});
  settings.stripe_buffer_count +=
      settings.merge_thread_count * slice_record_count * shape.record_size / settings.stripe_buffer_bytes;
}

bool fits_in_memory(const RoundShape& shape, std::size_t arena_bytes) {
  return shape.get_range_bytes() / shape.record_size * (shape.record_size + record::kOrdinalSize) < arena_bytes;
}

// Every sort thread has a batch and a quarter as much heap, and one more batch is being received. With rereading, each
// batch of the range also wastes a page of the run store. The sum is smallest where the two are equal.
std::size_t choose_batch_bytes(std::size_t arena_bytes, std::size_t sort_thread_count, const RoundShape& shape) {
  constexpr double kTypicalRangeToMemoryRatio = 1.75;
  const auto page_size =
      static_cast<double>(sort::choose_page_layout(shape.record_size + record::kOrdinalSize, arena_bytes).page_size);
  const auto balanced_bytes =
      static_cast<std::size_t>(std::sqrt(kTypicalRangeToMemoryRatio * static_cast<double>(arena_bytes) * page_size /
                                         (1.25 * static_cast<double>(sort_thread_count) + 1)));
  // Long runs of short records gain nothing in memory, and their heap would displace the buckets.
  const std::size_t resident_bytes = fits_in_memory(shape, arena_bytes)
                                         ? kMaxResidentBatchRecordCount * (shape.record_size + record::kOrdinalSize)
                                         : SIZE_MAX;
  return std::clamp(std::min({arena_bytes / 64, shape.may_reread ? balanced_bytes : SIZE_MAX, resident_bytes}),
                    shape.reserve_bytes > 0 ? kExchangeBatchBytes : kMiB, 32 * kMiB);
}

// Pages that are held beside a merge displace records, and delay the end of every step. Such a round therefore accepts
// smaller frames, unless its memory is so large that full batches do not matter.
std::size_t choose_held_page_count(std::size_t queue_count, const RoundShape& shape, std::size_t arena_bytes) {
  if (shape.kind == pb::distribution_round) return 0;
  const auto get_held_bytes = [&](std::size_t batch_bytes) {
    return queue_count * subtract_saturating(batch_bytes, 2 * shape.page_bytes) / 2;
  };
  const std::size_t max_bytes =
      shape.may_reread ? std::max(get_held_bytes(kMinRereadBatchBytes), arena_bytes / 256) : SIZE_MAX;
  return std::min({get_held_bytes(kExchangeBatchBytes), max_bytes, get_max_held_bytes(arena_bytes)}) / shape.page_bytes;
}

// Returns the space for pages that wait for grants. The more receivers there are, the more of them are slow at any
// time.
std::size_t choose_send_queue_bytes(std::size_t request_bytes, std::size_t arena_bytes, const RoundShape& shape) {
  if (!shape.may_reread) return 2 * request_bytes;
  // Several senders may have the same holder for a while.
  if (shape.kind == pb::distribution_round) return std::max(kMiB, std::min(4 * request_bytes, arena_bytes / 16));
  return std::max({kMiB, request_bytes / 2, std::min(shape.get_target_count() * 32 * kKiB, arena_bytes / 64)});
}

// Returns the buffers of each disk for reading ahead during the sample, which takes seconds among many members. They
// take the `idle_bytes` that only the merge needs, and some memory of the run store. The store waits for that memory,
// so those chunks must fit in the send pages without any receiver, behind those in the disks' own buffers.
std::size_t count_early_buffers(std::size_t disk_count, std::size_t idle_bytes, const RoundShape& shape,
                                const PipelineSettings& settings) {
  const std::size_t idle_count = idle_bytes / disk_count / storage::get_read_capacity(settings.chunk_bytes);
  const std::size_t page_record_bytes =
      settings.page_bytes / (shape.record_size + record::kOrdinalSize) * shape.get_input_record_size();
  const std::size_t full_page_count =
      subtract_saturating(settings.send_page_count, shape.get_target_count() * settings.partition_thread_count);
  const std::size_t absorbed_count = subtract_saturating(full_page_count * page_record_bytes / settings.chunk_bytes,
                                                         disk_count * settings.chunk_buffers_per_disk);
  // The running reads may end at any later time.
  const std::size_t borrowed_count = idle_count >= settings.readers_per_disk ? absorbed_count / disk_count : 0;
  return std::min(idle_count + borrowed_count,
                  shape.bytes_per_member / kInputBytesPerEarlyByte / disk_count / settings.chunk_bytes);
}

std::size_t choose_thread_count(double disk_rate, double thread_rate, std::size_t max_count) {
  return std::clamp<std::size_t>(static_cast<std::size_t>(std::ceil(disk_rate / thread_rate)), 1,
                                 std::max<std::size_t>(1, max_count));
}

void choose_threads(const pb::NodeHardware& hardware, const DiskSummary& disks, std::size_t arena_bytes,
                    const RoundShape& shape, PipelineSettings& settings) {
  const double record_rate = disks.total_rate * std::min(shape.compression_ratio, kMaxThreadCompressionRatio);
  // Frames are decoded by the partition threads, and those also compress the pages of the exchange.
  const bool is_compressed = shape.compression_ratio >= record::kMinPageRatio;
  const double partition_rate = is_compressed ? kCompressingPartitionRate : kPartitionRate;
  const double sort_rate = is_compressed ? kCompressingSortRate : kSortRate;
  // Each further thread takes memory from retained runs. Beyond the memory, the cutting of slices limits the merge.
  const bool is_cpu_limited = disks.total_rate > kMinCpuLimitedRate && fits_in_memory(shape, arena_bytes);
  const std::size_t max_thread_count =
      std::min<std::size_t>(hardware.thread_count(), arena_bytes / ((is_cpu_limited ? 48 : 64) * kMiB));
  // Partition threads also put the member's own records into buckets, and merge threads then do most of the sorting.
  const std::size_t max_stage_count = is_cpu_limited && max_thread_count >= 4 ? max_thread_count : max_thread_count / 2;
  settings.partition_thread_count = choose_thread_count(record_rate, partition_rate, max_stage_count);
  settings.sort_thread_count = choose_thread_count(record_rate, sort_rate, max_thread_count);
  settings.merge_thread_count =
      choose_thread_count(record_rate, is_compressed ? kDecodingMergeRate : kMergeRate, max_stage_count);
  // Each partition thread holds a chunk, and the disks' own buffers suffice for two.
  settings.chunk_buffers_per_disk += subtract_saturating(settings.partition_thread_count, 2) / disks.count;
}

void choose_pages(std::size_t arena_bytes, const RoundShape& shape, PipelineSettings& settings) {
  settings.page_bytes = shape.page_bytes;
  const auto count_pages = [&](std::size_t bytes) { return divide_rounding_up(bytes, settings.page_bytes); };
  const bool has_open_pages = settings.page_bytes >= 2 * (shape.record_size + record::kOrdinalSize);
  const std::size_t open_page_count = has_open_pages ? shape.get_target_count() * settings.partition_thread_count : 0;
  settings.held_page_count = choose_held_page_count(shape.get_target_count(), shape, arena_bytes);
  // With uniform keys the open pages fill at about the same time.
  settings.send_page_count = open_page_count + std::max(open_page_count / 2, settings.held_page_count) +
                             count_pages(choose_send_queue_bytes(settings.request_bytes, arena_bytes, shape));
  settings.batch_page_count = count_pages(choose_batch_bytes(arena_bytes, settings.sort_thread_count, shape));
  settings.receive_page_count = settings.batch_page_count * (settings.sort_thread_count + 1);
}

void choose_heap_bytes(const record::SortKeyFormat& format, const DiskSummary& disks, const RoundShape& shape,
                       std::size_t arena_bytes, PipelineSettings& settings) {
  const std::size_t connection_count =
      shape.member_count +
      count_parity_connections(shape.member_count, shape.bytes_per_member, shape.parity_unit_bytes, disks.total_rate);
  settings.peer_heap_bytes =
      round_up(shape.member_count * kMemberOverheadBytes + connection_count * kPeerOverheadBytes, kIoAlignment);
  const std::size_t index_bytes = std::min(shape.bytes_per_member / kDataBytesPerIndexByte, arena_bytes / 3);
  const std::size_t batch_bytes = settings.batch_page_count * settings.page_bytes;
  settings.sort_heap_bytes = round_up(
      index_bytes + shape.filter_bytes +
          settings.sort_thread_count * sort::get_sort_heap_bytes(format, batch_bytes, settings.run_compression) +
          sort::get_merge_heap_bytes(format, {.memory_bytes = arena_bytes,
                                              .batch_bytes = batch_bytes,
                                              .merge_thread_count = settings.merge_thread_count,
                                              .compression = settings.run_compression}),
      kIoAlignment);
}

// Returns the memory of the accumulator. It also gets what the records leave of `free_bytes`, because a larger window
// keeps rows complete where merges are short, and so do not run at the same time.
std::size_t choose_parity_rows(const RoundShape& shape, std::size_t arena_bytes, std::size_t free_bytes,
                               PipelineSettings& settings) {
  if (shape.parity_unit_bytes == 0) return 0;
  const std::size_t spare_bytes = free_bytes - std::min(free_bytes, 2 * shape.get_range_bytes());
  settings.parity_row_count = choose_accumulator_row_count(
      shape.parity_unit_bytes, arena_bytes, spare_bytes / 2,
      shape.may_reread ? count_drifting_rows(shape.member_count, std::min(shape.get_range_bytes(), 2 * arena_bytes),
                                             shape.parity_unit_bytes)
                       : 0);
  return storage::get_accumulator_memory_bytes(shape.parity_unit_bytes, settings.parity_row_count);
}

// Returns the memory for fetched chunks. It covers what a disk would read while one is under way, which takes longer
// from parity. In a round that only spills, it also replaces the buffers of a hung disk, which the merge would need.
std::size_t choose_fetch_buffers(const RoundShape& shape, std::size_t arena_bytes, PipelineSettings& settings) {
  // A hung disk keeps the buffers of the previous round.
  if (shape.kind == pb::merge_round)
    return settings.chunk_buffers_per_disk * storage::get_read_capacity(settings.chunk_bytes);
  if (shape.input_unit_bytes == 0 && !shape.has_input_replicas) return 0;
  const std::size_t bytes =
      std::min(3 * settings.request_bytes, arena_bytes / 48) / (shape.input_unit_bytes > 0 ? 1 : 2);
  settings.fetch_buffer_count = std::max(settings.chunk_buffers_per_disk, bytes / settings.chunk_bytes);
  return settings.fetch_buffer_count * storage::get_read_capacity(settings.chunk_bytes);
}

// Returns the memory for rebuilding, and for serving the other members' requests. A piece waits for the slowest of its
// columns, so the disks need several requests each. The buffers displace records in every sort, so they are few and
// small. A round that is known to rebuild borrows more, first from the `idle_bytes` that only its merge needs.
// The result includes the `fetch_bytes`, which a member without a slow disk borrows for rebuilding.
std::size_t choose_rebuild_settings(const DiskSummary& disks, const RoundShape& shape, std::size_t arena_bytes,
                                    std::size_t idle_bytes, std::size_t fetch_bytes, RebuildSettings& settings) {
  if (shape.input_unit_bytes == 0) return fetch_bytes;
  constexpr std::size_t kMinBufferCount = 12;
  constexpr std::size_t kBuffersPerDisk = 6;
  constexpr std::size_t kBuffersPerOutput = 4;
  constexpr std::size_t kSeeksPerPiece = 8;
  const std::size_t max_bytes = std::max(kMiB, arena_bytes / 32);
  const std::size_t efficient_bytes =
      shape.has_rebuilt_input ? SIZE_MAX : std::max(kMiB, kSeeksPerPiece * static_cast<std::size_t>(disks.seek_bytes));
  settings.piece_bytes =
      std::min({shape.input_unit_bytes, storage::kMaxRebuildSize, efficient_bytes, max_bytes / kMinBufferCount});
  const std::size_t buffer_bytes = storage::get_rebuild_capacity(settings.piece_bytes);
  const std::size_t count =
      std::min(max_bytes / buffer_bytes, std::max(kMinBufferCount, kBuffersPerDisk * disks.count));
  settings.output_buffer_count = divide_rounding_up(count, kBuffersPerOutput);
  settings.column_buffer_count = count - settings.output_buffer_count;
  if (!shape.has_rebuilt_input) {
    settings.column_buffer_count =
        std::max<std::size_t>(2, subtract_saturating(settings.column_buffer_count, fetch_bytes / buffer_bytes));
    return (settings.output_buffer_count + settings.column_buffer_count) * buffer_bytes + fetch_bytes;
  }
  const std::size_t bytes = count * buffer_bytes;
  return bytes + std::max({fetch_bytes, subtract_saturating(bytes / 2, kServiceReserveBytes),
                           subtract_saturating(shape.may_reread ? 2 * bytes : 4 * bytes, idle_bytes)});
}

}  // namespace

std::size_t get_arena_bytes(std::size_t memory_bytes) {
  if (memory_bytes < kMinWorkerMemoryBytes) {
    throw InvalidInputError("memory={} bytes is below the minimum of {} bytes", memory_bytes, kMinWorkerMemoryBytes);
  }
  const std::size_t small_bytes = std::min(memory_bytes, kSmallMemoryBytes);
  const std::size_t overhead_bytes = kProcessOverheadBytes + small_bytes / kMemoryPerOverheadByte +
                                     (memory_bytes - small_bytes) / kLargeMemoryPerOverheadByte;
  return std::max(kMinArenaBytes, round_down(memory_bytes - get_reserve_bytes(memory_bytes) - overhead_bytes, kMiB));
}

// A partitioner keeps one open page per member, so pages shrink as the cluster grows. Small pages cost more CPU time.
std::size_t choose_page_bytes(const RoundShape& shape, std::size_t min_memory_bytes) {
  const std::size_t tagged_size = shape.record_size + record::kOrdinalSize;
  if (shape.kind == pb::distribution_round) {
    const std::size_t bytes =
        std::clamp(kDistributionPageSetBytes / shape.target_count, 8 * kKiB, kExchangeBatchBytes / 2);
    return round_up(std::max(bytes, tagged_size + sort::kPieceTrailerSize), kIoAlignment);
  }
  const std::size_t open_page_bytes =
      shape.reserve_bytes > 0 ? shape.reserve_bytes / 64 : std::max(2 * kMiB, min_memory_bytes / 256);
  const std::size_t target_bytes =
      std::clamp(round_down(open_page_bytes / shape.get_target_count(), kIoAlignment), 8 * kKiB, kExchangeBatchBytes);
  return round_up(std::max(tagged_size, round_down(target_bytes, tagged_size)), kIoAlignment);
}

PipelineSettings choose_pipeline_settings(const pb::NodeHardware& hardware, const RoundShape& shape) {
  const std::size_t arena_bytes =
      shape.reserve_bytes > 0 ? shape.reserve_bytes + kServiceReserveBytes : get_arena_bytes(hardware.memory_bytes());
  const DiskSummary disks = summarize_disks(hardware);
  PipelineSettings settings;
  settings.request_bytes = choose_request_bytes(disks, shape.reserve_bytes > 0 ? arena_bytes / 2 : arena_bytes, shape);
  choose_chunks(disks, hardware.thread_count(), arena_bytes, shape, settings);
  choose_threads(hardware, disks, arena_bytes, shape, settings);
  choose_pages(arena_bytes, shape, settings);
  settings.seek_bytes = static_cast<std::size_t>(disks.seek_bytes);
  settings.queued_write_count = std::max<std::size_t>(disks.count, 2) + 2;
  choose_stripes(arena_bytes, shape, settings);
  add_slice_stripes(arena_bytes, shape, settings);

  const std::size_t chunk_buffer_bytes = storage::get_read_capacity(settings.chunk_bytes);
  const std::size_t chunk_pool_bytes = settings.chunk_buffers_per_disk * chunk_buffer_bytes;
  const std::size_t exchange_bytes =
      disks.count * chunk_pool_bytes + (settings.send_page_count + settings.receive_page_count) * settings.page_bytes;
  const std::size_t replica_bytes = (shape.output_replica_count - 1) * disks.count * settings.request_bytes;
  const std::size_t output_bytes =
      shape.kind == pb::distribution_round
          ? 0
          : settings.stripe_buffer_count * settings.stripe_buffer_bytes + std::min(replica_bytes, arena_bytes / 8);
  const std::size_t merge_bytes = output_bytes + (shape.may_reread ? exchange_bytes : 0);
  const std::size_t stage_bytes = std::max(exchange_bytes, merge_bytes);
  const record::SortKeyFormat format(shape.record_size, {{.offset = 0, .length = 1}});
  const std::size_t fetch_bytes = choose_fetch_buffers(shape, arena_bytes, settings);
  settings.early_chunk_buffers_per_disk =
      count_early_buffers(disks.count, stage_bytes - exchange_bytes, shape, settings);
  // A sort runs in the reserve only if its records fit there uncompressed. So do the runs of a merge round's steps.
  if (!shape.may_compress_runs || shape.reserve_bytes > 0 || shape.kind == pb::merge_round)
    settings.run_compression = sort::CompressionMode::kOff;
  choose_heap_bytes(format, disks, shape, arena_bytes, settings);
  const std::size_t rebuild_bytes =
      choose_rebuild_settings(disks, shape, arena_bytes, stage_bytes - exchange_bytes, fetch_bytes, settings.rebuild);
  std::size_t reserved_bytes = stage_bytes + rebuild_bytes + settings.peer_heap_bytes + settings.sort_heap_bytes +
                               shape.bucket_store_bytes + kServiceReserveBytes;
  const std::size_t min_run_memory_bytes = sort::get_min_run_store_bytes(format);
  reserved_bytes += choose_parity_rows(
      shape, arena_bytes, arena_bytes - std::min(arena_bytes, reserved_bytes + min_run_memory_bytes), settings);
  if (reserved_bytes + min_run_memory_bytes > arena_bytes) {
    if (RoundShape uncompressed_shape = shape; std::exchange(uncompressed_shape.may_compress_runs, false)) {
      return choose_pipeline_settings(hardware, uncompressed_shape);
    }
    if (RoundShape smaller_shape = shape; std::exchange(smaller_shape.has_rebuilt_input, false)) {
      return choose_pipeline_settings(hardware, smaller_shape);
    }
    if (RoundShape plain_shape = shape; std::exchange(plain_shape.parity_unit_bytes, 0) > 0) {
      return choose_pipeline_settings(hardware, plain_shape);
    }
    throw InsufficientMemoryError(
        "memory={} bytes is too small for record_size={} on {} nodes; at least {} bytes are needed",
        hardware.memory_bytes(), shape.record_size, shape.member_count,
        hardware.memory_bytes() + 2 * (reserved_bytes + min_run_memory_bytes - arena_bytes));
  }
  settings.run_memory_bytes = arena_bytes - reserved_bytes;
  settings.merge_extra_bytes = stage_bytes - merge_bytes;
  // The early buffers are freed only after the sample, which therefore must not wait for their memory.
  const std::size_t max_early_bytes =
      stage_bytes - exchange_bytes + settings.run_memory_bytes - 2 * settings.get_sample_memory_bytes();
  settings.early_chunk_buffers_per_disk =
      std::min(settings.early_chunk_buffers_per_disk, max_early_bytes / disks.count / chunk_buffer_bytes);
  return settings;
}

storage::StripeLayout choose_stripe_layout(const PipelineSettings& settings, const RoundShape& shape,
                                           std::uint64_t inherited_record_count) {
  return storage::choose_stripe_layout(shape.record_size, {settings.stripe_buffer_bytes, settings.stripe_buffer_count},
                                       settings.parity_row_count > 0 ? shape.parity_unit_bytes / shape.record_size : 0,
                                       inherited_record_count);
}

sort::RunStoreSettings make_run_store_settings(const PipelineSettings& settings, const RoundShape& shape) {
  return {.memory_bytes = settings.run_memory_bytes,
          .batch_bytes = settings.batch_page_count * settings.page_bytes,
          .thread_count = settings.sort_thread_count,
          .merge_thread_count = settings.merge_thread_count,
          .spill_request_bytes = settings.request_bytes,
          .spill_queue_bytes = settings.queued_write_count * settings.request_bytes,
          .read_request_bytes = 2 * settings.request_bytes,
          .seek_bytes = settings.seek_bytes,
          .compression = settings.run_compression,
          .expected_bytes = shape.get_range_bytes() / shape.record_size * (shape.record_size + record::kOrdinalSize),
          .input_record_count = shape.bytes_per_member / shape.get_input_record_size() * shape.member_count};
}

std::uint64_t estimate_retained_bytes(const record::SortKeyFormat& format, const PipelineSettings& settings,
                                      const RoundShape& shape) {
  return sort::estimate_record_capacity(format, make_run_store_settings(settings, shape)) * shape.record_size;
}

}  // namespace pipesort::plan
