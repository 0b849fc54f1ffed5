#pragma once

#include <set>
#include <string>
#include <vector>

#include "coordinator/core/job.h"
#include "coordinator/tasks/placement.h"

// Chooses the workers and disks that a job uses.
namespace pipesort::coordinator {

// Returns a placement over the workers that accept data and are not in `excluded_workers`, in natural name order.
// It leaves out `full_disks`, and the workers that have no other usable disk.
ReplicaPlacement make_placement(const WorkerMap& workers, const std::set<std::string>& excluded_workers = {},
                                const DiskIdSet& full_disks = {});

// Like make_placement(), but ignores `avoided_workers` and `full_disks` if they leave no worker. Throws RefusedError if
// no worker accepts data.
ReplicaPlacement make_nonempty_placement(const WorkerMap& workers, const std::set<std::string>& avoided_workers = {},
                                         const DiskIdSet& full_disks = {});

// Returns the disks to leave out of make_nonempty_placement() so that the result of `plan_space` fits, and
// `replica_count` failure domains remain. See SpaceLedger::find_full_disks().
DiskIdSet find_full_disks(const JobContext& context, std::uint32_t replica_count,
                          const std::function<SpaceRequirement(const ReplicaPlacement&)>& plan_space,
                          const std::set<std::string>& avoided_workers = {});

// Returns `names` together with the workers whose link or processor is slow.
std::set<std::string> add_slow_workers(const WorkerMap& workers, std::set<std::string> names);

// Returns the disks of live workers that are slow, compared with the others.
DiskIdSet select_slow_disks(const WorkerMap& workers);

// Counts those of workers that are down too.
std::size_t count_known_failure_domains(const WorkerMap& workers);

// Returns `requested_count`, or if that is zero the default: 2, or 1 if the workers that are not draining, up or down,
// have a single failure domain. Throws InvalidInputError if the cluster has too few failure domains, and RefusedError
// if too few accept data now.
std::uint32_t resolve_replica_count(std::uint32_t requested_count, const WorkerMap& workers);

// Returns the names of the live workers in natural order. Throws RefusedError if there is none.
std::vector<std::string> list_live_workers(const WorkerMap& workers);

pb::Replica make_replica(const ReplicaPlacement& placement, DiskLocation location);
std::vector<pb::Replica> make_replicas(const ReplicaPlacement& placement, const std::vector<DiskLocation>& locations);

void add_required_space(SpaceRequirement& requirement, const pb::Replica& replica, std::uint64_t byte_count);

}  // namespace pipesort::coordinator
