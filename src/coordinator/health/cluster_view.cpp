#include "coordinator/health/cluster_view.h"

#include <algorithm>
#include <string_view>

#include "storage/files/damage_log.h"

namespace pipesort::coordinator {

bool WorkerInfo::is_disk_usable(std::size_t disk_index) const {
  return disk_index < disks.size() && disks[disk_index].failure().empty();
}

std::vector<std::uint32_t> WorkerInfo::list_writable_disks(const DiskIdSet& full_disks) const {
  std::vector<std::uint32_t> disk_indexes;
  for (std::uint32_t index = 0; index < disks.size(); ++index) {
    if (is_disk_usable(index) && !disks[index].is_stalled() && !full_disks.contains({name, index}))
      disk_indexes.push_back(index);
  }
  return disk_indexes;
}

const ImportFailure* WorkerInfo::find_import_failure(std::uint64_t file_id) const {
  const auto entry = import_failures.find(file_id);
  return entry == import_failures.end() ? nullptr : &entry->second;
}

bool WorkerInfo::has_bad_blocks(std::uint64_t file_id) const {
  const auto damage = damaged_files.find(file_id);
  return damage != damaged_files.end() && !storage::is_range_damaged(damage->second, UINT64_MAX - 1, UINT64_MAX);
}

bool WorkerInfo::accepts_data() const {
  return is_live && !is_draining && std::ranges::any_of(disks, [](const pb::DiskStatus& disk) {
           return disk.failure().empty() && !disk.is_stalled();
         });
}

bool is_replica_usable(const WorkerMap& workers, std::uint64_t file_id, const pb::Replica& replica) {
  const auto entry = workers.find(replica.worker());
  if (entry == workers.end()) return false;
  const WorkerInfo& worker = entry->second;
  const bool has_disk = worker.is_disk_usable(replica.disk_index()) ||
                        (replica.imported().is_external() && !worker.list_writable_disks({}).empty());
  return worker.is_live && has_disk && !worker.bad_file_ids.contains(file_id);
}

const pb::DamagedFile* find_replica_damage(const WorkerMap& workers, std::uint64_t file_id,
                                           const pb::Replica& replica) {
  const auto entry = workers.find(replica.worker());
  if (entry == workers.end() || !entry->second.is_live || !entry->second.is_disk_usable(replica.disk_index())) {
    return nullptr;
  }
  const auto damage = entry->second.damaged_files.find(file_id);
  return damage == entry->second.damaged_files.end() ? nullptr : &damage->second;
}

std::vector<const WorkerInfo*> list_writable_workers(const WorkerMap& workers) {
  std::vector<const WorkerInfo*> writable_workers;
  for (const auto& [name, worker] : workers) {
    if (worker.accepts_data()) writable_workers.push_back(&worker);
  }
  return writable_workers;
}

std::uint32_t count_writable_failure_domains(const WorkerMap& workers) {
  std::set<std::string_view> domains;
  for (const WorkerInfo* worker : list_writable_workers(workers)) domains.insert(worker->failure_domain);
  return domains.size();
}

}  // namespace pipesort::coordinator
