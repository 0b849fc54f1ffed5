#include "plan/space.h"

#include <algorithm>
#include <cmath>

#include "record/sort_key.h"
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

// A record occupies a run or, after the merge, the local output. Peers add their replicas or parity.
double get_disk_bytes_per_record(const SortShape& shape) {
  return (shape.record_size * shape.get_output_disk_factor() + record::kOrdinalSize) * kFormatOverheadFactor;
}

}  // namespace

SpaceReservation compute_space_reservation(const SortShape& shape, std::uint32_t node_count, double range_fraction) {
  shape.validate();
  if (node_count == 0 || !(range_fraction > 0 && range_fraction <= 1)) {
    throw InvalidInputError("node_count={} must be at least 1, and range_fraction={} in (0, 1]", node_count,
                            range_fraction);
  }
  // The survivors divide a lost node's range, and the replicas that it held.
  const double recovery_factor = node_count > 1 ? node_count / (node_count - 1.0) : 1;
  const auto total_count = static_cast<double>(shape.record_count);
  const double planned_count = total_count * range_fraction * kImbalanceFactor * recovery_factor;
  const double record_count = std::min(total_count, std::ceil(planned_count + kMinRangeBytes / shape.record_size));
  const auto record_bytes = static_cast<std::uint64_t>(std::ceil(record_count * get_disk_bytes_per_record(shape)));
  return {.bytes = record_bytes + kFixedOverheadBytes,
          .max_output_record_count = static_cast<std::uint64_t>(record_count)};
}

std::uint64_t get_max_output_record_count(const SortShape& shape, std::uint64_t available_bytes) {
  shape.validate();
  const auto record_bytes = static_cast<double>(available_bytes - std::min(available_bytes, kFixedOverheadBytes));
  return static_cast<std::uint64_t>(
      std::min<double>(record_bytes / get_disk_bytes_per_record(shape), record::kMaxRecordCount));
}

}  // namespace pipesort::plan
