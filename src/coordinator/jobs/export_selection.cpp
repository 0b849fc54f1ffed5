#include "coordinator/jobs/export_selection.h"

#include <filesystem>

#include "coordinator/core/imported_file_set.h"
#include "storage/files/export_file_name.h"
#include "storage/files/export_generation_path.h"
#include "storage/files/file_store.h"
#include "storage/files/manifest_layout.h"
#include "util/utf8.h"

namespace pipesort::coordinator {
namespace {

namespace fs = std::filesystem;

// The result has no trailing slash.
fs::path normalize_export_directory(const fs::path& directory) {
  const fs::path normal = directory.lexically_normal();
  return normal.has_filename() ? normal : normal.parent_path();
}

std::string make_export_name(const std::string& directory, const fs::path& relative_name) {
  return replace_invalid_utf8(normalize_export_directory(directory / relative_name).string());
}

// Returns the path of a link of `generation` relative to the one of `directories` that selects it, or nothing.
std::optional<fs::path> match_generation(const pb::ExportGeneration& generation, const std::set<fs::path>& directories,
                                         const pb::ExportTask& inspection) {
  const bool is_search = inspection.has_max_unix_ms();
  if (is_search && std::cmp_greater(generation.attempt(), inspection.max_unix_ms())) return std::nullopt;
  std::vector<fs::path> link_paths;
  for (const std::string& path : generation.paths()) link_paths.push_back(storage::strip_containers(path));
  if (link_paths.empty()) link_paths.push_back(normalize_export_directory(generation.directory()));
  for (const fs::path& link_path : link_paths) {
    if (directories.contains(link_path)) return ".";
    if (!is_search) continue;
    for (const fs::path& directory : directories) {
      if (directory == "." ? link_path.is_relative() : storage::is_within_directory(link_path, directory))
        return link_path.lexically_relative(directory);
    }
  }
  return std::nullopt;
}

// Each path of the result is in both of the forms that the catalog may have, unless only one root is meant.
std::set<fs::path> list_resolved_directories(const pb::ExportTask& inspection, const TaskOutcomes& outcomes) {
  std::set<fs::path> directories;
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::ExportPath& path : get_export_result(outcome).directories())
      directories.insert({path.absolute(), get_stored_path(path, inspection.directory())});
  }
  return directories;
}

const pb::Replica* find_replica_in_generations(const pb::Manifest& manifest, const std::set<std::uint64_t>& ids) {
  for (const pb::DataFile* file : storage::list_files(manifest)) {
    for (const pb::Replica& replica : file->replicas()) {
      if (ids.contains(storage::find_generation_id(replica.imported().path()).value_or(0))) return &replica;
    }
  }
  return nullptr;
}

}  // namespace

bool SelectedExport::is_visible() const {
  return is_live_generation(generation) &&
         std::ranges::any_of(directories, [](const auto& entry) { return entry.second->is_published(); });
}

bool SelectedExport::is_written_by(const pb::JobRecord& record) const {
  const pb::JobStatus& status = record.status();
  if (!generation.job_id().empty())
    return generation.job_id() == status.job_id() && generation.client() == status.owner();
  // A marker names no client, and another one may have used the same ID.
  return std::ranges::any_of(directories, [&](const auto& entry) {
    const pb::ExportMarker& marker = entry.second->marker();
    return (marker.requested_job_id().empty() ? marker.job_id() : marker.requested_job_id()) == status.job_id() &&
           marker.dataset() == status.request().export_().name();
  });
}

const SelectedExport* find_own_export(const std::vector<SelectedExport>& exports, const pb::JobRecord& record) {
  if (std::ranges::count_if(exports, &SelectedExport::is_visible) != 1) return nullptr;
  const SelectedExport& visible = *std::ranges::find_if(exports, &SelectedExport::is_visible);
  return visible.is_written_by(record) ? &visible : nullptr;
}

const pb::ExportMarker* SelectedExport::find_intact_marker() const {
  const pb::ExportMarker* marker = nullptr;
  // Several workers may see the same file.
  std::map<std::string, std::uint64_t> file_sizes;
  for (const auto& [worker, found] : directories) {
    // A root that has missed a step has an empty directory without a link.
    if (!found->is_published()) continue;
    if (!found->is_unmodified()) return nullptr;
    marker = &found->marker();
    for (const pb::ImportedFile& file : found->files()) file_sizes[file.path()] = file.size();
  }
  std::uint64_t byte_count = 0;
  for (const auto& entry : file_sizes) byte_count += entry.second;
  const bool is_complete = marker != nullptr && file_sizes.size() == marker->file_count() &&
                           byte_count == storage::count_exported_bytes(*marker);
  return is_complete ? marker : nullptr;
}

pb::ExportTask make_export_inspection(const JobHistory& history, const pb::JobRecord& record) {
  const pb::JobRequest& request = record.status().request();
  pb::ExportTask task;
  task.set_is_unexport(request.has_unexport());
  task.set_directory(request.has_unexport() ? request.unexport().directory() : request.export_().directory());
  *task.mutable_path_prefixes() = record.path_prefixes();
  // The scheduler keeps the order only of jobs that spell their directory alike.
  std::set<std::string> directories;
  for (const std::string& job_id : history.get_job_ids()) {
    const pb::JobRecord& other = *history.find_record(job_id);
    const pb::JobStatus& status = other.status();
    // The tombstones of an unexport stay, even if it then fails.
    const bool has_taken_effect = status.state() == pb::JobStatus::succeeded || status.phases().contains("remove");
    if (other.sequence() <= record.sequence() || !has_taken_effect) continue;
    if (status.request().has_export_()) directories.insert(status.request().export_().directory());
    if (request.has_export_() && !status.request().unexport().dry_run())
      directories.insert(status.export_directories().begin(), status.export_directories().end());
  }
  task.mutable_later_directories()->Assign(directories.begin(), directories.end());
  return task;
}

const std::string& get_stored_path(const pb::ExportPath& path, const std::string& directory) {
  return directory.starts_with('/') ? path.absolute() : path.relative();
}

std::vector<SelectedExport> select_exports(JobContext& context, const ExportRegistry& registry,
                                           const pb::ExportTask& inspection, const TaskOutcomes& outcomes) {
  // By the ID in the catalog, or else by that in the path or marker.
  std::map<std::pair<bool, std::uint64_t>, SelectedExport> exports;
  std::set<std::uint64_t> found_ids;
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::FoundExport& found : get_export_result(outcome).exports()) {
      const pb::ExportGeneration* listed = registry.find_generation(found);
      if (listed != nullptr) found_ids.insert(listed->id());
      if (!found.is_selected() || (listed != nullptr && listed->state() == pb::ExportGeneration::writing)) continue;
      const std::optional<std::uint64_t> path_id = storage::find_generation_id(found.path().relative());
      SelectedExport& selected =
          exports[{listed != nullptr, listed != nullptr ? listed->id() : path_id.value_or(found.export_id())}];
      pb::ExportGeneration& generation = selected.generation;
      if (selected.directories.empty() && listed != nullptr) {
        generation = *listed;
      } else if (selected.directories.empty()) {
        generation.set_id(context.generate_id());
        generation.set_attempt(found.marker().attempt());
        generation.set_directory(make_export_name(inspection.directory(), found.name()));
      }
      const std::string& path = get_stored_path(found.path(), inspection.directory());
      if (listed == nullptr && path_id && std::ranges::count(generation.paths(), path) == 0) generation.add_paths(path);
      selected.directories.emplace(worker, &found);
      selected.names.insert(make_export_name(inspection.directory(), found.name()));
    }
  }
  const std::set<fs::path> directories = list_resolved_directories(inspection, outcomes);
  for (const auto& [id, generation] : registry.get_generations()) {
    if (!is_live_generation(generation) || found_ids.contains(id)) continue;
    if (const std::optional<fs::path> name = match_generation(generation, directories, inspection)) {
      exports[{true, id}] = {.generation = generation, .names = {make_export_name(inspection.directory(), *name)}};
    }
  }
  std::vector<SelectedExport> selection;
  selection.reserve(exports.size());
  for (auto& entry : exports) selection.push_back(std::move(entry.second));
  return selection;
}

void refuse_pinned_exports(const JobContext& context, const std::vector<SelectedExport>& exports) {
  if (exports.empty()) return;
  std::set<std::uint64_t> generation_ids;
  // They identify the files of a plain export, and hard links.
  std::vector<pb::ImportedFile> files;
  for (const SelectedExport& selected : exports) {
    if (!selected.is_plain()) generation_ids.insert(*storage::find_generation_id(selected.generation.paths(0)));
    for (const auto& [worker, found] : selected.directories)
      files.insert(files.end(), found->files().begin(), found->files().end());
  }
  const ImportedFileSet removed_files(files);
  for (const ManifestPointer& dataset : context.list_all_datasets()) {
    const pb::Replica* replica = find_replica_in_generations(*dataset, generation_ids);
    if (replica == nullptr) replica = removed_files.find_replica(*dataset);
    if (replica == nullptr) continue;
    throw RefusedError("the job would remove worker {} path {}, which is an imported file of dataset {}",
                       replica->worker(), storage::strip_containers(replica->imported().path()).string(),
                       dataset->header().name());
  }
}

std::set<std::string> list_keeping_holders(const std::vector<SelectedExport>& exports,
                                           const std::set<std::string>& workers) {
  std::set<std::string> holders;
  for (const SelectedExport& selected : exports) {
    if (selected.is_plain()) holders.merge(list_unavailable_holders(selected.generation, workers));
  }
  return holders;
}

void stage_export_removals(ExportRegistry& registry, const std::vector<SelectedExport>& exports,
                           const std::set<std::string>& workers) {
  for (const SelectedExport& selected : exports) {
    const pb::ExportGeneration& generation = selected.generation;
    if (!is_live_generation(generation)) continue;
    if (!selected.is_plain() || list_unavailable_holders(generation, workers).empty())
      registry.stage_removal(generation);
  }
}

std::set<std::string> list_completed_workers(const TaskOutcomes& outcomes) {
  std::set<std::string> workers;
  for (const auto& [worker, outcome] : outcomes) {
    if (outcome.has_succeeded() && get_export_result(outcome).skip_reasons().empty()) workers.insert(worker);
  }
  return workers;
}

}  // namespace pipesort::coordinator
