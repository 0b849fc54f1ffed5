#pragma once

#include <filesystem>
#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "proto/dataset.pb.h"

// Resolves users' paths and patterns below a worker's import and export roots. Roots must be absolute and free of
// symbolic links. All functions are thread-safe.
namespace pipesort::worker {

// Bounds the size of a task report.
inline constexpr std::size_t kMaxMatchCount = 200'000;

using PathList = std::vector<std::filesystem::path>;

struct GlobMatch {
  // Absolute, with symbolic links not resolved. A std::filesystem::path would also store each component.
  std::string path;
  // One of the roots that were passed to match_glob().
  const std::filesystem::path* root = nullptr;
};

// Called before that many more bytes of heap memory are used.
using MemoryCallback = std::function<void(std::size_t size)>;

// Returns whether `path`, with its symbolic links resolved, is one of `roots` or lies below one. It need not exist.
bool is_below_roots(const std::filesystem::path& path, const PathList& roots);

// Returns the regular files that `pattern` matches below `roots`, in natural order of their paths. A relative pattern
// is matched below each root; an absolute one matches nothing outside the roots. Components may use *, ? and [...], and
// a directory stands for all files below it. Wildcards and directories skip names that start with '_' or '.', and add
// them to `skipped`. Throws InvalidInputError for a match that cannot be read, is unfinished, is neither file nor
// directory, leaves the roots through a symbolic link or is not UTF-8, and above kMaxMatchCount matches. Throws
// CancelledError.
std::vector<GlobMatch> match_glob(
    const std::string& pattern, const PathList& roots, pb::SkippedPaths& skipped, const std::stop_token& stop,
    const MemoryCallback& reserve_memory = [](std::size_t) {});

}  // namespace pipesort::worker
