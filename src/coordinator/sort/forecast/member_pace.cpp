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
  const double seconds =
      std::max(0.0, counters.seconds - previous->seconds - (counters.blocked_seconds - previous->blocked_seconds));
  meter_.add_sample(bytes, seconds);
  working_seconds_ += seconds;
  finished_bytes_ += bytes;
}

double MemberPace::estimate_seconds(double remaining_bytes) const {
  if (working_seconds_ < kRateWindowSeconds || finished_bytes_ == 0) return 0;
  return remaining_bytes / std::max(meter_.get_rate(), kMinRateFraction * finished_bytes_ / working_seconds_);
}

void keep_measured_times_of_stragglers(std::span<MemberWork> members) {
  for (const auto pass : {&PassSeconds::scan, &PassSeconds::merge}) {
    const auto finished_count = std::ranges::count_if(members, [&](const MemberWork& member) {
      return (pass == &PassSeconds::scan ? member.get_scan_bytes() : member.output_bytes) == 0;
    });
    if (2 * finished_count >= std::ssize(members)) continue;
    std::vector<double> times;
    for (const MemberWork& member : members) times.push_back(member.measured_seconds.*pass);
    const double typical_seconds = find_median(std::move(times));
    for (MemberWork& member : members) {
      const bool is_behind = typical_seconds > 0 && member.measured_seconds.*pass > kSlowFactor * typical_seconds;
      if (!is_behind || !member.is_cpu_saturated) member.measured_seconds.*pass = 0;
    }
  }
}

}  // namespace pipesort::coordinator
