#pragma once

#include <string>

#include "coordinator/core/job.h"
#include "coordinator/tasks/placement.h"

// Output that replaces a dataset which survives the loss of a rack must survive one too.
namespace pipesort::coordinator {

// Counts the usable replicas. The workers without a rack count as one rack.
bool survives_rack_loss(const ManifestPointer& manifest, const WorkerMap& workers);

// Sets keeps_rack_protection from the protection that `header` asks for, and from `replaced`, which may be null. The
// field outlasts any state of the workers, so that repairs restore the protection as soon as that is possible again.
void inherit_rack_protection(const ManifestPointer& replaced, const WorkerMap& workers, pb::DatasetHeader& header);

// Returns why a dataset with `header` cannot survive the loss of a rack on the workers that accept data outside of
// `full_disks`, or an empty string.
std::string describe_rack_obstacle(const pb::DatasetHeader& header, const WorkerMap& workers,
                                   const DiskIdSet& full_disks = {});

// Returns whether `replaced`, which may be null, has to survive a rack by its replicas, because parity cannot. Workers
// that are down or draining count, since no repair turns parity back into replicas.
bool needs_replicas_for_racks(const ManifestPointer& replaced, const WorkerMap& workers);

// For the admission of a job. Throws RefusedError if `header` has keeps_rack_protection and such an obstacle, and
// `replaced` survives the loss of a rack now. If only `full_disks` are the obstacle, removes those that the job needs,
// so that its reservation waits for their space, or names the short ones.
void check_rack_protection(const pb::DatasetHeader& header, const ManifestPointer& replaced, const WorkerMap& workers,
                           DiskIdSet& full_disks);

// `space` holds the data files of a load on `placement`. Adds their parity, if `header` has any.
SpaceRequirement add_rack_parity_space(const pb::DatasetHeader& header, const ReplicaPlacement& placement,
                                       const WorkerMap& workers, SpaceRequirement space);

}  // namespace pipesort::coordinator
