#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "proto/dataset.pb.h"
#include "storage/files/root_calls.h"

// Resolves users' paths below a worker's import and export roots. Roots must be absolute and free of
// symbolic links. All functions are thread-safe.
namespace pipesort::worker {

using PathList = std::vector<std::filesystem::path>;

// The prefixes of a client's token, each absolute or relative to any root. None means no limit.
using PathPrefixes = google::protobuf::RepeatedPtrField<std::string>;

// Returns the first of `roots` that is `resolved_path` or an ancestor of it, or null.
const std::filesystem::path* find_containing_root(const std::filesystem::path& resolved_path, const PathList& roots);

// Returns whether `path` is a root or an ancestor of one, and so a directory whose path has no symbolic links.
bool leads_to_root(const std::filesystem::path& path, const PathList& roots);

// Resolves the symbolic links of `path` on its way to a root. It does not access a root, which may hang.
std::filesystem::path resolve_outside_path(const std::filesystem::path& path, const PathList& roots);

// Returns whether `path`, with its symbolic links resolved, is one of `roots` or lies below one. It need not exist.
bool is_below_roots(const std::filesystem::path& path, const PathList& roots);

// Throws RefusedError unless `resolved_path` begins with one of `prefixes`. It must have no symbolic links, and end
// with a slash if it is a directory.
void require_path_prefix(const std::filesystem::path& resolved_path, const PathList& roots,
                         const PathPrefixes& prefixes);

}  // namespace pipesort::worker
