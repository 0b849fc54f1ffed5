#include "coordinator/sort/forecast/pace_estimator.h"

#include <algorithm>
#include <cmath>

namespace pipesort::coordinator {
namespace {

// Keeps the estimate finite without progress.
constexpr double kMaxTimeFactor = 20;
// Buffers move progress by about a second against the disks, which is a tenth of this weight.
constexpr double kCalibratedInitialSeconds = 10;
// The model's CPU costs are those of another machine.
constexpr double kUncalibratedInitialSeconds = 1;
constexpr double kDecayFraction = 0.4;

}  // namespace

PaceEstimator::PaceEstimator(double initial_factor, bool is_calibrated, double predicted_seconds)
    : initial_factor_(initial_factor),
      initial_seconds_(is_calibrated ? kCalibratedInitialSeconds : kUncalibratedInitialSeconds),
      decay_seconds_(std::max(kCalibratedInitialSeconds, kDecayFraction * predicted_seconds)) {}

void PaceEstimator::add_interval(const PaceInterval& interval) {
  const double decay = std::exp(-interval.elapsed_seconds / decay_seconds_);
  sums_ = {decay * sums_.elapsed_seconds + interval.elapsed_seconds, decay * sums_.work_seconds + interval.work_seconds,
           decay * sums_.busy_seconds + interval.busy_seconds,
           decay * sums_.transfer_seconds + interval.transfer_seconds};
  initial_seconds_ = std::max(0.0, initial_seconds_ - interval.elapsed_seconds / 2);
}

// Work runs ahead of the disks while buffers fill, so a pass is fast only as far as the disks confirm it.
double PaceEstimator::get_time_factor() const {
  return std::max(estimate_factor(sums_.elapsed_seconds, sums_.work_seconds),
                  std::min(1.0, estimate_factor(sums_.elapsed_seconds, sums_.transfer_seconds)));
}

double PaceEstimator::get_later_time_factor(bool is_disk_bound) const {
  if (!is_disk_bound) return get_time_factor();
  return std::min(get_time_factor(), std::max(1.0, estimate_factor(sums_.busy_seconds, sums_.work_seconds)));
}

double PaceEstimator::estimate_factor(double measured_seconds, double model_seconds) const {
  const double seconds = measured_seconds + initial_seconds_;
  const double work_seconds = model_seconds + initial_seconds_ / initial_factor_;
  return seconds < kMaxTimeFactor * work_seconds ? seconds / work_seconds : kMaxTimeFactor;
}

}  // namespace pipesort::coordinator
