#include "worker/tasks/export_search.h"

#include <unistd.h>

#include <algorithm>

#include "io/file.h"
#include "io/paths.h"
#include "storage/files/file_store.h"
#include "worker/tasks/export_marker.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

bool is_selected_export(const fs::path& directory, const pb::ExportTask& task) {
  const std::optional<CurrentMarker> marker = find_current_marker(directory);
  // A worker that was lost after it had removed the marker has left records in its staging directory.
  if (!marker) {
    return task.step() == pb::ExportTask::remove &&
           std::ranges::any_of(io::list_names(directory), [&](const std::string& name) {
             return parse_staging_name(name).value_or(UINT64_MAX) <= task.marker().attempt();
           });
  }
  if (marker->is_foreign()) return false;
  if (!task.has_max_unix_ms()) return true;
  // An interrupted removal has left its own, recent marker.
  if (!marker->is_complete() && marker->content.job_id() == task.marker().job_id()) return true;
  if (marker->content.attempt() > 0) return static_cast<std::int64_t>(marker->content.attempt()) <= task.max_unix_ms();
  // Release 0.2.0 wrote no attempts.
  struct stat status {};
  return io::get_file_system().stat(directory / marker->name, status) == 0 &&
         io::convert_status(status).mtime_ns / 1'000'000 <= task.max_unix_ms();
}

// mkfs creates this directory for root alone, so the worker cannot have exported into it.
bool is_private_lost_and_found(const fs::path& directory) {
  return directory.filename() == "lost+found" && io::get_file_system().access(directory, R_OK | X_OK) != 0 &&
         errno == EACCES;
}

// PATH_MAX bounds the recursion: a longer path is an error.
void add_exports(const fs::path& directory, const pb::ExportTask& task, FoundExports& found) {
  try {
    if (io::get_entry_type(directory) != S_IFDIR || is_private_lost_and_found(directory)) return;
    std::vector<std::string> names = task.has_max_unix_ms() ? io::list_names(directory) : std::vector<std::string>();
    std::ranges::sort(names);
    for (const std::string& name : names) {
      if (!parse_staging_name(name) && !parse_backup_name(name)) add_exports(directory / name, task, found);
    }
    // After its subdirectories, so that it is empty when its turn comes.
    if (is_selected_export(directory, task)) found.directories.push_back(directory);
  } catch (const IoError& error) {
    found.errors.emplace_back(error.what());
  }
}

}  // namespace

FoundExports find_exports(const fs::path& directory, const pb::ExportTask& task) {
  FoundExports found;
  add_exports(directory, task, found);
  return found;
}

PathList resolve_export_directories(const fs::path& directory, const PathList& roots, const PathList& usable_roots,
                                    const PathResolver& resolve_path) {
  PathList directories;
  for (const fs::path& root : usable_roots) {
    // An absolute `directory` replaces the root.
    const fs::path path = resolve_path(root / directory);
    const auto contains_path = std::bind_front(storage::is_within_directory, path);
    if (std::ranges::none_of(roots, contains_path)) {
      throw InvalidInputError("directory={} is not below an export root of the worker, such as {}", directory.string(),
                              root.string());
    }
    if (std::ranges::any_of(usable_roots, contains_path) && std::ranges::count(directories, path) == 0)
      directories.push_back(path);
  }
  return directories;
}

}  // namespace pipesort::worker
