#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "coordinator/health/cluster_view.h"
#include "proto/breakdown.pb.h"

namespace pipesort::coordinator {

// What a worker waits for while its busiest resource is idle.
enum WaitCause : std::uint8_t {
  kWaitForGrants,
  kWaitForDisks,
  kWaitForMemory,
  kWaitForInput,
  kWaitForOutput,
  kWaitForOthers,
  kWaitForUnknown,
  kWaitCauseCount
};

// The keys of pb::TimeShares.waiting_for, by WaitCause.
inline constexpr std::array<std::string_view, kWaitCauseCount> kWaitCauseNames = {"grants", "disks",  "memory", "input",
                                                                                  "output", "others", "unknown"};

// What a worker is doing. It selects the blocked threads that can explain idle resources.
enum class WorkerRole : std::uint8_t { kSampling, kSending, kReceiving, kMerging, kSyncing, kIdle };

struct DiskActivity {
  double busy_seconds = 0;
  double bytes = 0;
};

// What one or more workers have done in some time. Sums of such values are meaningful.
struct Activity {
  double seconds = 0;
  // CPU time divided by the worker's threads.
  double cpu_seconds = 0;
  // See pb::NodeLoad.cpu. Unlike cpu_seconds, it includes the time in which threads lack a core.
  double runnable_seconds = 0;
  // Of the mean usable disk.
  double disk_seconds = 0;
  // The time that the bytes need at the calibrated rate, and the part of `seconds` in which that rate was known.
  double link_seconds = 0;
  double calibrated_link_seconds = 0;
  // The same for the worker's equal share of its rack's uplink.
  double uplink_seconds = 0;
  double calibrated_uplink_seconds = 0;
  // Of both directions.
  double link_bytes = 0;
  double uplink_sent_bytes = 0;
  std::array<double, kWaitCauseCount> wait_seconds{};
  // By disk index.
  std::vector<DiskActivity> disks;

  Activity& operator+=(const Activity& other);
  // Returns `part_seconds` as a fraction of `seconds`, in [0, 1].
  double get_share(double part_seconds) const;
  double get_wait_seconds() const;
  double get_disk_bytes() const;
};

pb::TimeShares make_time_shares(const Activity& activity);

// Turns the cumulative counters in one worker's heartbeats into intervals. Not thread-safe.
class ActivityMeter {
 public:
  // Measures from `start_seconds` on the job clock. `uplink_share` is in bytes per second, or zero if unknown.
  ActivityMeter(const WorkerInfo& worker, double start_seconds, double uplink_share);

  // Returns the activity up to the worker's latest heartbeat, and starts the next interval there. Returns nothing if
  // the interval would have at most `min_seconds`, or spans a restart of the worker.
  std::optional<Activity> take_interval(const WorkerInfo& worker, WorkerRole role, double min_seconds);

 private:
  std::uint64_t incarnation_;
  pb::NodeUsage usage_;
  double start_seconds_;
  double uplink_share_;
};

}  // namespace pipesort::coordinator
