#include "coordinator/jobs/job_support.h"

#include <algorithm>
#include <climits>
#include <filesystem>

#include "record/tally.h"
#include "util/natural_order.h"
#include "util/random_id.h"

namespace pipesort {

void RetryBudget::record_failure(const std::string& reason) {
  if (++failure_count_ >= kMaxAttemptCount) {
    throw Error(ErrorCode::kFailed, "failed after attempt_count={}: {}", failure_count_, reason);
  }
  context_.add_event("task_retried", reason);
}

void validate_worker_path(std::string_view parameter, const std::string& path) {
  if (path.empty() || path.size() >= PATH_MAX || path.find('\0') != std::string::npos) {
    throw InvalidInputError("{} must have 1 to {} bytes and no NUL byte, but has size={}", parameter, PATH_MAX - 1,
                            path.size());
  }
  for (const std::filesystem::path& component : std::filesystem::path(path)) {
    if (component == "..") throw InvalidInputError("{}={} must not have a '..' component", parameter, path);
  }
}

ReplicaPlacement make_placement(const WorkerMap& workers, const std::set<std::string>& excluded_workers) {
  std::vector<PlacementNode> nodes;
  for (const auto& [name, worker] : workers) {
    if (!worker.accepts_data() || excluded_workers.contains(name)) continue;
    PlacementNode& node = nodes.emplace_back(PlacementNode{name, worker.failure_domain, {}});
    for (std::uint32_t disk_index = 0; disk_index < worker.disks.size(); ++disk_index) {
      if (worker.is_disk_usable(disk_index)) node.disk_indexes.push_back(disk_index);
    }
  }
  std::ranges::sort(nodes, NaturalLess(), &PlacementNode::name);
  return ReplicaPlacement(std::move(nodes));
}

ReplicaPlacement make_nonempty_placement(const WorkerMap& workers) {
  ReplicaPlacement placement = make_placement(workers);
  if (placement.get_nodes().empty()) {
    throw RefusedError("none of worker_count={} workers accepts data: each is down, draining or without a usable disk",
                       workers.size());
  }
  return placement;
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

std::vector<pb::DataFile*> list_files(pb::Manifest& manifest) {
  std::vector<pb::DataFile*> files;
  for (pb::Partition& partition : *manifest.mutable_partitions()) {
    for (pb::DataFile& file : *partition.mutable_files()) files.push_back(&file);
  }
  return files;
}

std::vector<const pb::DataFile*> list_files(const pb::Manifest& manifest) {
  std::vector<const pb::DataFile*> files;
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) files.push_back(&file);
  }
  return files;
}

std::vector<pb::Replica> list_usable_replicas(const WorkerMap& workers, const pb::DataFile& file) {
  std::vector<pb::Replica> replicas;
  for (const pb::Replica& replica : file.replicas()) {
    if (is_replica_usable(workers, file.id(), replica)) replicas.push_back(replica);
  }
  return replicas;
}

std::vector<std::vector<pb::Replica>> order_read_replicas(const WorkerMap& workers,
                                                          const std::vector<const pb::DataFile*>& files) {
  std::map<std::string, std::uint32_t> node_indexes;
  std::vector<std::vector<pb::Replica>> replica_lists;
  std::vector<OwnableFile> ownable_files;
  for (const pb::DataFile* file : files) {
    // The record size is the same for all files, so record counts serve as weights.
    OwnableFile& ownable = ownable_files.emplace_back(OwnableFile{file->record_count(), {}});
    for (const pb::Replica& replica : replica_lists.emplace_back(list_usable_replicas(workers, *file))) {
      const std::uint32_t node_index = node_indexes.emplace(replica.worker(), node_indexes.size()).first->second;
      ownable.holders.push_back({node_index, replica.disk_index()});
    }
  }
  const std::vector<std::size_t> owners = assign_file_owners(ownable_files);
  for (std::size_t index = 0; index < files.size(); ++index) {
    std::swap(replica_lists[index].front(), replica_lists[index][owners[index]]);
  }
  return replica_lists;
}

std::string describe_file(const pb::DataFile& file) {
  std::vector<std::string> holders;
  for (const pb::Replica& replica : file.replicas()) {
    holders.push_back(replica.has_imported() ? fmt::format("{} ({})", replica.worker(), replica.imported().path())
                                             : replica.worker());
  }
  return fmt::format("file {} on {}", format_id(file.id()), fmt::join(holders, ", "));
}

void add_holder_addresses(pb::DatasetTaskSpec& spec, const WorkerMap& workers, const pb::DataFile& file) {
  for (const pb::Replica& replica : file.replicas()) {
    (*spec.mutable_worker_addresses())[replica.worker()] = workers.at(replica.worker()).address;
  }
}

void add_required_space(SpaceRequirement& requirement, const pb::Replica& replica, std::uint64_t byte_count) {
  std::vector<std::uint64_t>& disks = requirement[replica.worker()];
  if (disks.size() <= replica.disk_index()) disks.resize(replica.disk_index() + 1);
  disks[replica.disk_index()] += byte_count;
}

double get_progress(std::uint64_t done_bytes, std::uint64_t total_bytes) {
  return total_bytes == 0 ? 0 : std::min(1.0, static_cast<double>(done_bytes) / static_cast<double>(total_bytes));
}

void fill_dataset_status(const pb::DatasetHeader& header, pb::JobStatus& status) {
  status.set_record_count(header.tally().record_count());
  if (header.has_checksum()) status.set_checksum(Tally::from_message(header.tally()).format_checksum());
}

}  // namespace pipesort
