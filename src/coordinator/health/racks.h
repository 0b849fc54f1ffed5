#pragma once

#include <span>

#include "coordinator/health/cluster_view.h"
#include "plan/rack_layout.h"

namespace pipesort::coordinator {

// The result refers to the strings of `workers`.
std::vector<plan::NodeLocation> list_locations(std::span<const WorkerInfo* const> workers);

// Returns whether every worker has a rack, and not all have the same.
bool has_racks(const WorkerMap& workers);

// Returns whether most workers have a rack, and no rack has over 60% of those. Workers that are down or draining count.
bool has_balanced_racks(const WorkerMap& workers);

// Sets had_balanced_racks if that holds for all workers, or for those that are not draining. Balance among those that
// accept data suffices if a replacement can keep the protection after the return of those that are down. Never clears
// the field.
void record_rack_balance(const WorkerMap& workers, pb::DatasetHeader& header);

// Returns whether parity on the workers that accept data can survive the loss of any rack.
bool can_parity_survive_rack_loss(const WorkerMap& workers, plan::RackPolicy policy = plan::RackPolicy::kSpread);

// Returns the policy for encoding the stored files of a dataset.
plan::RackPolicy get_rack_policy(const pb::DatasetHeader& header);

// Returns whether further replicas can all go to other racks. `node_racks` has the rack of each node that accepts data.
bool can_replicas_cross_racks(std::span<const std::string_view> node_racks,
                              double max_rack_fraction = plan::kMaxReplicatedRackFraction);

// Returns the measured rate of the uplink of each rack of `workers`, or zero if none of its workers knows it.
std::map<std::string, double> find_uplink_rates(std::span<const WorkerInfo* const> workers);

}  // namespace pipesort::coordinator
