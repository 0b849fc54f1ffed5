#pragma once

#include <filesystem>

#include "proto/export.pb.h"
#include "worker/tasks/root_paths.h"

// Finds the exports that a request names. Functions throw IoError, and are thread-safe.
namespace pipesort::worker {

// Resolves the symbolic links of the absolute `path`, except for the link of an export in its last component. The
// result need not exist, and has no trailing slash.
std::filesystem::path resolve_export_path(std::filesystem::path path);

// `path` lies below one of `roots`.
pb::ExportPath describe_export_path(const std::filesystem::path& path, const PathList& roots);

// Returns the exports at the resolved `path` below one of `roots`, or with `task.max_unix_ms` also those below it. The
// result has a skip reason for each directory below it that cannot be read. Throws RefusedError if an export lies
// outside the task's prefixes.
pb::ExportResult list_exports(const std::filesystem::path& path, const PathList& roots, const pb::ExportTask& task,
                              const PathList& later_paths);

}  // namespace pipesort::worker
