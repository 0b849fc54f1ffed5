#pragma once

#include <span>
#include <string>
#include <vector>

#include "coordinator/tasks/task_group.h"
#include "plan/rack_layout.h"

// Plans the computation of parity, for a round as for stored files, and interprets its results.
namespace pipesort::coordinator {

// A worker that takes part in an encoding.
struct ParityNode {
  const WorkerInfo* worker = nullptr;
  // The disks that may receive parity files.
  std::vector<std::uint32_t> disk_indexes;
  // The bytes that it will send.
  double data_bytes = 0;
};

// Returns a plan of one layout that has only its members, in the order of `nodes`.
pb::ParityPlan make_parity_plan(std::span<const ParityNode> nodes, plan::RackPolicy policy);

// Returns the parity bytes that each of `nodes` will store.
std::vector<double> estimate_parity_bytes(std::span<const ParityNode> nodes, plan::RackPolicy policy);

// Returns a task for each of `accumulators` that is live, which makes it sync its parity files.
TaskSpecs plan_parity_finish(std::uint64_t encoding_id, const std::vector<std::string>& accumulators,
                             const WorkerMap& workers);

// Appends the groups that those tasks have reported.
void add_parity_groups(const TaskOutcomes& outcomes, google::protobuf::RepeatedPtrField<pb::ParityGroup>& groups);

// Throws InvalidInputError if a request for parity also asks for replicas, or the cluster has too few failure domains.
void validate_parity_request(std::uint32_t requested_replica_count, const WorkerMap& workers);

// Sets replica_count and parity_count for a put or generate request. Throws InvalidInputError, and RefusedError if no
// worker accepts data.
void resolve_protection(std::uint32_t requested_replica_count, bool has_parity, const WorkerMap& workers,
                        pb::DatasetHeader& header);

}  // namespace pipesort::coordinator
