#pragma once

#include <functional>
#include <stop_token>

#include "worker/tasks/root_paths.h"

// Matches users' patterns below a worker's import roots. All functions are thread-safe.
namespace pipesort::worker {

// Bounds the size of a task report.
inline constexpr std::size_t kMaxMatchCount = 200'000;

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
