#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "io/paths.h"
#include "proto/dataset_tasks.pb.h"
#include "worker/tasks/root_paths.h"

// Finds the directories that an export task addresses.
namespace pipesort::worker {

using PathResolver = std::function<std::filesystem::path(const std::filesystem::path&)>;

// Returns `directory` below each of `usable_roots`, or itself if it is absolute and lies below one of them. Throws
// InvalidInputError if a result would lie outside all `roots`.
PathList resolve_export_directories(const std::filesystem::path& directory, const PathList& roots,
                                    const PathList& usable_roots,
                                    const PathResolver& resolve_path = io::resolve_existing_prefix);

struct FoundExports {
  // Each follows its subdirectories.
  PathList directories;
  // One for each directory that could not be read, and so may hide an export.
  std::vector<std::string> errors;
};

// Returns the directories that an unexport selects, if `directory` is its directory below one root. Follows no symbolic
// link.
FoundExports find_exports(const std::filesystem::path& directory, const pb::ExportTask& task);

}  // namespace pipesort::worker
