#include "plan/space.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "plan/parity_settings.h"
#include "record/sort_key.h"
#include "storage/parity/codec.h"
#include "util/error.h"

namespace pipesort::plan {
namespace {

// How much larger than planned a range may turn out because of sampling error.
constexpr double kImbalanceFactor = 1.15;
// Block headers, alignment padding, checksum files, and consumed run blocks that are not yet released.
constexpr double kFormatOverheadFactor = 1.02;
// Partly filled files and stripes.
constexpr std::uint64_t kFixedOverheadBytes = 8 * kMiB;
// Small jobs are not worth an exact split: any node may receive this much.
constexpr double kMinRangeBytes = 8 * kMiB;

// A record occupies a run or, after the merge, the local output. Peers add their replicas or parity. Buckets replace
// the runs, and stay until the commit. A holder's share is planned, and has no sampling error of its own.
double get_disk_bytes_per_record(const SortShape& shape) {
  const double bucket_bytes =
      kPlannedShareLimit * shape.bucket_fraction * static_cast<double>(shape.record_size + record::kOrdinalSize);
  return (shape.record_size * shape.get_output_disk_factor() + std::max<double>(record::kOrdinalSize, bucket_bytes)) *
         kFormatOverheadFactor;
}

// Returns the factor by which the range of a node grows if only `remaining_count` nodes are left.
double get_range_factor(const SortShape& shape, std::uint32_t node_count, std::uint32_t remaining_count) {
  const double factor = static_cast<double>(node_count) / remaining_count;
  return shape.has_prescribed_ranges ? std::ceil(factor) : factor;
}

// Returns the most bytes that a node stores during a recovery, for each record of its planned range. The parity from
// before a loss stays until the commit, beside that which is encoded again.
double get_recovery_bytes_per_record(const SortShape& shape, std::uint32_t node_count) {
  SortShape remaining = shape;
  double max_bytes = 0;
  double earlier_parity_factor = shape.output_parity_fraction;
  for (std::uint32_t loss_count = 1; loss_count <= std::min(shape.covered_loss_count, node_count - 1); ++loss_count) {
    const std::uint32_t remaining_count = node_count - loss_count;
    // After a loss of more, such as a rack, a sort that has no space for new buckets continues directly.
    if (loss_count > storage::kMaxParityCount) remaining.bucket_fraction = 0;
    const double range_factor = get_range_factor(shape, node_count, remaining_count);
    remaining.output_replica_count = std::min(shape.output_replica_count, remaining_count);
    if (shape.has_output_parity) {
      remaining.output_parity_fraction = std::min(
          remaining_count - 1.0, std::max(shape.output_parity_fraction, estimate_parity_fraction(remaining_count)));
    }
    const double affected_fraction =
        std::min(1.0, static_cast<double>(loss_count * storage::kMaxRingDomainCount) / node_count);
    max_bytes = std::max(max_bytes, range_factor * get_disk_bytes_per_record(remaining) +
                                        affected_fraction * earlier_parity_factor * shape.record_size);
    earlier_parity_factor = range_factor * remaining.output_parity_fraction;
  }
  return max_bytes;
}

}  // namespace

std::uint32_t count_survivable_domain_losses(const SortShape& shape) {
  if (!shape.has_protected_input()) return 0;
  return shape.input_column_count > 0 || shape.input_replica_count > 2 ? storage::kMaxParityCount : 1;
}

std::uint32_t count_survivable_losses(const SortShape& shape, std::span<const NodeLocation> nodes) {
  const bool has_parity = shape.input_column_count > 0;
  std::uint32_t loss_count = std::max(1U, count_survivable_domain_losses(shape));
  std::map<std::string_view, std::uint32_t> rack_sizes;
  for (const NodeLocation& node : nodes) ++rack_sizes[node.rack];
  const RackPolicy policy = get_rack_policy(/*is_rack_local=*/false, shape.input_keeps_rack_protection);
  if (rack_sizes.size() > 1 && !rack_sizes.contains("") &&
      (shape.input_replica_count > 1 || (has_parity && can_spread_over_racks(nodes, policy)))) {
    for (const auto& [rack, size] : rack_sizes) {
      if (size <= kMaxReplicatedRackFraction * static_cast<double>(nodes.size()))
        loss_count = std::max(loss_count, size);
    }
  }
  return loss_count;
}

SpaceReservation compute_space_reservation(const SortShape& shape, std::uint32_t node_count, double range_fraction) {
  shape.validate();
  if (node_count == 0 || !(range_fraction > 0 && range_fraction <= 1)) {
    throw InvalidInputError("node_count={} must be at least 1, and range_fraction={} in (0, 1]", node_count,
                            range_fraction);
  }
  // The survivors divide a lost node's range, and the replicas that it held.
  const double recovery_factor = node_count > 1 ? node_count / (node_count - 1.0) : 1;
  const auto total_count = static_cast<double>(shape.record_count);
  const double planned_count =
      total_count * range_fraction * (shape.has_buckets ? 1 : kImbalanceFactor) * recovery_factor;
  const double record_count = std::min(total_count, std::ceil(planned_count + kMinRangeBytes / shape.record_size));
  const auto record_bytes = static_cast<std::uint64_t>(std::ceil(
      std::max(record_count * get_disk_bytes_per_record(shape),
               total_count * range_fraction * kImbalanceFactor * get_recovery_bytes_per_record(shape, node_count))));
  return {.bytes = record_bytes + kFixedOverheadBytes,
          .max_output_record_count = static_cast<std::uint64_t>(record_count)};
}

std::uint64_t compute_survivor_bytes(const SortShape& shape, std::uint32_t node_count, std::uint32_t remaining_count,
                                     double earlier_parity_bytes) {
  const double record_count =
      static_cast<double>(shape.record_count) / node_count * get_range_factor(shape, node_count, remaining_count);
  return kFixedOverheadBytes +
         static_cast<std::uint64_t>(kImbalanceFactor *
                                    (record_count * get_disk_bytes_per_record(shape) + earlier_parity_bytes));
}

std::uint64_t get_max_output_record_count(const SortShape& shape, std::uint64_t available_bytes) {
  shape.validate();
  const auto record_bytes = static_cast<double>(available_bytes - std::min(available_bytes, kFixedOverheadBytes));
  return static_cast<std::uint64_t>(
      std::min<double>(record_bytes / get_disk_bytes_per_record(shape), record::kMaxRecordCount));
}

}  // namespace pipesort::plan
