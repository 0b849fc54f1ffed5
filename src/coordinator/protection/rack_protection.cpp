#include "coordinator/protection/rack_protection.h"

#include <algorithm>
#include <numeric>

#include "coordinator/health/protection.h"
#include "coordinator/health/racks.h"
#include "coordinator/protection/encoding_tasks.h"
#include "coordinator/tasks/worker_selection.h"
#include "storage/parity/codec.h"

namespace pipesort::coordinator {
namespace {

bool must_keep_rack_protection(const ManifestPointer& replaced, const WorkerMap& workers) {
  return replaced && has_rack_protection(replaced, workers);
}

std::string describe_receiver_obstacle(const pb::DatasetHeader& header, std::span<const WorkerInfo* const> receivers) {
  std::map<std::string_view, std::set<std::string_view>> domains_by_rack;
  int max_domain_count = 0;
  for (const WorkerInfo* worker : receivers) {
    domains_by_rack[worker->rack].insert(worker->failure_domain);
    max_domain_count = std::max(max_domain_count, static_cast<int>(domains_by_rack[worker->rack].size()));
  }
  // Any placement in distinct failure domains survives such racks.
  if (domains_by_rack.size() > 1 && max_domain_count <= get_requested_tolerance(header)) return {};
  for (const WorkerInfo* worker : receivers) {
    if (worker->rack.empty()) return fmt::format("worker {} has no rack; set it, or drain the worker", worker->name);
  }
  if (domains_by_rack.size() < 2) {
    return fmt::format("all worker_count={} that accept data are in one rack; bring back or add workers of another",
                       receivers.size());
  }
  if (header.parity_count() > 0 &&
      !plan::can_spread_over_racks(list_locations(receivers), plan::RackPolicy::kRequiredSpread)) {
    return "parity needs each failure_domain to lie in one rack; ask for replicas";
  }
  return {};
}

}  // namespace

bool survives_rack_loss(const ManifestPointer& manifest, const WorkerMap& workers) {
  const storage::ParityIndex index(manifest);
  return Protection(index, workers, std::bind_front(is_replica_usable, std::cref(workers)), &WorkerInfo::rack)
             .get_dataset_tolerance() > 0;
}

void inherit_rack_protection(const ManifestPointer& replaced, const WorkerMap& workers, pb::DatasetHeader& header) {
  header.set_keeps_rack_protection(get_requested_tolerance(header) > 0 && must_keep_rack_protection(replaced, workers));
}

std::string describe_rack_obstacle(const pb::DatasetHeader& header, const WorkerMap& workers,
                                   const DiskIdSet& full_disks) {
  std::vector<const WorkerInfo*> receivers = list_writable_workers(workers);
  std::erase_if(receivers, [&](const WorkerInfo* worker) { return worker->list_writable_disks(full_disks).empty(); });
  return describe_receiver_obstacle(header, receivers);
}

bool needs_replicas_for_racks(const ManifestPointer& replaced, const WorkerMap& workers) {
  if (!replaced || replaced->header().parity_count() > 0) return false;
  std::vector<const WorkerInfo*> receivers;
  for (const auto& [name, worker] : workers) {
    if (!worker.rack.empty()) receivers.push_back(&worker);
  }
  pb::DatasetHeader encoded;
  encoded.set_parity_count(storage::kMaxParityCount);
  return !describe_receiver_obstacle(encoded, receivers).empty() &&
         describe_receiver_obstacle(replaced->header(), receivers).empty() &&
         get_requested_tolerance(replaced->header()) > 0 && must_keep_rack_protection(replaced, workers);
}

void check_rack_protection(const pb::DatasetHeader& header, const ManifestPointer& replaced, const WorkerMap& workers,
                           DiskIdSet& full_disks) {
  if (!header.keeps_rack_protection() || !replaced || replaced->header().tally().record_count() == 0) return;
  if (describe_rack_obstacle(header, workers, full_disks).empty() || !survives_rack_loss(replaced, workers)) return;
  if (const std::string cause = describe_rack_obstacle(header, workers); !cause.empty()) {
    throw RefusedError("the output cannot survive the loss of a rack, and would replace dataset {}, which does: {}",
                       replaced->header().name(), cause);
  }
  std::set<std::string_view> racks_with_space;
  for (const WorkerInfo* worker : list_writable_workers(workers)) {
    if (!worker->list_writable_disks(full_disks).empty()) racks_with_space.insert(worker->rack);
  }
  std::erase_if(full_disks,
                [&](const DiskId& disk) { return !racks_with_space.contains(workers.at(disk.first).rack); });
  if (!describe_rack_obstacle(header, workers, full_disks).empty()) full_disks.clear();
}

SpaceRequirement add_rack_parity_space(const pb::DatasetHeader& header, const ReplicaPlacement& placement,
                                       const WorkerMap& workers, SpaceRequirement space) {
  if (header.parity_count() == 0 || placement.get_domain_count() < 2) return space;
  std::vector<ParityNode> nodes;
  for (const PlacementNode& node : placement.get_nodes()) {
    const auto entry = space.find(node.name);
    const std::uint64_t bytes = entry == space.end() ? 0 : std::reduce(entry->second.begin(), entry->second.end());
    nodes.push_back({&workers.at(node.name), node.disk_indexes, static_cast<double>(bytes)});
  }
  const std::vector<double> parity_bytes = estimate_parity_bytes(nodes, get_rack_policy(header));
  for (std::uint32_t node_index = 0; node_index < nodes.size(); ++node_index) {
    const std::vector<std::uint32_t>& disk_indexes = nodes[node_index].disk_indexes;
    for (const std::uint32_t disk_index : disk_indexes) {
      add_required_space(space, make_replica(placement, {node_index, disk_index}),
                         static_cast<std::uint64_t>(parity_bytes[node_index]) / disk_indexes.size());
    }
  }
  return space;
}

}  // namespace pipesort::coordinator
