#pragma once

#include <optional>
#include <span>
#include <string>

#include "coordinator/sort/breakdown/activity.h"

namespace pipesort::coordinator {

// The time for which find_slow_parts() has reported a worker, weighted by the evidence.
struct SlowPartEvidence {
  double seconds = 0;
  // The latest finding.
  pb::Slowness slowness;
  bool is_uplink = false;
};

// One worker in one phase. Times are seconds since the job's submission.
struct WorkerPhase {
  // Absent until it has happened, and kUnknownSeconds if that was under an earlier leader.
  std::optional<double> start_seconds;
  std::optional<double> end_seconds;
  // From its own start to its own end, and the part of that after half of the workers had ended the phase.
  Activity activity;
  Activity late_activity;
  // In the interval of pb::PhaseBreakdown.shares, whatever its own phase was.
  Activity window_activity;
  SlowPartEvidence slow_part;
  SlowPartEvidence window_slow_part;
  // At its end, or up to now.
  double scanned_bytes = 0;
  double received_bytes = 0;
  bool has_rebuilt_input = false;
  // The longest interval between two heartbeats, if some were missing.
  double silent_seconds = 0;
  std::optional<std::size_t> hung_disk_index;
  // Present if it has left the round, or abandoned its ranges, in this phase.
  std::optional<pb::TailWorker> departure;
};

inline constexpr double kUnknownSeconds = -1;
inline constexpr int kMaxTailWorkerCount = 5;

// Sets `tail_workers` and `late_worker_count` of `phase`, which has its name, times and shares. `workers` and `records`
// are parallel, and so is `round_activities`, from which the typical rates follow. A worker that has not ended the
// phase is late by the time up to `now_seconds`. Takes about linear time.
void find_tail_workers(std::span<const std::string> workers, std::span<const WorkerPhase> records,
                       std::span<const Activity> round_activities, double now_seconds, pb::PhaseBreakdown& phase);

// Sets the cause and the evidence of `tail_worker`.
void attribute_to_slow_part(const SlowPartEvidence& evidence, pb::TailWorker& tail_worker);

}  // namespace pipesort::coordinator
