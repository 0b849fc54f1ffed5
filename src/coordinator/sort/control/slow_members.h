#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>

#include "coordinator/core/resumable_job_context.h"
#include "coordinator/sort/control/link_probe.h"
#include "coordinator/sort/round_members.h"

namespace pipesort::coordinator {

// Finds the members of a round whose link or processor is slow, and decides whether the job ends sooner without them.
class SlowMemberDetector {
 public:
  // The arguments must outlive the object.
  SlowMemberDetector(ResumableJobContext& context, const SortParameters& parameters, pb::SortProgress& progress,
                     const RoundMembers& members)
      : context_(context), parameters_(parameters), progress_(progress), members_(members) {}

  // Call it on each tick. Marks the workers that have been slow for long enough. Returns, by member index, those that
  // should leave the round, and records that in `progress`.
  std::map<std::uint32_t, pb::Slowness> choose_members_to_remove();

  // Records in `progress` that later rounds avoid the member, and returns true, if they can do without it.
  bool try_avoid_member(std::uint32_t index);

  // Returns whether the member is marked as slow, or it or its rack has recently been slow.
  bool is_suspect(std::uint32_t index) const { return find_slowness(index) != nullptr; }
  // Returns whether it is a suspect that still moves data, so that a silent connection is no sign of a partition.
  bool is_congested(std::uint32_t index) const;

 private:
  struct Suspect {
    pb::Slowness slowness;
    // Whether the latest load report shows the part as slow.
    bool is_blamed = false;
    // Whether the latest check has found enough evidence.
    bool is_proven = false;
    // Whether a load report that has arrived since the previous check shows the part as slow.
    bool is_slow_now = false;
    // WorkerLoad::get_report_seconds() at the previous check.
    double report_seconds = 0;
    // Grows with the time in which the part is slow, and shrinks with the time in which it is not.
    double slow_seconds = 0;
    // Its processor has been blamed. That also delays its transfers, so later blame on the link has the same cause.
    bool is_starved = false;
    // The time that the members which depend on a starved member have spent idle while it was blamed.
    double delay_seconds = 0;
    std::unique_ptr<LinkProbe> probe;
  };

  // Returns null unless the member is a suspect.
  const pb::Slowness* find_slowness(std::uint32_t index) const;
  // Returns whether an uplink cannot be the cause of the suspect's slowness. It clears a suspect whose link is healthy.
  bool check_uplink_excluded(const WorkerInfo& worker, Suspect& suspect);
  void update_suspects(double elapsed_seconds);
  // Returns the part of their time that the members which wait for member `index` are idle. `indexes` and `workers` are
  // those of the active members.
  double measure_delay_fraction(std::uint32_t index, std::span<const std::uint32_t> indexes,
                                std::span<const WorkerInfo* const> workers) const;
  // Returns the Suspect::delay_seconds from which on a starved member counts as proven.
  double get_min_delay_seconds() const;
  // Returns the part of the input that this round has scanned.
  double get_round_scanned_fraction() const;
  double get_scanned_fraction() const;
  // Returns zero if no uplink is measured.
  double find_min_uplink_rate() const;
  // Returns the factor by which the rate of the slowest uplink has been raised since the round was planned.
  double get_uplink_rate_factor() const;
  // Returns the round's predicted_scan_seconds, corrected for get_uplink_rate_factor().
  double predict_scan_seconds() const;
  bool is_removal_faster(std::uint32_t index, const pb::Slowness& slowness) const;

  ResumableJobContext& context_;
  const SortParameters& parameters_;
  pb::SortProgress& progress_;
  const RoundMembers& members_;
  // By member index.
  std::map<std::uint32_t, Suspect> suspects_;
  double check_seconds_ = context_.get_seconds();
  // Present while the job's last removal waits for further suspects.
  std::optional<double> delay_start_seconds_;
  const double planned_uplink_rate_ = find_min_uplink_rate();
};

}  // namespace pipesort::coordinator
