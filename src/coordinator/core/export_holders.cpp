#include "coordinator/core/export_holders.h"

#include <algorithm>
#include <filesystem>

namespace pipesort::coordinator {
namespace {

std::string normalize_directory(const std::filesystem::path& directory) { return (directory / "").lexically_normal(); }

// A path alone proves nothing, because the user may have renamed the export. Neither does the ID of a copy.
bool is_removed_by(const pb::ExportRecord& record, const pb::ExportTask& task) {
  const std::string directory = normalize_directory(task.directory());
  if (directory == "./" && task.has_max_unix_ms()) return std::cmp_less_equal(record.export_id(), task.max_unix_ms());
  return std::ranges::count(task.inspected_original_ids(), record.export_id()) > 0;
}

bool is_selected_by(const pb::ExportRecord& record, const pb::ExportTask& task) {
  if (std::ranges::count(task.inspected_export_ids(), record.export_id()) > 0) return true;
  const std::string directory = normalize_directory(task.directory());
  if (!task.has_max_unix_ms()) return normalize_directory(record.directory()) == directory;
  // The normal form of the roots themselves has no trailing slash, and is no prefix of any other.
  return (directory == "." || normalize_directory(record.directory()).starts_with(directory)) &&
         std::cmp_less_equal(record.export_id(), task.max_unix_ms());
}

bool has_holder_among(const pb::ExportRecord& record, const std::set<std::string>& workers) {
  return std::ranges::any_of(record.holders(), [&](const pb::ExportRecord::Holders& holders) {
    return std::ranges::any_of(holders.workers(), [&](const std::string& worker) { return workers.contains(worker); });
  });
}

}  // namespace

ExportHolders::ExportHolders(CatalogWriter& catalog, const catalog::CatalogEntries& entries) : catalog_(catalog) {
  for (const auto& entry : entries) {
    if (entry.first.starts_with(kExportPrefix)) records_[entry.first] = parse_catalog_entry<pb::ExportRecord>(entry);
  }
}

void ExportHolders::stage_export(const pb::ExportTask& task, const ExportParts& parts) {
  if (parts.empty()) return;
  std::map<std::uint64_t, std::set<std::string>> workers_by_part_id;
  for (const auto& [worker, part_id] : parts) {
    workers_by_part_id[part_id].insert(worker);
    released_workers_.erase(worker);
  }
  pb::ExportRecord record;
  record.set_export_id(task.marker().attempt());
  record.set_directory(task.directory());
  std::set<std::set<std::string>> groups;
  for (const auto& [part_id, workers] : workers_by_part_id) {
    if (groups.insert(workers).second) record.add_holders()->mutable_workers()->Assign(workers.begin(), workers.end());
  }
  const std::string key = make_catalog_key(kExportPrefix, record.export_id());
  catalog_.put(key, record);
  records_[key] = std::move(record);
}

void ExportHolders::stage_removal(const pb::ExportTask& task) {
  std::erase_if(records_, [&](const auto& entry) {
    const bool is_removed = is_removed_by(entry.second, task);
    if (is_removed) catalog_.erase(entry.first);
    return is_removed;
  });
}

std::set<std::uint64_t> ExportHolders::list_unlocated_exports(const pb::ExportTask& task) const {
  std::set<std::uint64_t> export_ids;
  for (const auto& [key, record] : records_) {
    if (is_selected_by(record, task) && !is_removed_by(record, task)) export_ids.insert(record.export_id());
  }
  return export_ids;
}

std::set<std::string> ExportHolders::list_uninspected_holders(const pb::ExportTask& task,
                                                              const std::set<std::string>& inspected_workers) const {
  std::set<std::string> workers;
  for (const auto& [key, record] : records_) {
    const bool is_inspected = std::ranges::count(task.inspected_export_ids(), record.export_id()) > 0;
    if (is_inspected || !is_selected_by(record, task) || has_holder_among(record, inspected_workers)) continue;
    for (const pb::ExportRecord::Holders& holders : record.holders())
      workers.insert(holders.workers().begin(), holders.workers().end());
  }
  return workers;
}

void ExportHolders::stage_absence(std::uint64_t export_id, const std::set<std::string>& searched_workers) {
  const auto entry = records_.find(make_catalog_key(kExportPrefix, export_id));
  if (entry == records_.end() || !has_holder_among(entry->second, searched_workers)) return;
  catalog_.erase(entry->first);
  records_.erase(entry);
}

void ExportHolders::stage_worker_release(const std::string& worker) {
  if (!released_workers_.insert(worker).second) return;
  for (auto& [key, record] : records_) {
    for (pb::ExportRecord::Holders& holders : *record.mutable_holders()) {
      const auto entry = std::find(holders.workers().begin(), holders.workers().end(), worker);
      if (entry == holders.workers().end()) continue;
      holders.mutable_workers()->erase(entry);
      catalog_.put(key, record);
    }
  }
}

std::set<std::string> ExportHolders::list_exclusive_exports(const std::string& worker) const {
  std::set<std::string> directories;
  for (const auto& [key, record] : records_) {
    for (const pb::ExportRecord::Holders& holders : record.holders()) {
      if (holders.workers_size() == 1 && holders.workers(0) == worker) directories.insert(record.directory());
    }
  }
  return directories;
}

}  // namespace pipesort::coordinator
