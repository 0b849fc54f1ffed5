#include "coordinator/sort/groups/group_forecast.h"

#include <algorithm>

namespace pipesort::coordinator {
namespace {

// The prediction counts as much as a measurement of this part of the round, and of at least this time.
constexpr double kPredictionWeight = 0.1;
constexpr double kMinPredictionWeightSeconds = 2;
constexpr double kMinGroupForecastSeconds = 0.1;

}  // namespace

double GroupForecast::get_done_fraction() const {
  const bool is_merge = plan_.kind() == pb::merge_round;
  double done_count = 0;
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    const pb::RoundProgress& progress = members_.get_progress(index);
    done_count += static_cast<double>(is_merge ? progress.output_record_count() : progress.scanned_record_count());
  }
  double record_count = plan_.scanned_fraction() * static_cast<double>(parameters_.shape.record_count);
  for (const pb::RangeCuts& cuts : plan_.reread().ranges()) record_count += static_cast<double>(cuts.record_count());
  return std::min(1.0, done_count / (record_count + 1));
}

void GroupForecast::update_estimate() {
  if (context_.get_membership().is_awaiting_workers()) return;
  const bool is_merge = plan_.kind() == pb::merge_round;
  const double round_seconds =
      is_merge ? plan_.predicted_merge_seconds() : plan_.scanned_fraction() * plan_.predicted_scan_seconds();
  const double seconds = context_.get_seconds();
  const double done_fraction = get_done_fraction();
  double time_factor = 1;
  if (!plan_.ranges().empty()) {
    const auto [start_seconds, start_fraction] = start_ ? *start_ : start_.emplace(seconds, done_fraction);
    const double weight_seconds = std::max(kMinPredictionWeightSeconds, kPredictionWeight * round_seconds);
    time_factor = (seconds - start_seconds + weight_seconds) /
                  (std::max(0.0, done_fraction - start_fraction) * round_seconds + weight_seconds);
  }
  // The pieces and the range of a lost member are done again.
  const double lost_fraction = static_cast<double>(plan_.lost_member_indexes_size()) / members_.get_count();
  remaining_seconds_ =
      std::max(kMinGroupForecastSeconds,
               time_factor * ((1 - done_fraction) * round_seconds + (is_merge ? 0 : plan_.predicted_merge_seconds()) +
                              lost_fraction * (plan_.predicted_scan_seconds() + plan_.predicted_merge_seconds())));
  context_.advance_progress(seconds - std::exchange(update_seconds_, seconds), remaining_seconds_);
}

void GroupForecast::fill_status(pb::JobStatus& status) const {
  status.set_remaining_seconds(remaining_seconds_);
  status.set_remaining_is_lower_bound(remaining_seconds_ == 0 || plan_.is_truncated());
}

}  // namespace pipesort::coordinator
