#pragma once

#include <set>
#include <string>
#include <vector>

#include "coordinator/core/cluster_view.h"
#include "coordinator/jobs/placement.h"

// Chooses the workers and disks that a job uses.
namespace pipesort::coordinator {

// Returns a placement over the workers that accept data and are not in `excluded_workers`, in natural name order.
ReplicaPlacement make_placement(const WorkerMap& workers, const std::set<std::string>& excluded_workers = {});

// Like make_placement(), but throws RefusedError if no worker accepts data.
ReplicaPlacement make_nonempty_placement(const WorkerMap& workers);

// Returns the names of the live workers in natural order. Throws RefusedError if there is none.
std::vector<std::string> list_live_workers(const WorkerMap& workers);

pb::Replica make_replica(const ReplicaPlacement& placement, DiskLocation location);
std::vector<pb::Replica> make_replicas(const ReplicaPlacement& placement, const std::vector<DiskLocation>& locations);

void add_required_space(SpaceRequirement& requirement, const pb::Replica& replica, std::uint64_t byte_count);

}  // namespace pipesort::coordinator
