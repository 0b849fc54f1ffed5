#pragma once

#include <optional>
#include <span>

#include "coordinator/sort/forecast/remaining_work.h"
#include "util/slowness.h"

namespace pipesort::coordinator {

// The cumulative counters of one member in one pass.
struct PassCounters {
  // Of the member's latest heartbeat.
  double seconds = 0;
  double finished_bytes = 0;
  // The time in which the pass has waited for other members.
  double blocked_seconds = 0;
};

// The rate at which one member gets through a pass while it does not wait for others. Unlike the model, it covers every
// cause of slowness. Not thread-safe.
class MemberPace {
 public:
  // The rate is a mean over about `window_seconds` of the member's working time.
  explicit MemberPace(double window_seconds) : meter_(window_seconds) {}

  void add_counters(const PassCounters& counters);
  // Returns zero until the member has worked for long enough.
  double estimate_seconds(double remaining_bytes) const;

 private:
  RateMeter meter_;
  std::optional<PassCounters> previous_;
  double working_seconds_ = 0;
  double finished_bytes_ = 0;
};

// Clears the measured_seconds that say little about the future. While most members share the links and each other's
// disks, one that has fallen behind can catch up, unless its own CPU is the limit.
void keep_measured_times_of_stragglers(std::span<MemberWork> members);

}  // namespace pipesort::coordinator
