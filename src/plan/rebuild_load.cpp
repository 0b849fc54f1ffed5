#include "plan/rebuild_load.h"

#include <algorithm>
#include <cmath>

#include "plan/parity_settings.h"
#include "storage/parity/codec.h"

namespace pipesort::plan {
namespace {

// Returns the expected maximum of `variable_count` independent binomial variables.
double compute_expected_maximum(double variable_count, int trial_count, double probability) {
  if (probability >= 1) return trial_count;
  double log_mass = trial_count * std::log1p(-probability);
  double cumulative_mass = 0;
  double maximum = 0;
  for (int value = 0; value < trial_count; ++value) {
    cumulative_mass = std::min(1.0, cumulative_mass + std::exp(log_mass));
    maximum += 1 - std::pow(cumulative_mass, variable_count);
    log_mass += std::log(probability / (1 - probability) * (trial_count - value) / (value + 1));
  }
  return maximum;
}

}  // namespace

RebuildLoad estimate_rebuild_load(const SortShape& shape, double rebuilt_fraction, std::size_t node_count) {
  if (shape.input_column_count == 0 || rebuilt_fraction <= 0) return {};
  const auto remaining_count = static_cast<double>(node_count);
  const double column_count = shape.input_column_count;
  const double lost_count = remaining_count * rebuilt_fraction / std::max(1 - rebuilt_fraction, 1 / column_count / 2);
  const std::size_t ring_size = shape.input_column_count + storage::kMaxParityCount;
  const double layout_count =
      count_parity_layouts(static_cast<std::size_t>(std::lround(remaining_count + lost_count)), ring_size,
                           static_cast<std::uint64_t>(shape.get_bytes()) / shape.input_unit_bytes);

  // A remaining node is in each ring of the lost ones with the same probability.
  const double ring_count = std::max(1.0, std::round(layout_count * lost_count));
  const double probability = std::min(1.0, (column_count + 1) / remaining_count);
  const double mean_count = ring_count * probability;
  const double max_count = compute_expected_maximum(remaining_count, static_cast<int>(ring_count), probability);
  const double mean_reads = lost_count * column_count / remaining_count;
  return {.max_reads = mean_reads * std::max(1.0, max_count / mean_count),
          .mean_reads = mean_reads,
          .shared_fraction = probability < 1 ? 0 : std::min(1.0, lost_count) * (column_count - 1) / (column_count + 1)};
}

}  // namespace pipesort::plan
