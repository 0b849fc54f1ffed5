#include "plan/parity_settings.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "net/rpc/rpc_client.h"
#include "plan/pipeline_settings.h"
#include "storage/files/manifest_layout.h"
#include "storage/parity/accumulator.h"
#include "storage/parity/codec.h"
#include "storage/parity/topology.h"

namespace pipesort::plan {
namespace {

// A parity write of u bytes costs a seek, and an accumulator's 19 or so units displace records that are then read
// again. The sum is near its minimum at u = sqrt(node_bytes * seek_bytes / kUnitBalanceDivisor).
constexpr double kUnitBalanceDivisor = 120;
// Smaller units cost noticeable CPU time per request.
constexpr double kMinEfficientUnitBytes = 512 * kKiB;
constexpr double kMinUnitBytes = 32 * kKiB;
constexpr double kMaxUnitBytes = 32 * kMiB;
constexpr double kMinUnitsPerArena = 128;
constexpr std::size_t kMinBytesPerPaddingByte = 64;
// The last row of each group is incomplete, which costs each node up to two units.
constexpr double kMinUnitsPerNode = 192;
// Each layout ends with incomplete rows, and each segment syncs one file per disk. A segment has kMinSegmentBytes, or
// the nearest unit count between these two.
constexpr std::uint64_t kMinSegmentBytes = 16'000'000;
constexpr std::uint64_t kMinUnitsPerSegment = 32;
constexpr std::uint64_t kSufficientUnitsPerSegment = 256;
// A unit takes about three bytes of the manifest.
constexpr double kMaxUnitsPerDataset = 2e6;
// Two members then share about six rings, and the busiest source of a rebuild reads about a tenth more than the mean.
constexpr std::uint64_t kLayoutsPerRing = 6;
// Bounds the files of a manifest: members times layouts, unless that leaves fewer than kPreferredSegmentCount layouts.
constexpr std::uint64_t kMaxSegmentsPerDataset = 6400;
// Four open rows let the merges drift apart by about 40 units without a loss of space.
constexpr std::size_t kAccumulatorRowCount = 6;
// The part of a range that an accumulator's rows span, if steps let the merges drift apart by about 3% of it.
constexpr double kRowWindowFraction = 0.04;
constexpr std::size_t kMaxAccumulatorRowCount = 256;
constexpr std::size_t kArenaBytesPerAccumulatorByte = 6;

double estimate_column_count(std::size_t node_count) {
  const double ring_size =
      static_cast<double>(node_count) / static_cast<double>(storage::count_rings(node_count, node_count));
  return std::max(1.0, ring_size - storage::kMaxParityCount);
}

std::uint64_t count_affordable_segments(std::uint64_t member_bytes, std::uint64_t unit_bytes) {
  const std::uint64_t segment_bytes =
      std::clamp(kMinSegmentBytes, kMinUnitsPerSegment * unit_bytes, kSufficientUnitsPerSegment * unit_bytes);
  return std::max<std::uint64_t>(1, member_bytes / segment_bytes);
}

}  // namespace

std::uint64_t choose_parity_unit_record_count(std::span<const pb::NodeHardware> nodes, std::uint64_t record_count,
                                              std::size_t record_size) {
  double max_bytes = kMaxUnitBytes;
  double total_seek_bytes = 0;
  double disk_count = 0;
  for (const pb::NodeHardware& node : nodes) {
    max_bytes = std::min(max_bytes, static_cast<double>(get_arena_bytes(node.memory_bytes())) / kMinUnitsPerArena);
    for (const pb::DiskRates& disk : node.disks())
      total_seek_bytes += disk.write_bytes_per_second() * disk.seek_seconds();
    disk_count += node.disks_size();
  }
  const double total_bytes = static_cast<double>(record_count) * static_cast<double>(record_size);
  const double node_bytes = total_bytes / static_cast<double>(nodes.size());
  const double balanced_bytes =
      std::sqrt(node_bytes * total_seek_bytes / std::max(1.0, disk_count) / kUnitBalanceDivisor);
  const double bytes = std::min({std::max({balanced_bytes, kMinEfficientUnitBytes, total_bytes / kMaxUnitsPerDataset}),
                                 std::max(node_bytes / kMinUnitsPerNode, kMinUnitBytes), max_bytes});
  // Parity is padded to whole cells. Aligned units save a copy, so they are worth a little more padding.
  const std::size_t cell_bytes = round_down(static_cast<std::size_t>(bytes), storage::kCellSize);
  const std::uint64_t aligned_count = storage::choose_aligned_record_count(record_size, cell_bytes);
  const std::size_t aligned_bytes = aligned_count * record_size;
  const bool is_padding_small =
      (round_up(aligned_bytes, storage::kCellSize) - aligned_bytes) * kMinBytesPerPaddingByte <= aligned_bytes;
  return is_padding_small ? aligned_count : std::max<std::uint64_t>(1, cell_bytes / record_size);
}

std::uint32_t count_useful_layouts(std::size_t member_count, std::size_t domain_count) {
  const std::uint64_t ring_count = storage::count_rings(member_count, domain_count);
  // A single ring is the same in all layouts.
  if (ring_count <= 1) return 1;
  return std::clamp<std::uint64_t>(std::min(kLayoutsPerRing * ring_count, kMaxSegmentsPerDataset / member_count),
                                   kPreferredSegmentCount, storage::kMaxLayoutCount);
}

std::uint32_t count_parity_layouts(std::size_t member_count, std::size_t domain_count, std::uint64_t byte_count,
                                   std::uint64_t unit_bytes) {
  return std::min<std::uint64_t>(count_useful_layouts(member_count, domain_count),
                                 count_affordable_segments(byte_count / member_count, unit_bytes));
}

void choose_parity_segments(std::uint64_t record_count, pb::ParityPlan& plan, std::uint32_t max_layout_count,
                            EarlierOutput earlier) {
  std::set<std::uint32_t> domain_indexes;
  for (const pb::ParityMember& member : plan.members()) domain_indexes.insert(member.domain_index());
  const std::uint64_t member_count = plan.members_size();
  const std::uint64_t byte_count = record_count * plan.record_size();
  const std::uint64_t unit_bytes = plan.unit_record_count() * plan.record_size();
  if (earlier.record_count > 0) {
    // Each layout ends with about 2.5 incomplete rows for each accumulator, however short it is.
    const double fraction =
        static_cast<double>(record_count) / static_cast<double>(record_count + earlier.record_count);
    const double part_count = std::ceil(fraction * count_useful_layouts(member_count, domain_indexes.size()));
    max_layout_count = std::clamp(static_cast<std::uint32_t>(part_count), 1U, max_layout_count);
  }
  storage::assign_rings(
      std::min(max_layout_count, count_parity_layouts(member_count, domain_indexes.size(), byte_count, unit_bytes)),
      plan, /*seed=*/earlier.record_count > 0 ? earlier.round_count : 0);
  std::uint64_t segment_count = plan.layout_count();
  if (segment_count == 1) {
    // With member_count - 1 segments, each disk of the others gets one of a lost member's files.
    segment_count = std::min<std::uint64_t>({kPreferredSegmentCount, std::max<std::uint64_t>(1, member_count - 1),
                                             count_affordable_segments(byte_count / member_count, unit_bytes)});
  }
  plan.set_segment_count(segment_count);
  plan.set_segment_record_count(record_count / member_count / segment_count);
}

std::size_t choose_accumulator_row_count(std::size_t unit_bytes, std::size_t arena_bytes, std::size_t spare_bytes,
                                         std::size_t min_row_count) {
  const std::size_t needed_bytes =
      std::min(storage::get_accumulator_memory_bytes(unit_bytes, std::max(kAccumulatorRowCount, min_row_count)),
               arena_bytes / kArenaBytesPerAccumulatorByte);
  return std::min(storage::count_accumulator_rows(unit_bytes, std::max(needed_bytes, spare_bytes)),
                  kMaxAccumulatorRowCount);
}

std::size_t count_drifting_rows(std::size_t member_count, std::uint64_t range_bytes, std::uint64_t unit_bytes) {
  // With one ring, and so one layout, a lag costs space only while it grows.
  if (member_count <= storage::kMaxRingDomainCount) return 0;
  return static_cast<std::size_t>(kRowWindowFraction * static_cast<double>(range_bytes) /
                                  static_cast<double>(unit_bytes) / estimate_column_count(member_count));
}

std::size_t count_parity_connections(std::size_t member_count, std::uint64_t member_bytes, std::uint64_t unit_bytes,
                                     double max_bytes_per_second) {
  if (unit_bytes == 0) return 0;
  std::size_t layout_count =
      count_parity_layouts(member_count, storage::kMinRingDomainCount, member_count * member_bytes, unit_bytes);
  // The connections of a layout close when it has been over for the idle timeout.
  const double recent_bytes = Seconds(net::kRpcIdleTimeout).count() * max_bytes_per_second;
  if (recent_bytes > 0) {
    layout_count =
        std::min(layout_count, 2 + static_cast<std::size_t>(recent_bytes) * layout_count / (member_bytes + 1));
  }
  return 2 * std::min<std::size_t>(member_count, layout_count * storage::kMaxRingDomainCount);
}

bool is_parity_default(std::uint32_t input_replica_count, std::size_t failure_domain_count) {
  return failure_domain_count >= storage::kMinRingDomainCount && input_replica_count <= storage::kMaxParityCount + 1;
}

void validate_parity_domain_count(std::size_t failure_domain_count) {
  if (failure_domain_count > storage::kMaxParityCount) return;
  throw InvalidInputError("parity needs at least {} failure domains, but failure_domain_count={}",
                          storage::kMaxParityCount + 1, failure_domain_count);
}

double estimate_parity_fraction(std::size_t node_count) {
  return storage::kMaxParityCount / estimate_column_count(node_count);
}

void assume_input_parity(std::span<const pb::NodeHardware> nodes, SortShape& shape) {
  const std::size_t node_count = std::max<std::size_t>(nodes.size(), storage::kMaxParityCount + 1);
  shape.input_column_count = static_cast<std::uint32_t>(std::ceil(estimate_column_count(node_count)));
  shape.input_unit_bytes =
      choose_parity_unit_record_count(nodes, shape.record_count, shape.record_size) * shape.record_size;
}

}  // namespace pipesort::plan
