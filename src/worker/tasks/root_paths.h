#pragma once

#include <filesystem>
#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "proto/dataset.pb.h"
#include "storage/files/root_calls.h"

// Resolves users' paths and patterns below a worker's import and export roots. Roots must be absolute and free of
// symbolic links. All functions are thread-safe.
namespace pipesort::worker {

// Bounds the size of a task report.
inline constexpr std::size_t kMaxMatchCount = 200'000;

using PathList = std::vector<std::filesystem::path>;

// The prefixes of a client's token, each absolute or relative to any root. None means no limit.
using PathPrefixes = google::protobuf::RepeatedPtrField<std::string>;

struct GlobMatch {
  // Absolute, with symbolic links not resolved. A std::filesystem::path would also store each component.
  std::string path;
  // One of the roots that were passed to match_glob().
  const std::filesystem::path* root = nullptr;
};

// Called before that many more bytes of heap memory are used.
using MemoryCallback = std::function<void(std::size_t size)>;

using RootCallback = std::function<void(const std::filesystem::path& root)>;

// `pattern` is one component, which may use *, ? and [...]. It also matches the name that it spells.
bool matches_glob_component(const std::string& pattern, const std::string& name);

// Returns whether `path`, with its symbolic links resolved, is one of `roots` or lies below one. It need not exist.
bool is_below_roots(const std::filesystem::path& path, const PathList& roots);

// Throws RefusedError unless `resolved_path` begins with one of `prefixes`. It must have no symbolic links, and end
// with a slash if it is a directory.
void require_path_prefix(const std::filesystem::path& resolved_path, const PathList& roots,
                         const PathPrefixes& prefixes);

// Returns the regular files that `pattern` matches below the roots of `calls`, in natural order of their paths. A
// relative pattern is matched below each root; an absolute one matches nothing outside the roots. Components may use *,
// ? and [...], and a directory stands for all files below it. Wildcards and directories skip names that start with '_'
// or '.', and add them to `skipped`. Throws InvalidInputError for a match that cannot be read, is unfinished, is
// neither file nor directory, leaves the roots through a symbolic link or is not UTF-8, and above kMaxMatchCount
// matches. Throws CancelledError, and RefusedError for a symbolic link that leaves `prefixes`. If `on_unusable_root` is
// set, it is called in the handler of any IoError, which then ends only the walk of that root. `on_entered_root` is
// called for each root that the walk enters, also through a symbolic link.
std::vector<GlobMatch> match_glob(
    const std::string& pattern, const storage::RootCalls& calls, pb::SkippedPaths& skipped, const std::stop_token& stop,
    const MemoryCallback& reserve_memory = [](std::size_t) {}, const PathPrefixes& prefixes = {},
    const RootCallback& on_unusable_root = {}, const RootCallback& on_entered_root = {});

}  // namespace pipesort::worker
