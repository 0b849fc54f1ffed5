#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "worker/tasks/export_marker.h"

// The entries of one directory with exported files, which is that of a generation or a plain export. Several workers
// may use it at once. Functions throw IoError, and are thread-safe.
namespace pipesort::worker {

// Returns the name of an exported file while it is being written.
inline std::string make_staged_name(const std::string& file_name) { return "." + file_name; }

// Returns whether `name` is that of a hidden entry which pipesort has created.
bool is_temporary_export_name(const std::string& name);

// Each list is sorted.
struct ExportEntries {
  std::optional<CurrentMarker> marker;
  std::vector<std::string> exported_names;
  std::vector<std::string> temporary_names;
  std::vector<std::string> foreign_names;
};

// A missing directory has none.
ExportEntries list_export_entries(const std::filesystem::path& directory);

// Throws RefusedError if an export may not replace `directory`, because it has the files of a user or of another
// program. Names that consumers skip do not count. The message names `visible_path`.
void refuse_foreign_entries(const std::filesystem::path& directory, const std::filesystem::path& visible_path);

// Records the modification times that the files of `marker` have now.
void add_mtime_fingerprints(const std::filesystem::path& directory, pb::ExportMarker& marker);

// Returns the fields that follow from the contents. `is_published` is that of a plain export.
pb::FoundExport describe_export(const std::filesystem::path& directory, bool lists_files);

// Deletes the exported and temporary entries, after it has renamed _SUCCESS to _INCOMPLETE. Needs no free space.
// Returns whether there are foreign entries.
bool remove_exported_files(const std::filesystem::path& directory);

// Deletes the marker that remove_exported_files() has left.
void remove_export_marker(const std::filesystem::path& directory);

// Returns false if `old_path`, or the parent of `new_path`, is missing.
bool rename_if_present(const std::filesystem::path& old_path, const std::filesystem::path& new_path);

}  // namespace pipesort::worker
