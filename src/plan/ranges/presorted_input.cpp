#include "plan/ranges/presorted_input.h"

#include <algorithm>
#include <cmath>

#include "exchange/marker.h"
#include "plan/ranges/splitters.h"
#include "sort/partition/reread_schedule.h"

namespace pipesort::plan {
namespace {

// Each probe costs a seek. The records between two probes arrive early, and add to the error of a range's size.
constexpr double kProbeCount = 256;
constexpr double kMinProbeCount = 32;
constexpr double kMinPresortedStepFraction = 1.0 / (exchange::kAllSteps - 5);
constexpr double kMaxPresortedStepFraction = 1.0 / 64;
// Of the steps that memory would hold, the window takes the lead steps, two more, and the slack of the probes.
constexpr double kStepsInMemory = 10;
// The stripes of a few consecutive steps often lie on only one or two disks.
constexpr double kMaxLeadStepCount = 5;
// During the merge a receiver reads a spilled record and writes it, but only writes a presorted one.
constexpr double kMinUnsortedWeight = 2;

// With weight w, a range of presorted records has the relative size r = presorted + w * unsorted, and one of unsorted
// records r / w. No merge starts before the latter is spilled, so the time grows with both. This minimizes their sum.
double choose_unsorted_weight(double presorted_fraction, double unsorted_fraction) {
  return std::max(kMinUnsortedWeight, std::sqrt(presorted_fraction / unsorted_fraction));
}

}  // namespace

std::uint64_t choose_probe_count(double bytes, std::size_t input_count) {
  return static_cast<std::uint64_t>(
      std::min(kProbeCount / std::sqrt(input_count), std::max(kMinProbeCount, bytes / kMinStratumBytes)));
}

double MergeWindow::get_range_fraction(double presorted_fraction) const {
  // Lead steps also admit second reads early.
  return presorted_fraction * (sort::get_cut_fraction(1, step_fraction) + 2 / kProbeCount) +
         lead_step_count * step_fraction;
}

MergeWindow choose_merge_window(double presorted_fraction, double retained_fraction) {
  MergeWindow window{
      std::clamp(retained_fraction / kStepsInMemory, kMinPresortedStepFraction, kMaxPresortedStepFraction)};
  const double spare_step_count =
      (retained_fraction - window.get_range_fraction(presorted_fraction)) / window.step_fraction;
  window.lead_step_count =
      static_cast<std::uint32_t>(std::clamp(spare_step_count, 0.0, std::round(kMaxLeadStepCount * presorted_fraction)));
  return window;
}

std::vector<pb::SampleSummary> weigh_by_disk_time(std::span<const pb::SampleSummary> summaries,
                                                  double presorted_fraction, double max_size_factor) {
  const double unsorted_fraction = std::max(1 - presorted_fraction, 1e-9);
  const double best_weight = choose_unsorted_weight(presorted_fraction, unsorted_fraction);
  const double size_factor = std::clamp(max_size_factor, 1.0, 1 + (best_weight - 1) * unsorted_fraction);
  const double unsorted_weight = 1 + (size_factor - 1) / unsorted_fraction;
  std::vector<pb::SampleSummary> results(summaries.begin(), summaries.end());
  for (pb::SampleSummary& summary : results) {
    summary.set_quantile_weight(summary.quantile_weight() * unsorted_weight / size_factor);
    for (pb::SampleSummary& part : *summary.mutable_earlier_samples())
      part.set_quantile_weight(part.quantile_weight() * unsorted_weight / size_factor);
    for (pb::SampleSummary& part : *summary.mutable_presorted_inputs())
      part.set_quantile_weight(part.quantile_weight() / size_factor);
  }
  return results;
}

std::uint32_t count_merge_steps(double step_fraction) {
  return static_cast<std::uint32_t>(std::ceil(1 / step_fraction)) - sort::kLookaheadStepCount;
}

}  // namespace pipesort::plan
