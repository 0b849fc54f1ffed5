#include "coordinator/core/replica_damage.h"

#include "storage/files/damage_log.h"

namespace pipesort::coordinator {

void ReplicaDamage::set_replica_bad(const std::string& name, std::uint64_t file_id, bool is_bad) {
  const auto entry = table_.workers.find(name);
  if (entry == table_.workers.end()) return;
  WorkerInfo& worker = entry->second;
  if (is_bad ? worker.bad_file_ids.insert(file_id).second : worker.bad_file_ids.erase(file_id) > 0) ++table_.version;
  if (is_bad) return;
  worker.import_failures.erase(file_id);
  if (worker.has_bad_blocks(file_id)) table_.changed_names.insert(name);
  worker.damaged_files.erase(file_id);
}

bool ReplicaDamage::record_damage(const std::string& name, const pb::DamagedFile& file) {
  WorkerInfo& worker = table_.get_worker(name);
  worker.bad_file_ids.insert(file.file_id());
  table_.mark_changed(name);
  const auto [entry, is_new] = worker.damaged_files.try_emplace(file.file_id());
  // A worker with a full or read-only disk reports only the ranges that it has met since its start.
  entry->second = storage::merge_damaged_ranges(file, entry->second);
  return unreported_files_.erase({name, file.file_id()}) > 0 || is_new;
}

void ReplicaDamage::record_import_failure(const std::string& name, const pb::FileResult& result) {
  WorkerInfo& worker = table_.get_worker(name);
  if (!worker.bad_file_ids.contains(result.file_id())) return;
  worker.import_failures[result.file_id()] = {result.failure(), result.is_damaged()};
}

void ReplicaDamage::clear_read_failures(const std::string& name) {
  WorkerInfo& worker = table_.get_worker(name);
  std::erase_if(worker.bad_file_ids, [&](std::uint64_t file_id) { return !worker.damaged_files.contains(file_id); });
  worker.import_failures.clear();
}

void ReplicaDamage::load_record(const pb::WorkerRecord& record) {
  WorkerInfo& worker = table_.get_worker(record.name());
  for (const pb::DamagedFile& file : record.damaged_files()) {
    worker.bad_file_ids.insert(file.file_id());
    worker.damaged_files[file.file_id()] = file;
    unreported_files_.emplace(record.name(), file.file_id());
  }
}

void ReplicaDamage::fill_record(pb::WorkerRecord& record) const {
  const WorkerInfo& worker = table_.get_worker(record.name());
  for (const auto& [file_id, file] : worker.damaged_files) {
    if (worker.has_bad_blocks(file_id)) *record.add_damaged_files() = file;
  }
}

}  // namespace pipesort::coordinator
