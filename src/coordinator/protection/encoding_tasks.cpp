#include "coordinator/protection/encoding_tasks.h"

#include <algorithm>

#include "coordinator/health/racks.h"
#include "coordinator/tasks/worker_selection.h"
#include "plan/parity_settings.h"
#include "storage/parity/codec.h"
#include "storage/parity/topology.h"

namespace pipesort::coordinator {

pb::ParityPlan make_parity_plan(std::span<const ParityNode> nodes, plan::RackPolicy policy) {
  std::vector<const WorkerInfo*> workers(nodes.size());
  std::ranges::transform(nodes, workers.begin(), &ParityNode::worker);
  pb::ParityPlan plan = plan::locate_parity_members(list_locations(workers), policy);
  for (int index = 0; index < plan.members_size(); ++index) {
    const std::vector<std::uint32_t>& disk_indexes = nodes[index].disk_indexes;
    plan.mutable_members(index)->mutable_disk_indexes()->Add(disk_indexes.begin(), disk_indexes.end());
  }
  storage::assign_rings(/*layout_count=*/1, plan);
  return plan;
}

std::vector<double> estimate_parity_bytes(std::span<const ParityNode> nodes, plan::RackPolicy policy) {
  std::vector<double> data_bytes(nodes.size());
  std::ranges::transform(nodes, data_bytes.begin(), &ParityNode::data_bytes);
  return storage::ParityTopology(make_parity_plan(nodes, policy), 0).estimate_parity_bytes(data_bytes);
}

TaskSpecs plan_parity_finish(std::uint64_t encoding_id, const std::vector<std::string>& accumulators,
                             const WorkerMap& workers) {
  pb::DatasetTaskSpec spec;
  spec.mutable_finish_parity()->set_encoding_id(encoding_id);
  for (const auto& [name, worker] : workers) {
    if (!worker.is_live) spec.mutable_finish_parity()->add_lost_workers(name);
  }
  TaskSpecs specs;
  for (const std::string& name : accumulators) {
    if (workers.contains(name) && workers.at(name).is_live) specs[name] = spec;
  }
  return specs;
}

void add_parity_groups(const TaskOutcomes& outcomes, google::protobuf::RepeatedPtrField<pb::ParityGroup>& groups) {
  for (const auto& [worker, outcome] : outcomes) groups.MergeFrom(outcome.report.dataset_result().parity_groups());
}

void validate_parity_request(std::uint32_t requested_replica_count, const WorkerMap& workers) {
  if (requested_replica_count != 0) {
    throw InvalidInputError("parity cannot be combined with replica_count={}", requested_replica_count);
  }
  plan::validate_parity_domain_count(count_known_failure_domains(workers));
}

void resolve_protection(std::uint32_t requested_replica_count, bool has_parity, const WorkerMap& workers,
                        pb::DatasetHeader& header) {
  if (has_parity) validate_parity_request(requested_replica_count, workers);
  header.set_parity_count(has_parity ? storage::kMaxParityCount : 0);
  header.set_replica_count(resolve_replica_count(has_parity ? 1 : requested_replica_count, workers));
}

}  // namespace pipesort::coordinator
