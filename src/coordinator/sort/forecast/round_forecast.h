#pragma once

#include <optional>
#include <vector>

#include "coordinator/sort/forecast/pace_estimator.h"
#include "coordinator/sort/forecast/remaining_work.h"
#include "coordinator/sort/forecast/straggler_forecast.h"
#include "coordinator/sort/round_members.h"
#include "plan/cost_model.h"
#include "util/slowness.h"

namespace pipesort::coordinator {

// Returns the bytes that a member has written to runs.
double get_spilled_bytes(const pb::RoundProgress& progress, std::uint32_t record_size);

// Returns a lower bound for the size of the member's runs that its merge has not released.
double get_unmerged_run_bytes(const pb::RoundProgress& progress, std::uint32_t record_size);

// Follows the members of `progress.round` once it has ranges, and estimates the time for the rest of it.
class RoundForecast {
 public:
  // `time_factor` is what earlier rounds have measured. The other arguments must outlive the object.
  RoundForecast(const JobContext& context, const SortParameters& parameters, const pb::SortProgress& progress,
                const RoundMembers& members, double time_factor)
      : context_(context),
        parameters_(parameters),
        progress_(progress),
        members_(members),
        stragglers_(context.get_workers(), members, parameters.shape),
        later_time_factor_(time_factor) {}

  // Returns the remaining seconds. `model` is for the whole round. Takes time proportional to the number of disks.
  double update_estimate(const plan::SortPlan& model);
  // Returns the seconds that one second of the model should take in later passes.
  double get_later_time_factor() const { return later_time_factor_; }

 private:
  struct DiskHistory {
    // Of the worker's running estimate.
    double mean_rate = 0;
    // DiskUsage.bytes_written at the first update, and the growth until the member's merge began.
    std::optional<double> initial_written_bytes;
    double spilled_bytes = 0;
    // DiskUsage.bytes_read when the merge began, and the growth since.
    std::optional<double> initial_read_bytes;
    double merge_read_bytes = 0;
  };

  struct LinkHistory {
    // NodeUsage.link_bytes_sent at the first update, and the growth since.
    std::optional<double> initial_sent_bytes;
    double sent_bytes = 0;
    // Of both directions, since the worker was marked as slow.
    std::optional<RateMeter> slow_rate;
  };

  // The state of the active members, as they have reported it.
  struct Snapshot {
    RemainingWork work;
    double creation_seconds = 0;
    // Of the members' latest reports.
    double earliest_report_seconds = 0;
    double mean_report_seconds = 0;
    // Since the workers started: the busy time of a mean disk, and the reads and writes of a mean member.
    double busy_seconds = 0;
    double transferred_bytes = 0;
  };

  const WorkerInfo& get_worker(std::uint32_t index) const;
  double get_input_bytes(std::uint64_t record_count) const;
  double get_bytes(std::uint64_t record_count) const;
  RoundRates update_disks(double elapsed_seconds);
  void update_links(double elapsed_seconds);
  // Returns zeros unless the link of `member` is slow. Its range has `range_bytes`.
  PassSeconds estimate_link_seconds(const MemberWork& member, double range_bytes, const plan::SortPlan& model) const;
  RemainingWork describe_work(const plan::SortPlan& model) const;
  // The member's range has `range_bytes`, of which it is expected to spill `spill_bytes`.
  MemberWork describe_member(std::uint32_t index, double range_bytes, double spill_bytes, double output_factor) const;
  Snapshot create_snapshot(RemainingWork work) const;
  // `seconds` is the estimate for `work`.
  void measure_pace(const RemainingWork& work, const WorkSeconds& seconds, const pb::PlanPhase& phase);

  const JobContext& context_;
  const SortParameters& parameters_;
  const pb::SortProgress& progress_;
  const RoundMembers& members_;
  // By member index and disk index.
  std::vector<std::vector<DiskHistory>> disks_;
  // By member index.
  std::vector<LinkHistory> links_;
  StragglerForecast stragglers_;
  // Of the current pass.
  std::optional<PaceEstimator> pace_;
  bool is_merging_ = false;
  double later_time_factor_;
  // The start of the pace's next interval.
  std::optional<Snapshot> snapshot_;
  // As of the last update.
  std::optional<RemainingWork> work_;
  double update_seconds_ = 0;
};

}  // namespace pipesort::coordinator
