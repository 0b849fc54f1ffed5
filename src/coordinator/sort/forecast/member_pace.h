#pragma once

#include <optional>
#include <span>

#include "util/slowness.h"

namespace pipesort::coordinator {

// The finished work at one time, in any unit.
struct PassCounters {
  double seconds = 0;
  double finished_bytes = 0;
};

// The rate at which a member gets through a pass, or the cluster through a stage. Unlike the model, it covers every
// cause of slowness. Not thread-safe.
class MemberPace {
 public:
  // The rate is a mean over about `window_seconds`.
  explicit MemberPace(double window_seconds) : meter_(window_seconds) {}

  void add_counters(const PassCounters& counters);
  // Returns zero until the work has been measured for long enough.
  double estimate_seconds(double remaining_bytes) const;

 private:
  RateMeter meter_;
  std::optional<PassCounters> previous_;
  double measured_seconds_ = 0;
  double finished_bytes_ = 0;
};

// One member in one pass.
struct MemberTime {
  // From MemberPace.
  double seconds = 0;
  bool has_finished = false;
  bool is_cpu_saturated = false;
};

// Returns the longest time that is likely to hold. While most members share the links and each other's disks, one that
// has fallen behind can catch up, unless its own CPU is the limit.
double find_straggler_seconds(std::span<const MemberTime> times);

}  // namespace pipesort::coordinator
