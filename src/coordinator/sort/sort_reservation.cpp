#include "coordinator/sort/sort_reservation.h"

#include <algorithm>
#include <map>
#include <set>

#include "coordinator/health/racks.h"
#include "coordinator/tasks/placement.h"
#include "storage/parity/ring_assignment.h"
#include "util/numeric.h"

namespace pipesort::coordinator {
namespace {

using WorkerBytes = std::map<const WorkerInfo*, std::uint64_t>;

// Returns the output replicas that each receiver stores, relative to the mean. A small failure domain or rack gets
// those of a large one.
std::vector<double> list_replica_loads(WorkerList receivers, std::uint32_t replica_count) {
  if (replica_count <= 1) return std::vector(receivers.size(), 1.0);
  std::vector<PlacementNode> nodes;
  for (const WorkerInfo* worker : receivers) nodes.push_back({worker->name, worker->failure_domain, {0}, worker->rack});
  const ReplicaPlacement placement(std::move(nodes));
  std::vector<double> loads(receivers.size());
  for (std::uint32_t index = 0; index < receivers.size(); ++index) {
    std::set<std::vector<DiskLocation>> choices;
    for (std::size_t file_index = 0; file_index < plan::kMaxReplicaPeerCount; ++file_index)
      choices.insert(placement.place_file(index, file_index, replica_count));
    for (const std::vector<DiskLocation>& locations : choices) {
      for (const DiskLocation& location : locations)
        loads[location.node_index] += 1 / static_cast<double>(choices.size() * locations.size());
    }
  }
  return loads;
}

// Raises the entry of each receiver to `mean_bytes`, or more if it stores more replicas than the mean.
void raise_reservations(WorkerList receivers, std::uint64_t mean_bytes, std::uint32_t replica_count,
                        WorkerBytes& reservations) {
  const std::vector<double> loads = list_replica_loads(receivers, replica_count);
  for (auto load = loads.begin(); const WorkerInfo* worker : receivers) {
    const auto extra_bytes = static_cast<std::uint64_t>(std::max(0.0, *load++ - 1) * static_cast<double>(mean_bytes));
    reservations[worker] = std::max(reservations[worker], mean_bytes + extra_bytes);
  }
}

// Returns the two largest failure domains. For each worker, one of them is the largest other than its own.
std::vector<std::string_view> list_largest_domains(WorkerList workers) {
  std::map<std::string_view, std::size_t> sizes;
  std::vector<std::string_view> domains;
  for (const WorkerInfo* worker : workers) {
    if (sizes[worker->failure_domain]++ == 0) domains.push_back(worker->failure_domain);
  }
  std::ranges::stable_sort(domains, std::greater(), [&](std::string_view domain) { return sizes.at(domain); });
  domains.resize(2);
  return domains;
}

// Raises `reservations` to what the survivors need after up to `loss_count` failure domains of `workers` are lost. The
// sort has started on `node_count` receivers.
void cover_lost_domains(const plan::SortShape& shape, std::uint32_t node_count, WorkerList workers,
                        std::uint32_t loss_count, WorkerBytes& reservations) {
  const auto domain_count = static_cast<std::uint32_t>(count_failure_domains(workers));
  if (loss_count == 0 || domain_count < 2) return;
  // The groups that have lost a column stay until the commit, beside those that replace them.
  const auto lost_count = plan::count_survivable_domain_losses(shape) - loss_count + 1.0;
  const double earlier_parity_bytes = std::min(1.0, lost_count * storage::kMaxRingDomainCount / domain_count) *
                                      fit_protection(shape, workers).output_parity_fraction * shape.get_bytes() /
                                      static_cast<double>(workers.size());
  for (const std::string_view domain : list_largest_domains(workers)) {
    std::vector<const WorkerInfo*> survivors(workers.begin(), workers.end());
    std::erase_if(survivors, [&](const WorkerInfo* worker) { return worker->failure_domain == domain; });
    plan::SortShape remaining = fit_protection(shape, survivors);
    remaining.output_replica_count = std::min(remaining.output_replica_count, domain_count - 1);
    raise_reservations(survivors,
                       plan::compute_survivor_bytes(remaining, node_count, survivors.size(), earlier_parity_bytes),
                       remaining.output_replica_count, reservations);
    cover_lost_domains(shape, node_count, survivors, loss_count - 1, reservations);
  }
}

}  // namespace

std::size_t count_failure_domains(WorkerList workers) {
  std::set<std::string_view> domains;
  for (const WorkerInfo* worker : workers) domains.insert(worker->failure_domain);
  return domains.size();
}

plan::SortShape fit_protection(plan::SortShape shape, WorkerList receivers) {
  const auto node_count = static_cast<std::uint32_t>(receivers.size());
  shape.input_replica_count = std::min(shape.input_replica_count, node_count);
  shape.output_replica_count = std::min(shape.output_replica_count, node_count);
  if (!shape.has_output_parity) return shape;
  shape.output_parity_fraction = plan::estimate_parity_fraction(
      list_locations(receivers), plan::get_rack_policy(shape.is_protection_inside_racks, shape.keeps_rack_protection));
  return shape;
}

plan::SpaceReservation compute_reservation(const plan::SortShape& shape, WorkerList receivers) {
  const auto node_count = static_cast<std::uint32_t>(receivers.size());
  return plan::compute_space_reservation(fit_protection(shape, receivers), node_count, 1.0 / node_count);
}

std::vector<std::uint64_t> list_reserved_bytes(const plan::SortShape& shape, WorkerList receivers) {
  WorkerBytes reservations;
  raise_reservations(receivers, compute_reservation(shape, receivers).bytes, shape.output_replica_count, reservations);
  // compute_reservation() covers domains of one worker.
  if (shape.covered_loss_count > 0 && count_failure_domains(receivers) < receivers.size()) {
    cover_lost_domains(shape, receivers.size(), receivers, plan::count_survivable_domain_losses(shape), reservations);
  }
  std::vector<std::uint64_t> byte_counts;
  for (const WorkerInfo* worker : receivers) byte_counts.push_back(reservations.at(worker));
  return byte_counts;
}

SpaceRequirement spread_reservation(const plan::SortShape& shape, WorkerList receivers, const DiskIdSet& full_disks) {
  const std::vector<std::uint64_t> byte_counts = list_reserved_bytes(shape, receivers);
  SpaceRequirement requirement;
  for (auto byte_count = byte_counts.begin(); const WorkerInfo* worker : receivers) {
    const std::uint64_t bytes = *byte_count++;
    const std::vector<std::uint32_t> disk_indexes = worker->list_writable_disks(full_disks);
    std::vector<std::uint64_t>& disk_bytes = requirement[worker->name];
    disk_bytes.resize(worker->disks.size());
    for (const std::uint32_t index : disk_indexes) {
      disk_bytes[index] = divide_rounding_up(bytes, disk_indexes.size());
    }
  }
  return requirement;
}

}  // namespace pipesort::coordinator
