#include "plan/rebuild_load.h"

#include <algorithm>
#include <cmath>

#include "plan/parity_settings.h"
#include "storage/parity/codec.h"
#include "storage/parity/ring_assignment.h"

namespace pipesort::plan {
namespace {

// The busiest source of a rebuild reads the mean, and this much of one layout's data.
constexpr double kExcessLayoutCount = 0.8;

}  // namespace

RebuildLoad estimate_rebuild_load(const SortShape& shape, double rebuilt_fraction, std::size_t node_count) {
  if (shape.input_column_count == 0 || rebuilt_fraction <= 0) return {};
  const auto remaining_count = static_cast<double>(node_count);
  const double column_count = shape.input_column_count;
  const double lost_count = remaining_count * rebuilt_fraction / std::max(1 - rebuilt_fraction, 1 / column_count / 2);
  const std::size_t ring_size = shape.input_column_count + storage::kMaxParityCount;
  const double layout_count =
      count_parity_layouts(static_cast<std::size_t>(std::lround(remaining_count + lost_count)), ring_size,
                           static_cast<std::uint64_t>(shape.get_input_bytes()), shape.input_unit_bytes);

  // For one lost node. The busiest source is in at least one of its rings, and at most in all.
  const double mean_reads = column_count / remaining_count;
  // The lost node is a column in column_count groups, and so is its mutual partner. A small ring has no such pairs:
  // there a neighbor holds P or Q of one of these groups, which serve half of the rows.
  const double neighbor_reads = ring_size > storage::kMinRingDomainCount ? 1 : (column_count - 0.5) / column_count;
  const double max_reads =
      std::min(std::max(mean_reads + kExcessLayoutCount / layout_count, 1 / layout_count), neighbor_reads);
  const bool is_one_ring = remaining_count <= column_count + 1;
  const double shared_fraction = is_one_ring ? std::max(0.0, 1 - 2 / column_count) : 0;
  return {.max_reads = lost_count * std::max(mean_reads, max_reads),
          .mean_reads = lost_count * mean_reads,
          .shared_fraction = std::min(1.0, lost_count) * shared_fraction};
}

}  // namespace pipesort::plan
