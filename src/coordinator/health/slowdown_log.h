#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/health/utilization.h"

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
  std::vector<std::string> update_status(std::vector<SlowResource> resources, double elapsed_seconds,
                                         pb::JobStatus& status);

  // Makes the next update name `resource` in any case, because the job has acted on it, which may have ended its load.
  void confirm_resource(SlowResource resource) { confirmed_resources_.push_back(std::move(resource)); }

 private:
  std::vector<SlowResource> confirmed_resources_;
  // Since when each resource has been slow and busy.
  std::map<std::string, double> start_seconds_;
};

}  // namespace pipesort::coordinator
