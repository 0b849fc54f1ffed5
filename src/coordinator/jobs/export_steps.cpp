#include "coordinator/jobs/export_steps.h"

#include <filesystem>

#include "coordinator/core/imported_file_set.h"
#include "storage/files/export_file_name.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::coordinator {
namespace {

constexpr std::uint32_t kMarkerFormatVersion = 1;

// The worker's roots are unknown here, so a relative directory may begin at any component of `path`.
bool may_be_export_file(const std::filesystem::path& path, const pb::ExportTask& task,
                        const std::set<std::string>& directories) {
  if (!storage::is_export_file_name(path.filename().native())) return false;
  const std::string parent = path.parent_path() / "";
  return std::ranges::any_of(directories, [&](const std::string& name) {
    const std::string directory = (std::filesystem::path("/") / name / "").lexically_normal();
    return task.has_max_unix_ms() ? parent.find(directory) != std::string::npos : parent.ends_with(directory);
  });
}

// Any worker may have imported from the root of one that has not answered, as over NFS.
const pb::Replica* find_uninspected_replica(const pb::Manifest& manifest, const pb::ExportTask& task,
                                            const std::set<std::string>& directories) {
  for (const pb::DataFile* file : storage::list_files(manifest)) {
    for (const pb::Replica& replica : file->replicas()) {
      if (!replica.has_imported()) continue;
      if (may_be_export_file(replica.imported().path(), task, directories)) return &replica;
    }
  }
  return nullptr;
}

}  // namespace

void reset_export_task(const JobContext& context, const ExportLedger& ledger, pb::ExportTask& task) {
  pb::ExportMarker& marker = *task.mutable_marker() = {};
  marker.set_format_version(kMarkerFormatVersion);
  marker.set_job_id(context.get_job_id());
  marker.set_requested_job_id(context.get_requested_job_id());
  task.set_succeeded_attempt_id(context.get_succeeded_attempt_id());
  const std::vector<std::string> later_job_ids = context.list_later_export_job_ids();
  task.mutable_later_job_ids()->Assign(later_job_ids.begin(), later_job_ids.end());
  const std::set<std::string> directories = context.list_later_removed_directories();
  task.mutable_later_removed_directories()->Assign(directories.begin(), directories.end());
  *task.mutable_path_prefixes() = context.get_path_prefixes();
  const std::set<std::uint64_t> attempts = ledger.list_unsuccessful_attempts();
  task.mutable_unsuccessful_attempts()->Assign(attempts.begin(), attempts.end());
}

void begin_export_attempt(ExportLedger& ledger, const TaskOutcomes& outcomes, pb::ExportTask& task) {
  std::set<std::uint64_t> export_ids;
  std::set<std::uint64_t> copy_ids;
  std::set<std::uint64_t> original_ids;
  WorkersByExportId holders;
  WorkersByExportId marker_holders;
  for (const auto& [worker, outcome] : outcomes) {
    const auto& worker_export_ids = outcome.report.dataset_result().export_ids();
    export_ids.insert(worker_export_ids.begin(), worker_export_ids.end());
    const auto& worker_copy_ids = outcome.report.dataset_result().export_copy_ids();
    copy_ids.insert(worker_copy_ids.begin(), worker_copy_ids.end());
    const pb::DatasetTaskResult& result = outcome.report.dataset_result();
    original_ids.insert(result.export_original_ids().begin(), result.export_original_ids().end());
    for (int index = 0; index < std::min(result.export_ids_size(), result.export_part_ids_size()); ++index) {
      (result.export_part_ids(index) != 0 ? holders : marker_holders)[result.export_ids(index)].insert(worker);
    }
  }
  task.mutable_inspected_export_ids()->Assign(export_ids.begin(), export_ids.end());
  task.mutable_inspected_copy_ids()->Assign(copy_ids.begin(), copy_ids.end());
  // A directory without files is less likely to be restored, so it counts only for an export that has no other.
  holders.merge(marker_holders);
  task.mutable_inspected_original_ids()->Assign(original_ids.begin(), original_ids.end());
  task.mutable_marker()->set_attempt(ledger.begin_attempt(task, holders, list_marker_ctimes(outcomes)));
}

void refuse_imported_export_files(JobContext& context, const pb::ExportTask& task, const TaskOutcomes& outcomes) {
  std::vector<pb::ImportedFile> files;
  std::set<std::string> directories = {task.directory()};
  for (const auto& [worker, outcome] : outcomes) {
    const auto& resolved_directories = outcome.report.dataset_result().resolved_export_directories();
    directories.insert(resolved_directories.begin(), resolved_directories.end());
    const auto& export_files = outcome.report.dataset_result().export_files();
    files.insert(files.end(), export_files.begin(), export_files.end());
  }
  const std::set<std::string> inspected_workers = list_completed_workers(outcomes);
  const bool may_replace = task.mode() != pb::ExportTask::create || !task.base_job_id().empty();
  const bool defers_removal = may_replace && inspected_workers.size() < context.get_workers().size();
  if (files.empty() && !defers_removal) return;
  const ImportedFileSet removed_files(files);
  for (const ManifestPointer& dataset : context.list_all_datasets()) {
    const pb::Replica* replica = removed_files.find_replica(*dataset);
    if (replica == nullptr && defers_removal) replica = find_uninspected_replica(*dataset, task, directories);
    if (replica == nullptr) continue;
    throw RefusedError("the job would remove worker {} path {}, which is an imported file of dataset {}",
                       replica->worker(), replica->imported().path(), dataset->header().name());
  }
}

ExportParts list_export_parts(const TaskOutcomes& outcomes) {
  ExportParts parts;
  for (const auto& [worker, outcome] : outcomes) {
    for (const std::uint64_t part_id : outcome.report.dataset_result().export_part_ids())
      parts.emplace(worker, part_id);
  }
  return parts;
}

MarkerCtimes list_marker_ctimes(const TaskOutcomes& outcomes) {
  MarkerCtimes ctimes_ms;
  for (const auto& [worker, outcome] : outcomes) {
    const auto& worker_ctimes_ms = outcome.report.dataset_result().export_marker_ctimes_ms();
    if (!worker_ctimes_ms.empty()) ctimes_ms[worker] = std::ranges::max(worker_ctimes_ms);
  }
  return ctimes_ms;
}

std::set<std::string> list_completed_workers(const TaskOutcomes& outcomes) {
  std::set<std::string> workers;
  for (const auto& [worker, outcome] : outcomes) {
    if (outcome.has_succeeded() && outcome.report.dataset_result().export_skip_reasons().empty())
      workers.insert(worker);
  }
  return workers;
}

}  // namespace pipesort::coordinator
