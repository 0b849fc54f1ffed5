#include "worker/tasks/root_paths.h"

#include <fnmatch.h>

#include <algorithm>
#include <span>

#include "io/paths.h"
#include "storage/files/file_store.h"
#include "storage/input_selection.h"
#include "util/concurrency/wait.h"
#include "util/natural_order.h"
#include "util/utf8.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

// Also ends a cycle of symbolic links.
constexpr std::size_t kMaxDirectoryDepth = 32;

// Of a string in a growing vector.
constexpr std::size_t kEntryOverheadBytes = 80;

using Components = std::span<const std::string>;

std::vector<std::string> split_path(const fs::path& path) {
  std::vector<std::string> components;
  for (const fs::path& component : path.relative_path()) {
    if (!component.empty() && component != ".") components.push_back(component.string());
  }
  return components;
}

bool has_wildcard(const std::string& component) { return component.find_first_of("*?[\\") != std::string::npos; }

bool is_match(const std::string& pattern, const std::string& name) {
  return pattern == name || ::fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

// Returns the components of an absolute pattern, with symbolic links resolved in those before the first wildcard.
std::vector<std::string> resolve_literal_prefix(const std::vector<std::string>& components) {
  const auto first_wildcard = std::ranges::find_if(components, has_wildcard);
  fs::path prefix = "/";
  std::for_each(components.begin(), first_wildcard, [&](const std::string& component) { prefix /= component; });
  // A prefix that cannot be resolved gives an empty path, and so matches no root.
  std::vector<std::string> resolved = split_path(io::get_file_system().weakly_canonical(prefix).value_or(""));
  resolved.insert(resolved.end(), first_wildcard, components.end());
  return resolved;
}

bool starts_with_root(Components pattern, Components root) {
  return pattern.size() >= root.size() && std::ranges::equal(pattern.first(root.size()), root, is_match);
}

class GlobWalker {
 public:
  GlobWalker(const std::string& glob, const PathList& roots, pb::SkippedPaths& skipped, std::stop_token stop,
             const MemoryCallback& reserve_memory)
      : glob_(glob), roots_(roots), skipped_(skipped), stop_(std::move(stop)), reserve_memory_(reserve_memory) {}

  void walk_root(const fs::path& root, Components pattern) {
    // A root that has disappeared may be an unmounted disk, whose files would be left out silently.
    if (io::get_file_type(root) != S_IFDIR) {
      throw InvalidInputError(
          "import root {} is not a directory; mount its disk, or remove it from import_roots to import without its "
          "files",
          root.string());
    }
    root_ = &root;
    visit(root, pattern, 0);
  }

  std::vector<GlobMatch> take_matches() { return std::move(matches_); }

 private:
  // NOLINTNEXTLINE(misc-no-recursion): the depth is bounded by kMaxDirectoryDepth.
  void visit(const fs::path& path, Components pattern, std::size_t depth) {
    throw_if_cancelled(stop_);
    const mode_t type = get_type(path);
    if (type == 0) return;
    if (type != S_IFDIR) {
      if (pattern.empty()) add_match(path, type);
      return;
    }
    if (depth == kMaxDirectoryDepth) {
      throw InvalidInputError("directory {:?} exceeds max_depth={}", path.string(), kMaxDirectoryDepth);
    }
    if (pattern.size() <= 1) storage::reject_unfinished_directory(path);
    if (!pattern.empty() && !has_wildcard(pattern.front())) {
      return visit(path / pattern.front(), pattern.subspan(1), depth + 1);
    }
    for (const std::string& name : list_names(path, pattern)) {
      if (storage::is_skipped_name(name)) {
        storage::add_skipped_path(skipped_, path / name);
      } else {
        visit(path / name, pattern.subspan(pattern.empty() ? 0 : 1), depth + 1);
      }
    }
  }

  // Follows a symbolic link if its target exists and is below a root.
  mode_t get_type(const fs::path& path) const {
    const mode_t entry_type = io::get_entry_type(path);
    if (entry_type != S_IFLNK) return entry_type;
    if (!is_below_roots(path, roots_) || !io::is_present(path)) {
      throw InvalidInputError("path {:?} is a symbolic link whose target is missing or outside the import roots",
                              path.string());
    }
    return io::get_file_type(path);
  }

  // Returns a list instead of an iterator, so that the walk holds one descriptor at a time.
  std::vector<std::string> list_names(const fs::path& directory, Components pattern) const {
    std::vector<std::string> names;
    const auto add_name = [&](std::string name) {
      if (!pattern.empty() && !is_match(pattern.front(), name)) return;
      reserve_memory_(name.size() + kEntryOverheadBytes);
      names.push_back(std::move(name));
    };
    if (io::get_file_system().scandir(directory, add_name) != 0) io::throw_errno("list", directory);
    return names;
  }

  void add_match(const fs::path& path, mode_t type) {
    if (type != S_IFREG) throw InvalidInputError("path {:?} is not a regular file", path.string());
    storage::reject_unfinished_file(path, glob_);
    for (const std::string& text : {path.string(), io::resolve_path(path).string()}) {
      if (replace_invalid_utf8(text) != text) {
        throw InvalidInputError("path {:?} is not valid UTF-8; rename the file", text);
      }
    }
    if (matches_.size() == kMaxMatchCount) {
      throw InvalidInputError("the pattern matches more than max_file_count={} files on one worker", kMaxMatchCount);
    }
    reserve_memory_(path.native().size() + kEntryOverheadBytes);
    matches_.push_back({path, root_});
  }

  const std::string& glob_;
  const PathList& roots_;
  pb::SkippedPaths& skipped_;
  const std::stop_token stop_;
  const MemoryCallback& reserve_memory_;
  const fs::path* root_ = nullptr;
  std::vector<GlobMatch> matches_;
};

void walk_roots(GlobWalker& walker, const std::string& pattern, const PathList& roots) {
  const std::vector<std::string> components = split_path(pattern);
  if (!pattern.starts_with('/')) {
    for (const fs::path& root : roots) walker.walk_root(root, components);
    return;
  }
  const std::vector<std::string> resolved_components = resolve_literal_prefix(components);
  for (const fs::path& root : roots) {
    const std::vector<std::string> root_components = split_path(root);
    for (const Components candidate : {Components(components), Components(resolved_components)}) {
      if (!starts_with_root(candidate, root_components)) continue;
      walker.walk_root(root, candidate.subspan(root_components.size()));
      break;
    }
  }
}

}  // namespace

bool is_below_roots(const fs::path& path, const PathList& roots) {
  const fs::path resolved = io::resolve_existing_prefix(path);
  return std::ranges::any_of(roots, [&](const fs::path& root) { return storage::is_within_directory(resolved, root); });
}

std::vector<GlobMatch> match_glob(const std::string& pattern, const PathList& roots, pb::SkippedPaths& skipped,
                                  const std::stop_token& stop, const MemoryCallback& reserve_memory) {
  GlobWalker walker(pattern, roots, skipped, stop, reserve_memory);
  try {
    walk_roots(walker, pattern, roots);
  } catch (const IoError& error) {
    throw InvalidInputError("{}", error.what());
  }
  std::vector<GlobMatch> matches = walker.take_matches();
  std::ranges::sort(matches, NaturalLess(), &GlobMatch::path);
  // Nested roots give the same path twice.
  const auto has_same_path = [](const GlobMatch& left, const GlobMatch& right) { return left.path == right.path; };
  matches.erase(std::unique(matches.begin(), matches.end(), has_same_path), matches.end());
  return matches;
}

}  // namespace pipesort::worker
