#include "coordinator/jobs/shared_readers.h"

#include <algorithm>

#include "coordinator/core/replica_confirmation.h"
#include "coordinator/tasks/file_replicas.h"

namespace pipesort::coordinator {

TaskSpecs plan_shared_readers(const pb::Manifest& manifest, const WorkerMap& workers, std::size_t attempt_index) {
  const std::vector<const WorkerInfo*> candidates = list_writable_workers(workers);
  TaskSpecs specs;
  for (const pb::DataFile* file : list_files(manifest)) {
    // Readers of one file are not independent copies, so they must not satisfy a replica count above 1. A file of
    // release 0.2.0 has that count only because it may be a mirror instead.
    if ((manifest.header().replica_count() > 1 && is_shared_file(*file)) || !lacks_shared_reader(*file, workers))
      continue;
    for (std::size_t step = 0; step < candidates.size(); ++step) {
      const WorkerInfo& worker = *candidates[(file->id() + attempt_index + step) % candidates.size()];
      if (std::ranges::count(file->replicas(), worker.name, &pb::Replica::worker) > 0) continue;
      const std::vector<std::uint32_t> disk_indexes = worker.list_writable_disks({});
      pb::Replica replica = file->replicas(0);
      replica.set_worker(worker.name);
      replica.set_disk_index(disk_indexes[replica.disk_index() % disk_indexes.size()]);
      add_confirmed_replica(*get_or_add_spec(specs, worker.name, manifest.header()).mutable_confirm(), *file, replica);
      break;
    }
  }
  return specs;
}

std::size_t apply_shared_readers(pb::Manifest& manifest, const TaskOutcomes& outcomes) {
  std::map<std::uint64_t, const pb::Replica*> confirmed_replicas;
  for (const auto& [worker, outcome] : outcomes) {
    if (!outcome.has_succeeded()) continue;
    for (const pb::DataFile& file : outcome.spec.confirm().files()) confirmed_replicas[file.id()] = &file.replicas(0);
    for (const pb::FileResult& failure : outcome.report.dataset_result().files())
      confirmed_replicas.erase(failure.file_id());
  }
  for (pb::DataFile* file : list_files(manifest)) {
    if (confirmed_replicas.contains(file->id())) *file->add_replicas() = *confirmed_replicas.at(file->id());
  }
  return confirmed_replicas.size();
}

}  // namespace pipesort::coordinator
