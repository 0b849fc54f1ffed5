#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "coordinator/core/cluster_state.h"

namespace pipesort::coordinator {

// Measures the slow part of each worker that a sort has marked, whenever the worker has no other task, and removes the
// mark once the part has the rate that it needed.
class SlowWorkerProber {
 public:
  explicit SlowWorkerProber(ClusterState& cluster) : cluster_(cluster) {}

  void handle_tick();

 private:
  struct Probe {
    double due_seconds = 0;
    // Zero unless the tasks are running.
    std::array<TaskId, 2> task_ids{};
    std::array<std::optional<pb::ProbeResult>, 2> results;
  };

  void start_probe(const WorkerInfo& worker, Probe& probe);
  void finish_probe(const std::string& name, Probe& probe);

  ClusterState& cluster_;
  std::map<std::string, Probe> probes_;
  std::size_t started_count_ = 0;
};

}  // namespace pipesort::coordinator
