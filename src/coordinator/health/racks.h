#pragma once

#include <span>

#include "coordinator/health/cluster_view.h"
#include "plan/rack_layout.h"

namespace pipesort::coordinator {

// The result refers to the strings of `workers`.
std::vector<plan::NodeLocation> list_locations(std::span<const WorkerInfo* const> workers);

// Returns whether every worker has a rack, and not all have the same.
bool has_racks(const WorkerMap& workers);

// Returns whether the dataset survives the loss of a rack once its workers are up, or has keeps_rack_protection.
// Survival does not count if half of the workers have no rack, and had none when the dataset was written.
bool has_rack_protection(const ManifestPointer& manifest, const WorkerMap& workers);

// For a publication or a repair. Sets had_balanced_racks if the workers have racks, and keeps_rack_protection for
// parity that survives a rack although a repair would not otherwise make it. Never clears either field.
void record_rack_protection(const WorkerMap& workers, pb::Manifest& manifest);

// Returns whether parity on the workers that accept data can survive the loss of any rack.
bool can_parity_survive_rack_loss(const WorkerMap& workers, plan::RackPolicy policy = plan::RackPolicy::kSpread);

// Returns the policy for encoding the stored files of a dataset.
plan::RackPolicy get_rack_policy(const pb::DatasetHeader& header);

// Returns whether further replicas can all go to other racks. `node_racks` has the rack of each node that accepts data.
// Unless that `is_required`, one rack must not have most of them.
bool can_replicas_cross_racks(std::span<const std::string_view> node_racks, bool is_required = false);

// Returns the measured rate of the uplink of each rack of `workers`, or zero if none of its workers knows it.
std::map<std::string, double> find_uplink_rates(std::span<const WorkerInfo* const> workers);

}  // namespace pipesort::coordinator
