#pragma once

#include <optional>
#include <vector>

#include "coordinator/sort/remaining_work.h"
#include "coordinator/sort/round_members.h"

namespace pipesort::coordinator {

// Measures how many seconds one second of the estimated work takes. Recent measurements have more weight.
class PaceEstimator {
 public:
  // `decay_seconds` is positive. The initial factor has the weight of half as much.
  void add_interval(double elapsed_seconds, double work_seconds, double decay_seconds);
  double get_time_factor() const;
  // For later passes, to which only some causes of the current pace apply.
  double get_later_time_factor() const;
  // Forgets the measurements, and starts from get_later_time_factor().
  void start_pass();

 private:
  double initial_factor_ = 1;
  double elapsed_seconds_ = 0;
  double work_seconds_ = 0;
};

// Follows the members of `progress.round` once it has ranges, and estimates the time for the rest of it.
class RoundForecast {
 public:
  // The arguments must outlive the object.
  RoundForecast(const JobContext& context, const SortParameters& parameters, const pb::SortProgress& progress,
                const RoundMembers& members)
      : context_(context), parameters_(parameters), progress_(progress), members_(members) {}

  // Returns the remaining seconds. `prediction` is for the whole round. `adoption_seconds` is the model's time for
  // reading the input of the members that have left last. Takes time proportional to the number of disks.
  double update_estimate(const pb::Prediction& prediction, double adoption_seconds);
  // Returns the model's share of that, at the calibrated rates and without the measured pace.
  double predict_remaining_seconds(const pb::Prediction& prediction);
  double get_later_time_factor() const { return pace_.get_later_time_factor(); }

 private:
  struct DiskHistory {
    // Of the worker's running estimate.
    double mean_rate = 0;
    // DiskUsage.bytes_written at the first update, and the growth until the member's merge began.
    std::optional<double> initial_written_bytes;
    double spilled_bytes = 0;
  };

  // The bytes that a mean member had to scan before the latest loss, and the most since.
  struct Backlog {
    double initial_bytes = 0;
    double peak_bytes = 0;
  };

  const WorkerInfo& get_worker(std::uint32_t index) const;
  double get_bytes(std::uint64_t record_count) const;
  double get_sorted_bytes() const;
  RoundRates update_disks(double elapsed_seconds);
  RoundWork describe_work(const pb::Prediction& prediction) const;
  // The member's range has `range_bytes`, of which it is expected to spill `spill_bytes`.
  MemberWork describe_member(std::uint32_t index, double range_bytes, double spill_bytes) const;
  void apply_prediction(const pb::Prediction& prediction, RoundWork& work);
  void apply_adoption(double adoption_seconds, RoundWork& work);

  const JobContext& context_;
  const SortParameters& parameters_;
  const pb::SortProgress& progress_;
  const RoundMembers& members_;
  // By member index and disk index.
  std::vector<std::vector<DiskHistory>> disks_;
  PaceEstimator pace_;
  bool is_merging_ = false;
  // Without adoption.
  std::optional<PassSeconds> seconds_per_byte_;
  std::optional<Backlog> adoption_backlog_;
  // As of the last update.
  std::optional<RoundWork> work_;
  double update_seconds_ = 0;
  double predicted_seconds_ = 0;
  // Progress before this time does not enter the pace.
  double measurement_start_seconds_ = 0;
};

}  // namespace pipesort::coordinator
