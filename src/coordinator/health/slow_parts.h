#pragma once

#include <map>
#include <span>
#include <string>

#include "coordinator/health/cluster_view.h"

namespace pipesort::coordinator {

// Only a part that has work for this fraction of the time can delay a job.
inline constexpr double kBusyFraction = 0.7;

struct SlowParts {
  // By name.
  std::map<std::string, pb::Slowness> workers;
  // By rack. The rates are those of its typical worker.
  std::map<std::string, pb::Slowness> uplinks;
};

// Returns the links, processors and uplinks that delay the common work of `workers` now. Takes linear time.
//
// Transfers to and from a congested worker are late at both ends, so rates alone cannot say which end is at fault. But
// that worker waits for all of its peers, and they only for it. A part is therefore blamed if it is busy, has a much
// longer queue than the same part of the typical worker, and is_slow() against the rate that it needs to keep up.
// `crossing_fraction` of the traffic goes to all racks alike, and the rest stays inside each.
SlowParts find_slow_parts(std::span<const WorkerInfo* const> workers, double crossing_fraction = 1);

// Returns the rate at which the slowest measured uplink lets each worker send, if `crossing_fraction` of that goes to
// all racks alike. Infinite without racks.
double find_uplink_limit(std::span<const WorkerInfo* const> workers, double crossing_fraction = 1);

// Returns the load of the typical worker's busiest part or uplink, in [0, 1]. The uplinks are full when each of
// `workers` sends `uplink_limit` bytes per second.
double find_typical_utilization(std::span<const WorkerInfo* const> workers, double uplink_limit);

// Returns the part's rate as a fraction of the needed one.
inline double get_pace(const pb::Slowness& slowness) {
  return slowness.bytes_per_second() / slowness.needed_bytes_per_second();
}

// Returns how much one second of `slowness` counts as evidence, in [0, 1]. Healthy machines under load cross the margin
// for several seconds now and then, so a part counts in full only if it is twice as far behind.
double get_evidence_weight(const pb::Slowness& slowness);

// Such as "3.1 MB/s, needs 14.0 MB/s".
std::string describe_pace(const pb::Slowness& slowness);

// Such as "link: 3.1 MB/s, needs 14.0 MB/s".
inline std::string describe_slowness(const pb::Slowness& slowness) {
  return pb::Slowness::Part_Name(slowness.part()) + ": " + describe_pace(slowness);
}

}  // namespace pipesort::coordinator
