#include "coordinator/sort/forecast/member_pace.h"

#include <algorithm>
#include <utility>

namespace pipesort::coordinator {
namespace {

// Keeps the estimate finite while a member stalls. Its recent rate counts as at least this part of its mean rate.
constexpr double kMinRateFraction = 0.1;

}  // namespace

void MemberPace::add_counters(const PassCounters& counters) {
  if (previous_ && counters.seconds <= previous_->seconds) return;
  const std::optional<PassCounters> previous = std::exchange(previous_, counters);
  if (!previous) return;
  const double bytes = std::max(0.0, counters.finished_bytes - previous->finished_bytes);
  const double seconds = counters.seconds - previous->seconds;
  meter_.add_sample(bytes, seconds);
  measured_seconds_ += seconds;
  finished_bytes_ += bytes;
}

double MemberPace::estimate_seconds(double remaining_bytes) const {
  if (measured_seconds_ < kRateWindowSeconds || finished_bytes_ == 0) return 0;
  return remaining_bytes / std::max(meter_.get_rate(), kMinRateFraction * finished_bytes_ / measured_seconds_);
}

double find_straggler_seconds(std::span<const MemberTime> times) {
  const bool is_tail = 2 * std::ranges::count_if(times, &MemberTime::has_finished) >= std::ssize(times);
  std::vector<double> all_seconds;
  for (const MemberTime& time : times) all_seconds.push_back(time.seconds);
  const double typical_seconds = find_median(std::move(all_seconds));
  double seconds = 0;
  for (const MemberTime& time : times) {
    const bool is_far_behind = typical_seconds > 0 && time.seconds > kSlowFactor * typical_seconds;
    if (is_tail || (is_far_behind && time.is_cpu_saturated)) seconds = std::max(seconds, time.seconds);
  }
  return seconds;
}

}  // namespace pipesort::coordinator
