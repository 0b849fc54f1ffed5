#include "coordinator/protection/replica_tasks.h"

#include <algorithm>
#include <unordered_map>

#include "coordinator/core/replica_confirmation.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/job_support.h"
#include "coordinator/tasks/worker_selection.h"
#include "storage/files/manifest_layout.h"
#include "storage/files/stored_files.h"

namespace pipesort::coordinator {
namespace {

// Chooses targets for one plan.
class TargetChooser {
 public:
  TargetChooser(const WorkerMap& workers, const std::set<std::string>& avoided_workers, const DiskIdSet& avoided_disks)
      : space_(workers),
        placements_{make_placement(workers, avoided_workers, add_slow_disks(workers, avoided_disks)),
                    make_placement(workers, avoided_workers, avoided_disks), make_placement(workers, {}, avoided_disks),
                    make_placement(workers)} {}

  // Returns nothing if no disk outside `used_domains` and source.avoided_rack has space. If there is such a disk, it
  // then sets `shortage`. Unless `required_worker` is empty, only its disks count.
  std::optional<pb::Replica> choose_target(const CopySource& source, const std::vector<std::string>& used_domains,
                                           std::string& shortage, const std::string& required_worker = {}) {
    for (ReplicaPlacement& placement : placements_) {
      const auto location = placement.place_additional_replica(source, used_domains, [&](DiskLocation candidate) {
        const PlacementNode& node = placement.get_nodes()[candidate.node_index];
        return (required_worker.empty() || node.name == required_worker) &&
               (source.avoided_rack.empty() || node.rack != source.avoided_rack) &&
               space_.has_space({node.name, candidate.disk_index}, source.byte_count);
      });
      if (!location) continue;
      pb::Replica target = make_replica(placement, *location);
      space_.add_file({target.worker(), target.disk_index()}, source.byte_count);
      return target;
    }
    if (std::string description = space_.describe_shortage(); !description.empty()) shortage = std::move(description);
    return std::nullopt;
  }

 private:
  static DiskIdSet add_slow_disks(const WorkerMap& workers, DiskIdSet disks) {
    disks.merge(select_slow_disks(workers));
    return disks;
  }

  PlannedSpace space_;
  // In order of preference.
  std::array<ReplicaPlacement, 4> placements_;
};

struct PendingCopy {
  // With its usable replicas, the one to read first.
  pb::DataFile file;
  CopySource source;
  // The fraction of its source disk's bytes that are copied before it.
  double start_fraction = 0;
};

// Interleaves the files of all source disks. Targets copy in this order; in the manifest's order they would all read
// the same disk at once.
std::vector<PendingCopy> schedule_copies(const std::vector<const pb::DataFile*>& files, const WorkerMap& workers,
                                         std::uint64_t record_size) {
  struct DiskTotal {
    std::size_t file_count = 0;
    double byte_count = 0;
  };
  std::map<std::pair<std::string, std::uint32_t>, DiskTotal> totals;
  const std::vector<std::vector<pb::Replica>> replica_lists = order_read_replicas(workers, files);
  std::vector<PendingCopy> copies(files.size());
  for (std::size_t index = 0; index < files.size(); ++index) {
    const pb::Replica& replica = replica_lists[index].front();
    DiskTotal& total = totals[{replica.worker(), replica.disk_index()}];
    PendingCopy& copy = copies[index];
    copy.file = *files[index];
    copy.file.mutable_replicas()->Assign(replica_lists[index].begin(), replica_lists[index].end());
    copy.source = {replica.worker(), replica.disk_index(), total.file_count++,
                   storage::get_stored_size(copy.file, record_size)};
    copy.start_fraction = total.byte_count;
    total.byte_count += static_cast<double>(copy.source.byte_count);
  }
  for (PendingCopy& copy : copies) {
    copy.start_fraction /= std::max(totals.at({copy.source.worker, copy.source.disk_index}).byte_count, 1.0);
  }
  std::ranges::stable_sort(copies, {}, &PendingCopy::start_fraction);
  return copies;
}

// Returns the worker that has usable replicas of most records of the partition and does not drain, or an empty string.
std::string find_partition_holder(const pb::Partition& partition, const WorkerMap& workers) {
  std::map<std::string, std::uint64_t> record_counts;
  for (const pb::DataFile& file : partition.files()) {
    for (const pb::Replica& replica : list_usable_replicas(workers, file)) {
      if (!is_holder_draining(workers, replica)) record_counts[replica.worker()] += file.record_count();
    }
  }
  const std::string home_worker = storage::find_home_worker(partition);
  const auto holder = std::ranges::max_element(
      record_counts, {}, [&](const auto& entry) { return std::pair(entry.second, entry.first == home_worker); });
  return holder == record_counts.end() ? "" : holder->first;
}

// Returns find_partition_holder() by file ID if each partition is to stay on one worker, and otherwise nothing.
std::unordered_map<std::uint64_t, std::string> list_preferred_workers(const pb::Manifest& manifest,
                                                                      const WorkerMap& workers, DrainPolicy policy) {
  std::unordered_map<std::uint64_t, std::string> preferred_workers;
  if (policy != DrainPolicy::kVacate || manifest.header().group_prefix() == 0) return preferred_workers;
  for (const pb::Partition& partition : manifest.partitions()) {
    const std::string holder = find_partition_holder(partition, workers);
    if (holder.empty()) continue;
    for (const pb::DataFile& file : partition.files()) preferred_workers[file.id()] = holder;
  }
  return preferred_workers;
}

}  // namespace

bool PlannedSpace::has_space(const DiskId& disk, std::uint64_t byte_count) {
  const std::uint64_t required_bytes = get_planned_bytes(disk) + byte_count;
  if (required_bytes < get_status(disk).available_bytes()) return true;
  shortage_.emplace(disk, required_bytes);
  return false;
}

void PlannedSpace::add_file(const DiskId& disk, std::uint64_t byte_count) {
  get_planned_bytes(disk) += byte_count;
  shortage_.reset();
}

std::string PlannedSpace::describe_shortage() const {
  if (!shortage_) return {};
  const auto& [disk, required_bytes] = *shortage_;
  return fmt::format(
      "not enough disk space for a replica in another failure domain, as on worker {} disk {} ({}): "
      "required_bytes={} available_bytes={}",
      disk.first, disk.second, get_status(disk).directory(), required_bytes, get_status(disk).available_bytes());
}

std::uint64_t& PlannedSpace::get_planned_bytes(const DiskId& disk) {
  return planned_bytes_[{workers_.at(disk.first).host, get_status(disk).file_system_id()}];
}

TaskSpecs plan_confirmations(const pb::Manifest& manifest, const WorkerMap& workers, bool scrub) {
  return plan_confirmations(manifest, scrub, std::bind_front(is_replica_usable, std::cref(workers)));
}

TaskSpecs plan_confirmations(const pb::Manifest& manifest, bool scrub, const Protection::ReplicaFilter& is_selected) {
  TaskSpecs specs;
  for (const pb::DataFile* file : storage::list_stored_files(manifest)) {
    for (const pb::Replica& replica : file->replicas()) {
      if (!is_selected(file->id(), replica)) continue;
      pb::ConfirmTask& task = *get_or_add_spec(specs, replica.worker(), manifest.header()).mutable_confirm();
      task.set_scrub(scrub);
      add_confirmed_replica(task, *file, replica);
    }
  }
  return specs;
}

std::vector<ReplicaFailure> list_replica_failures(const TaskOutcomes& outcomes) {
  std::vector<ReplicaFailure> failures;
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::FileResult& result : outcome.report.dataset_result().files()) {
      failures.push_back({worker, result.file_id(), attribute_error(worker, result.failure())});
    }
  }
  return failures;
}

std::vector<std::string> list_holder_domains(const pb::DataFile& file, const WorkerMap& workers, DrainPolicy policy) {
  return get_replica_spread(file, workers, policy).domains;
}

CopyPlan plan_copies(const pb::Manifest& manifest, const WorkerMap& workers, DrainPolicy policy,
                     const std::set<std::string>& avoided_workers, const DiskIdSet& avoided_disks) {
  const pb::DatasetHeader& header = manifest.header();
  std::vector<const pb::DataFile*> files = list_files(manifest);
  const ReplicationTarget required = get_replication_target(header, workers);
  // Two damaged replicas may complete each other.
  std::erase_if(files, [&](const pb::DataFile* file) {
    return required.is_met(get_replica_spread(*file, workers, policy)) ||
           list_source_replicas(workers, *file).size() < (list_usable_replicas(workers, *file).empty() ? 2 : 1);
  });
  CopyPlan plan;
  if (files.empty()) return plan;

  TargetChooser chooser(workers, add_slow_workers(workers, avoided_workers), avoided_disks);
  auto preferred_workers = list_preferred_workers(manifest, workers, policy);
  // After a failed copy, protection comes before locality.
  if (!avoided_workers.empty() || !avoided_disks.empty()) preferred_workers.clear();
  for (const PendingCopy& pending : schedule_copies(files, workers, header.record_size())) {
    ReplicaSpread spread = get_replica_spread(pending.file, workers, policy);
    while (!required.is_met(spread)) {
      const bool lacks_domain = spread.domains.size() < required.domain_count;
      std::string shortage;
      std::optional<pb::Replica> target;
      const auto choose_target = [&](const CopySource& source, const std::vector<std::string>& used_domains) {
        if (const auto worker = preferred_workers.find(pending.file.id()); worker != preferred_workers.end()) {
          std::string ignored_shortage;
          if (auto replica = chooser.choose_target(source, used_domains, ignored_shortage, worker->second))
            return replica;
        }
        return chooser.choose_target(source, used_domains, shortage);
      };
      if (required.crosses_racks && spread.racks.size() == 1) {
        CopySource source = pending.source;
        source.avoided_rack = spread.racks.front();
        target = choose_target(source, lacks_domain ? spread.domains : std::vector<std::string>());
      }
      if (!target && lacks_domain) target = choose_target(pending.source, spread.domains);
      if (!target) {
        // Only a repair fails for the lack of a second rack.
        if (!shortage.empty() && (lacks_domain || policy == DrainPolicy::kVacate)) plan.space_shortage = shortage;
        break;
      }
      spread.add_replica(workers.at(target->worker()), *target);
      pb::DatasetTaskSpec& spec = get_or_add_spec(plan.specs, target->worker(), header);
      pb::CopyTask::File& copy = *spec.mutable_copy()->add_files();
      *copy.mutable_source() = pending.file;
      copy.set_disk_index(target->disk_index());
      add_holder_addresses(spec, workers, pending.file);
      add_required_space(plan.space, *target, pending.source.byte_count);
      plan.byte_count += pending.source.byte_count;
    }
  }
  return plan;
}

CopyResult apply_copies(pb::Manifest& manifest, const TaskOutcomes& outcomes) {
  std::unordered_map<std::uint64_t, pb::DataFile*> files_by_id;
  for (pb::DataFile* file : list_files(manifest)) files_by_id[file->id()] = file;

  CopyResult result{.failure = describe_first_failure(outcomes)};
  std::unordered_map<std::uint64_t, std::uint64_t> part_bytes_by_file;
  for (const auto& entry : outcomes) {
    const std::string& worker = entry.first;
    const TaskOutcome& outcome = entry.second;
    result.has_target_failed |= !outcome.has_succeeded() && !outcome.report.failure().is_loss();
    std::set<std::uint64_t> copied_file_ids;
    std::set<std::uint64_t> unwritten_file_ids;
    for (const pb::FileResult& file_result : outcome.report.dataset_result().files()) {
      if (file_result.failure().empty()) {
        copied_file_ids.insert(file_result.file_id());
      } else {
        result.failure = attribute_error(worker, file_result.failure());
        result.has_target_failed |= !file_result.is_source_unavailable();
        if (!file_result.is_source_unavailable()) unwritten_file_ids.insert(file_result.file_id());
      }
    }
    for (const pb::CopyTask::File& copy : outcome.spec.copy().files()) {
      const std::string& target = copy.target_worker().empty() ? worker : copy.target_worker();
      if (!copied_file_ids.contains(copy.source().id())) {
        result.failed_workers.insert({worker, target});
        if (unwritten_file_ids.contains(copy.source().id())) result.failed_disks.emplace(target, copy.disk_index());
        continue;
      }
      pb::DataFile& file = *files_by_id.at(copy.source().id());
      const std::uint64_t file_size = storage::get_stored_size(file, outcome.spec.record_size());
      if (copy.has_part() && (part_bytes_by_file[file.id()] += copy.part().size()) < file_size) continue;
      remove_replicas(file, [&](const pb::Replica& replica) { return replica.worker() == target; });
      pb::Replica& replica = *file.add_replicas();
      replica.set_worker(target);
      replica.set_disk_index(copy.disk_index());
      result.new_replicas.emplace_back(target, file.id());
    }
  }
  return result;
}

bool update_home_workers(pb::Manifest& manifest, const WorkerMap& workers) {
  // The tolerance of parity depends on the first replicas.
  if (manifest.header().parity_count() > 0) return false;
  const auto preferred_workers = list_preferred_workers(manifest, workers, DrainPolicy::kVacate);
  bool has_changed = false;
  for (pb::DataFile* file : list_files(manifest)) {
    if (!preferred_workers.contains(file->id())) continue;
    auto& replicas = *file->mutable_replicas();
    const auto replica = std::ranges::find(replicas, preferred_workers.at(file->id()), &pb::Replica::worker);
    if (replica == replicas.end() || replica == replicas.begin()) continue;
    std::iter_swap(replica, replicas.begin());
    has_changed = true;
  }
  return has_changed;
}

std::size_t remove_replicas(pb::DataFile& file, const std::function<bool(const pb::Replica&)>& predicate) {
  auto& replicas = *file.mutable_replicas();
  const auto removed = std::remove_if(replicas.begin(), replicas.end(), predicate);
  const auto removed_count = static_cast<std::size_t>(replicas.end() - removed);
  replicas.erase(removed, replicas.end());
  return removed_count;
}

}  // namespace pipesort::coordinator
