#pragma once

namespace pipesort::coordinator {

struct PaceInterval {
  double elapsed_seconds = 0;
  // The model's time for the work that was done.
  double work_seconds = 0;
  // Of a mean disk.
  double busy_seconds = 0;
  // The model's time for the bytes that the disks have transferred.
  double transfer_seconds = 0;
};

// Measures how many seconds one second of the model's work takes in a pass.
class PaceEstimator {
 public:
  // `initial_factor` applies until measurements replace it, which takes longer if the model's time for the pass
  // `is_calibrated`. Older intervals lose weight over a part of `predicted_seconds`.
  PaceEstimator(double initial_factor, bool is_calibrated, double predicted_seconds);

  void add_interval(const PaceInterval& interval);
  double get_time_factor() const;
  // Returns the factor for a later pass. One that the disks limit does not inherit the time in which they were idle.
  double get_later_time_factor(bool is_disk_bound) const;

 private:
  double estimate_factor(double measured_seconds, double model_seconds) const;

  double initial_factor_;
  // The weight of `initial_factor_`, as seconds of measurement. It shrinks to zero.
  double initial_seconds_;
  double decay_seconds_;
  PaceInterval sums_;
};

}  // namespace pipesort::coordinator
