#include "coordinator/health/replica_spread.h"

#include <algorithm>
#include <set>
#include <utility>

#include "coordinator/health/racks.h"

namespace pipesort::coordinator {
namespace {

// Returns whether all replicas are imported, and agree in what is known of their identity.
bool may_be_shared_file(const pb::DataFile& file) {
  return std::ranges::all_of(file.replicas(), [&](const pb::Replica& replica) {
    const pb::ImportedFile& first = file.replicas(0).imported();
    return replica.has_imported() && replica.imported().inode() == first.inode() &&
           replica.imported().ctime_ns() == first.ctime_ns();
  });
}

}  // namespace

bool is_shared_file(const pb::DataFile& file) {
  return !file.replicas().empty() && file.replicas(0).imported().has_ctime_ns() && may_be_shared_file(file);
}

bool is_disk_reachable(const WorkerMap& workers, const pb::Replica& replica) {
  const auto holder = workers.find(replica.worker());
  return holder != workers.end() && holder->second.is_live && holder->second.is_disk_usable(replica.disk_index());
}

bool can_scrub_replica(const WorkerMap& workers, std::uint64_t file_id, const pb::Replica& replica) {
  return is_disk_reachable(workers, replica) &&
         (!replica.has_imported() || find_replica_damage(workers, file_id, replica) != nullptr);
}

bool is_holder_draining(const WorkerMap& workers, const pb::Replica& replica) {
  const auto holder = workers.find(replica.worker());
  return holder != workers.end() && holder->second.is_draining;
}

void ReplicaSpread::add_replica(const WorkerInfo& holder, const pb::Replica& replica) {
  if (std::ranges::count(domains, holder.failure_domain) == 0) domains.push_back(holder.failure_domain);
  if (std::ranges::count(racks, holder.rack) == 0) racks.push_back(holder.rack);
  has_managed_replica |= !replica.has_imported();
}

ReplicaSpread get_replica_spread(const pb::DataFile& file, const WorkerMap& workers, DrainPolicy policy) {
  ReplicaSpread spread;
  for (const pb::Replica& replica : file.replicas()) {
    if (!is_replica_usable(workers, file.id(), replica)) continue;
    const WorkerInfo& holder = workers.at(replica.worker());
    if (policy == DrainPolicy::kKeep || !holder.is_draining) spread.add_replica(holder, replica);
  }
  return spread;
}

ReplicationTarget get_replication_target(const pb::DatasetHeader& header, const WorkerMap& workers) {
  std::vector<std::string_view> racks;
  for (const WorkerInfo* worker : list_writable_workers(workers)) racks.push_back(worker->rack);
  return {std::max(1U, header.replica_count()),
          header.replica_count() > 1 && can_replicas_cross_racks(racks, header.keeps_rack_protection())};
}

bool improves_spread(const ReplicaSpread& spread, const WorkerInfo& holder, std::uint32_t replica_count) {
  if (spread.domains.size() < replica_count && std::ranges::count(spread.domains, holder.failure_domain) == 0) {
    return true;
  }
  return replica_count > 1 && !holder.is_draining && spread.racks.size() == 1 && holder.rack != spread.racks.front();
}

std::optional<int> find_redundant_replica(const pb::DataFile& file, const WorkerMap& workers,
                                          std::uint32_t replica_count) {
  if (std::cmp_less_equal(file.replicas_size(), replica_count)) return std::nullopt;
  for (int index = file.replicas_size() - 1; index >= 0; --index) {
    const pb::Replica& replica = file.replicas(index);
    if (replica.has_imported() || !is_replica_usable(workers, file.id(), replica)) continue;
    pb::DataFile others = file;
    others.mutable_replicas()->DeleteSubrange(index, 1);
    const ReplicaSpread spread = get_replica_spread(others, workers, DrainPolicy::kVacate);
    // Users remove imported files without notice.
    if (spread.has_managed_replica && spread.domains.size() >= replica_count &&
        !improves_spread(spread, workers.at(replica.worker()), replica_count)) {
      return index;
    }
  }
  return std::nullopt;
}

bool lacks_shared_reader(const pb::DataFile& file, const WorkerMap& workers) {
  const auto staying_count = std::ranges::count_if(file.replicas(), [&](const pb::Replica& replica) {
    return workers.contains(replica.worker()) && !workers.at(replica.worker()).is_draining;
  });
  return file.replicas_size() > 1 && staying_count < file.replicas_size() &&
         std::cmp_less(staying_count, kSharedReaderCount) && may_be_shared_file(file);
}

bool has_draining_mirror(const pb::Manifest& manifest, const WorkerMap& workers) {
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      ReplicaSpread spread;
      bool has_draining_holder = false;
      for (const pb::Replica& replica : file.replicas()) {
        if (!replica.has_imported() || !workers.contains(replica.worker())) continue;
        spread.add_replica(workers.at(replica.worker()), replica);
        has_draining_holder |= is_holder_draining(workers, replica);
      }
      if (!has_draining_holder || spread.domains.size() < kMirrorCount) continue;
      if (manifest.has_mirrors() || !is_shared_file(file)) return true;
    }
  }
  return false;
}

}  // namespace pipesort::coordinator
