#include "coordinator/tasks/worker_selection.h"

#include <algorithm>

#include "util/error.h"
#include "util/natural_order.h"
#include "util/slowness.h"

namespace pipesort::coordinator {

ReplicaPlacement make_placement(const WorkerMap& workers, const std::set<std::string>& excluded_workers,
                                const DiskIdSet& full_disks) {
  std::vector<PlacementNode> nodes;
  for (const auto& [name, worker] : workers) {
    if (!worker.accepts_data() || excluded_workers.contains(name)) continue;
    PlacementNode node{name, worker.failure_domain, worker.list_writable_disks(full_disks), worker.rack};
    if (!node.disk_indexes.empty()) nodes.push_back(std::move(node));
  }
  std::ranges::sort(nodes, NaturalLess(), &PlacementNode::name);
  return ReplicaPlacement(std::move(nodes));
}

ReplicaPlacement make_nonempty_placement(const WorkerMap& workers, const std::set<std::string>& avoided_workers,
                                         const DiskIdSet& full_disks) {
  ReplicaPlacement placement = make_placement(workers, avoided_workers, full_disks);
  if (placement.get_nodes().empty()) placement = make_placement(workers);
  if (placement.get_nodes().empty()) {
    throw RefusedError("none of worker_count={} workers accepts data: each is down, draining or without a usable disk",
                       workers.size());
  }
  return placement;
}

DiskIdSet find_full_disks(const JobContext& context, std::uint32_t replica_count,
                          const std::function<SpaceRequirement(const ReplicaPlacement&)>& plan_space,
                          const std::set<std::string>& avoided_workers) {
  const WorkerMap& workers = context.get_workers();
  const std::uint32_t min_domain_count =
      std::max(1U, std::min(replica_count, make_placement(workers, avoided_workers).get_domain_count()));
  const auto plan_without = [&](const DiskIdSet& full_disks) -> std::optional<SpaceRequirement> {
    const ReplicaPlacement placement = make_placement(workers, avoided_workers, full_disks);
    if (placement.get_domain_count() < min_domain_count) return std::nullopt;
    return plan_space(placement);
  };
  return context.get_space_ledger().find_full_disks(context.get_job_id(), plan_without);
}

std::set<std::string> add_slow_workers(const WorkerMap& workers, std::set<std::string> names) {
  for (const auto& [name, worker] : workers) {
    if (worker.slowness) names.insert(name);
  }
  return names;
}

DiskIdSet select_slow_disks(const WorkerMap& workers) {
  std::vector<DiskId> disks;
  std::vector<double> rates;
  for (const auto& [name, worker] : workers) {
    for (std::uint32_t index = 0; worker.is_live && index < worker.disks.size(); ++index) {
      disks.emplace_back(name, index);
      rates.push_back(worker.disks[index].current_bytes_per_second());
    }
  }
  const double typical_rate = find_typical_rate(rates);
  DiskIdSet slow_disks;
  for (std::size_t index = 0; index < disks.size(); ++index) {
    if (rates[index] > 0 && is_slow(rates[index], typical_rate)) slow_disks.insert(disks[index]);
  }
  return slow_disks;
}

std::size_t count_known_failure_domains(const WorkerMap& workers) {
  std::set<std::string_view> domains;
  for (const auto& [name, worker] : workers) domains.insert(worker.failure_domain);
  return domains.size();
}

std::uint32_t resolve_replica_count(std::uint32_t requested_count, const WorkerMap& workers) {
  constexpr std::uint32_t kDefaultReplicaCount = 2;
  const std::uint32_t usable_count = make_nonempty_placement(workers).get_domain_count();
  if (requested_count == 0) {
    // A worker that is down or draining gets its replicas from a repair when it returns.
    return std::min<std::uint32_t>(count_known_failure_domains(workers), kDefaultReplicaCount);
  }
  if (const std::size_t known_count = count_known_failure_domains(workers); requested_count > known_count) {
    throw InvalidInputError("replica_count={} exceeds failure_domain_count={}", requested_count, known_count);
  }
  if (requested_count > usable_count) {
    throw RefusedError("replica_count={}, but only failure_domain_count={} accept data now", requested_count,
                       usable_count);
  }
  return requested_count;
}

std::vector<std::string> list_live_workers(const WorkerMap& workers) {
  std::vector<std::string> names;
  for (const auto& [name, worker] : workers) {
    if (worker.is_live) names.push_back(name);
  }
  if (names.empty()) throw RefusedError("none of worker_count={} workers is up", workers.size());
  std::ranges::sort(names, NaturalLess());
  return names;
}

pb::Replica make_replica(const ReplicaPlacement& placement, DiskLocation location) {
  pb::Replica replica;
  replica.set_worker(placement.get_nodes()[location.node_index].name);
  replica.set_disk_index(location.disk_index);
  return replica;
}

std::vector<pb::Replica> make_replicas(const ReplicaPlacement& placement, const std::vector<DiskLocation>& locations) {
  std::vector<pb::Replica> replicas;
  replicas.reserve(locations.size());
  for (const DiskLocation location : locations) replicas.push_back(make_replica(placement, location));
  return replicas;
}

void add_required_space(SpaceRequirement& requirement, const pb::Replica& replica, std::uint64_t byte_count) {
  std::vector<std::uint64_t>& disks = requirement[replica.worker()];
  if (disks.size() <= replica.disk_index()) disks.resize(replica.disk_index() + 1);
  disks[replica.disk_index()] += byte_count;
}

}  // namespace pipesort::coordinator
