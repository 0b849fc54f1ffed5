#pragma once

#include <optional>
#include <set>
#include <string>

#include "coordinator/health/cluster_view.h"
#include "proto/api.pb.h"
#include "storage/parity/index.h"

namespace pipesort::coordinator {

struct DatasetCondition {
  pb::DatasetStatus::Health health = pb::DatasetStatus::healthy;
  // The number of further failure domains that the dataset survives the loss of, or -1 if it is unavailable.
  int tolerance = 0;
  // Absent unless the cluster has racks.
  std::optional<bool> survives_rack_loss;
  // Some readable file has fewer replicas or less parity outside draining workers than the live workers could hold,
  // or a replica too many, or a shared file has lost a reader, or a key index is lost.
  bool is_repairable = false;
  // It is repairable although every listed replica is present, so no worker that returns would restore its parity.
  bool needs_encoding = false;
  // A replica for which can_scrub_replica() holds is marked as bad. A repair reads it again, and may find it intact.
  bool has_bad_replica = false;
  // A listed replica is on a worker that is down, or on a failed disk.
  bool has_unreachable_replica = false;
  // Draining workers with a listed file that has not been replaced yet.
  std::set<std::string> needed_draining_workers;
};

struct WorkerPresence {
  const WorkerMap& workers;
  // Those that a new leader still waits for. Their replicas count as present.
  std::set<std::string> awaited_workers;
};

// Takes time linear in the number of files. Thread-safe.
DatasetCondition compute_condition(const storage::ParityIndex& index, const WorkerPresence& presence);

}  // namespace pipesort::coordinator
