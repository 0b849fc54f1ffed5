#include "coordinator/jobs/key_index_tasks.h"

#include <algorithm>

#include "coordinator/protection/replica_tasks.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/worker_selection.h"
#include "storage/files/stored_files.h"

namespace pipesort::coordinator {
namespace {

// Returns the disks that have no space for the largest index.
DiskIdSet select_full_disks(const pb::Manifest& manifest, const WorkerMap& workers) {
  std::uint64_t byte_count = 0;
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::KeyIndex& index : partition.key_indexes())
      byte_count = std::max(byte_count, index.file().record_count() * manifest.header().record_size());
  }
  PlannedSpace space(workers);
  DiskIdSet full_disks;
  for (const WorkerInfo* worker : list_writable_workers(workers)) {
    for (const std::uint32_t disk_index : worker->list_writable_disks({})) {
      if (!space.has_space({worker->name, disk_index}, byte_count)) full_disks.emplace(worker->name, disk_index);
    }
  }
  return full_disks;
}

}  // namespace

TaskSpecs plan_key_indexes(const pb::Manifest& manifest, const WorkerMap& workers) {
  const auto is_lost = [&](const pb::DataFile& file) { return list_usable_replicas(workers, file).empty(); };
  const auto is_draining = [&](const pb::Replica& replica) { return workers.at(replica.worker()).is_draining; };
  const ReplicaPlacement placement = make_placement(workers, {}, select_full_disks(manifest, workers));
  const std::size_t node_count = placement.get_nodes().size();
  TaskSpecs specs;
  // Each dataset starts at another worker.
  std::size_t position = static_cast<std::uint32_t>(manifest.header().dataset_id());
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::KeyIndex& index : partition.key_indexes()) {
      if (!std::ranges::all_of(list_usable_replicas(workers, index.file()), is_draining)) continue;
      if (node_count == 0 || std::ranges::any_of(partition.files(), is_lost)) break;
      const std::vector<pb::Replica> targets = make_replicas(
          placement, placement.place_file(position % node_count, position / node_count, /*replica_count=*/1));
      ++position;
      pb::DatasetTaskSpec& spec = get_or_add_spec(specs, targets.front().worker(), manifest.header());
      *spec.mutable_key_index()->mutable_key() = manifest.header().key();
      pb::Partition& source = *spec.mutable_key_index()->add_partitions() = partition;
      source.clear_key_indexes();
      (*source.add_key_indexes() = index).mutable_file()->mutable_replicas()->Assign(targets.begin(), targets.end());
      for (pb::DataFile& file : *source.mutable_files()) {
        const std::vector<pb::Replica> replicas = list_usable_replicas(workers, file);
        file.mutable_replicas()->Assign(replicas.begin(), replicas.end());
        add_holder_addresses(spec, workers, file);
      }
    }
  }
  return specs;
}

std::vector<std::pair<std::string, std::uint64_t>> apply_key_indexes(pb::Manifest& manifest,
                                                                     const TaskOutcomes& outcomes) {
  std::map<std::uint64_t, const pb::DataFile*> written_files;
  for (const auto& [worker, outcome] : outcomes) {
    const auto& results = outcome.report.dataset_result().files();
    for (const pb::Partition& partition : outcome.spec.key_index().partitions()) {
      const pb::DataFile& file = partition.key_indexes(0).file();
      const auto result = std::ranges::find(results, file.id(), &pb::FileResult::file_id);
      if (result != results.end() && result->failure().empty()) written_files[file.id()] = &file;
    }
  }
  std::vector<std::pair<std::string, std::uint64_t>> replicas;
  for (pb::DataFile* file : storage::list_stored_files(manifest)) {
    if (!written_files.contains(file->id())) continue;
    *file = *written_files.at(file->id());
    replicas.emplace_back(file->replicas(0).worker(), file->id());
  }
  return replicas;
}

}  // namespace pipesort::coordinator
