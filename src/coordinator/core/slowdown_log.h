#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "coordinator/core/utilization.h"

namespace pipesort::coordinator {

// Turns momentary measurements into the stragglers and slowdowns of one job. A resource is a straggler once it has been
// slow and busy for kRateWindowSeconds without interruption. It stays one while it is slow, even if others take its
// work.
class SlowdownLog {
 public:
  static constexpr int kMaxSlowdownCount = 64;
  static constexpr int kMaxStragglerCount = 16;

  // Sets `status.stragglers`, and extends `status.slowdowns`. `resources` are those that are slow at `elapsed_seconds`,
  // slowest first. Returns the descriptions of the slowdowns that it has added.
  std::vector<std::string> update_status(std::span<const SlowResource> resources, double elapsed_seconds,
                                         pb::JobStatus& status);

 private:
  // Since when each resource has been slow and busy.
  std::map<std::string, double> start_seconds_;
};

}  // namespace pipesort::coordinator
