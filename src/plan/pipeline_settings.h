#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "proto/common.pb.h"
#include "proto/sort_round.pb.h"
#include "sort/runs/run_settings.h"
#include "storage/partition/stripe_layout.h"
#include "util/numeric.h"

namespace pipesort::plan {

inline constexpr std::size_t kMinWorkerMemoryBytes = 48 * kMiB;
// Below this limit, get_arena_bytes() returns its minimum, which does not shrink by what the heap withholds.
inline constexpr std::size_t kMinUnclampedMemoryBytes = 53 * kMiB;
// A frame of this size amortizes its announcement and grant. A sender holds back half of it for each next hop.
inline constexpr std::size_t kExchangeBatchBytes = 256 * kKiB;
// The smallest frame of a round that rereads. A frame costs about 0.25 ms of CPU time on a virtual machine, or 3% of a
// core for each 10 MB/s at this size.
inline constexpr std::size_t kMinRereadBatchBytes = 96 * kKiB;

// Returns the part of a process's `memory_bytes` that may hold the records of one job. The rest is for code, stacks,
// the heap and get_reserve_bytes(). Throws InvalidInputError below kMinWorkerMemoryBytes.
std::size_t get_arena_bytes(std::size_t memory_bytes);

// Returns the limit on the pages that a sender holds back for batches.
inline std::size_t get_max_held_bytes(std::size_t arena_bytes) { return arena_bytes / 8; }

struct RoundShape {
  // The first three are as in SortShape.
  std::size_t record_size = 0;
  std::size_t input_record_size = 0;
  std::size_t filter_bytes = 0;
  std::size_t member_count = 0;
  // Input bytes divided by member_count.
  std::uint64_t bytes_per_member = 0;
  // The size of a range, relative to bytes_per_member.
  double range_fraction = 1;
  std::size_t output_replica_count = 1;
  // Zero if the output has no parity.
  std::size_t parity_unit_bytes = 0;
  // Zero if the input has no parity.
  std::size_t input_unit_bytes = 0;
  // The round starts with input that has to be rebuilt.
  bool has_rebuilt_input = false;
  bool has_input_replicas = false;
  // Of the stored input. The disks deliver that many times more records, which need more threads.
  double compression_ratio = 1;
  // From choose_page_bytes().
  std::size_t page_bytes = 0;
  // The exchange may continue during the merge.
  bool may_reread = false;
  // Unless zero, the round has this much of the memory reserve instead of the arena.
  std::size_t reserve_bytes = 0;

  // The rounds of merge groups use memory like one that may reread.
  pb::RoundKind kind = pb::direct_round;
  // In those, the groups or members among which a sender divides its records, and the memory of the bucket store.
  std::size_t target_count = 0;
  std::size_t bucket_store_bytes = 0;
  // As in SortShape. It affects only the bucket store.
  double largest_range_factor = 0;
  bool may_compress_runs = true;

  std::size_t get_input_record_size() const { return input_record_size > 0 ? input_record_size : record_size; }
  std::size_t get_target_count() const { return kind == pb::direct_round ? member_count : target_count; }
  std::uint64_t get_range_bytes() const {
    return static_cast<std::uint64_t>(range_fraction * static_cast<double>(bytes_per_member));
  }
};

// Returns the size of the exchange's pages, which all members of a round must share. `min_memory_bytes` is the memory
// of the member with the least, and does not matter for a round in the reserve.
std::size_t choose_page_bytes(const RoundShape& shape, std::size_t min_memory_bytes);

// The memory for rebuilding input from parity. All zero if the input has none.
struct RebuildSettings {
  // The most bytes of a unit that one request reads.
  std::size_t piece_bytes = 0;
  // The pieces that are rebuilt at a time, and their requests in flight.
  std::size_t output_buffer_count = 0;
  std::size_t column_buffer_count = 0;
};

// How one member divides its memory and threads among the stages of a round.
struct PipelineSettings {
  // Bytes per seek of run writes and output: the balance between seeks and memory that could retain runs.
  std::size_t request_bytes = 0;
  // Input is read in extents of consecutive chunks, so that its buffers are smaller than what a disk reads per seek.
  std::size_t chunk_bytes = 0;
  std::size_t chunks_per_extent = 0;
  std::size_t readers_per_disk = 0;
  std::size_t chunk_buffers_per_disk = 0;
  // Further buffers for reading ahead during the sample, in memory that is needed only later.
  std::size_t early_chunk_buffers_per_disk = 0;
  // For chunks that come from other replicas or from parity. Their memory is left free in the arena.
  std::size_t fetch_buffer_count = 0;

  // As in RoundShape.
  std::size_t page_bytes = 0;
  std::size_t partition_thread_count = 0;
  // Includes the partitioners' open pages, and the pages that wait to be sent in batches.
  std::size_t send_page_count = 0;
  std::size_t held_page_count = 0;
  std::size_t receive_page_count = 0;

  std::size_t sort_thread_count = 0;
  std::size_t batch_page_count = 0;
  // Memory for sorted batches. What it holds at the barrier is never written to a run.
  std::size_t run_memory_bytes = 0;
  sort::CompressionMode run_compression = sort::CompressionMode::kAuto;

  // Heap and kernel memory for sorting and for the peers, by which the arena has to shrink.
  std::size_t sort_heap_bytes = 0;
  std::size_t peer_heap_bytes = 0;

  // Bytes that a disk transfers in the time of one seek.
  std::size_t seek_bytes = 0;
  // Writes that keep all disks busy.
  std::size_t queued_write_count = 0;
  std::size_t stripe_buffer_count = 0;
  // At most request_bytes.
  std::size_t stripe_buffer_bytes = 0;
  // Of the parity accumulator. Zero also if it does not fit: the member's output is then encoded from its files.
  std::size_t parity_row_count = 0;
  RebuildSettings rebuild;
  std::size_t merge_thread_count = 0;
  // Memory of the exchange stages that the merge may add to run_memory_bytes.
  std::size_t merge_extra_bytes = 0;

  // The keys of a sample and its read buffers each take this much of the memory that will later hold runs.
  std::size_t get_sample_memory_bytes() const { return run_memory_bytes / 3; }
};

// If memory is short, it omits the heap for compressing runs, then the additional buffers for rebuilt input, and then
// the parity accumulator. Throws RefusedError, with the memory needed, if the other stages do not fit in
// hardware.memory_bytes().
PipelineSettings choose_pipeline_settings(const pb::NodeHardware& hardware, const RoundShape& shape);

// `inherited_record_count` is RoundSpec.stripe_record_count.
storage::StripeLayout choose_stripe_layout(const PipelineSettings& settings, const RoundShape& shape,
                                           std::uint64_t inherited_record_count);

sort::RunStoreSettings make_run_store_settings(const PipelineSettings& settings, const RoundShape& shape);

// Returns the bytes of incompressible records that a member holds in memory when its merge starts.
std::uint64_t estimate_retained_bytes(const record::SortKeyFormat& format, const PipelineSettings& settings,
                                      const RoundShape& shape);

}  // namespace pipesort::plan
