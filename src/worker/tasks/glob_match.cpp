#include "worker/tasks/glob_match.h"

#include <fnmatch.h>

#include <algorithm>
#include <clocale>
#include <set>
#include <span>

#include "io/paths.h"
#include "storage/files/export_generation_path.h"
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

// The paths outside the roots that an absolute pattern may match on its way to one.
constexpr std::size_t kMaxOutsidePathCount = 100'000;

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

bool starts_with_root(Components pattern, Components root) {
  return pattern.size() >= root.size() && std::ranges::equal(pattern.first(root.size()), root, matches_glob_component);
}

// Forwards to a MemoryCallback until it is disconnected, because an abandoned walk outlives its task. Thread-safe.
class MemoryRelay {
 public:
  explicit MemoryRelay(MemoryCallback callback) : callback_(std::move(callback)) {}

  void reserve_memory(std::size_t size) {
    // Otherwise a wait for the memory of a sort would make the root count as hung.
    const io::ScopedCallCounterSuspension suspension;
    const MutexLock lock(mutex_);
    if (!callback_) throw CancelledError("the listing has been abandoned");
    callback_(size);
  }

  void disconnect() {
    const MutexLock lock(mutex_);
    callback_ = nullptr;
  }

 private:
  Mutex mutex_;
  MemoryCallback callback_ GUARDED_BY(mutex_);
};

struct GlobRequest {
  std::string glob;
  PathList roots;
  PathPrefixes prefixes;
  std::stop_token stop;
  bool skips_failed_disks = false;
};

// Walks below one root, as a call of that root's queue.
class RootWalker {
 public:
  struct Result {
    std::vector<std::string> paths;
    pb::SkippedPaths skipped;
    std::set<fs::path> entered_roots;
    // The last IoError. Any but a DiskFailedError has ended the walk.
    std::exception_ptr error;
  };

  RootWalker(GlobRequest request, fs::path root, std::shared_ptr<MemoryRelay> memory, std::size_t max_match_count)
      : request_(std::move(request)),
        root_(std::move(root)),
        memory_(std::move(memory)),
        max_match_count_(max_match_count) {}

  // `path` is the root, or lies below it. Call it once.
  Result walk_path(const fs::path& path, Components pattern) {
    try {
      require_permissions(path, F_OK);
      // A root that has disappeared may be an unmounted disk, whose files would be left out silently.
      if (io::get_file_type(root_) != S_IFDIR) {
        throw IoError(
            "import root {} is not a directory; mount its disk, or remove it from import_roots to import without its "
            "files",
            root_.string());
      }
      if (path != root_) validate_link_target(path);
      visit(path, pattern, 0);
    } catch (const IoError&) {
      result_.error = std::current_exception();
    }
    return std::move(result_);
  }

 private:
  // NOLINTNEXTLINE(misc-no-recursion): the depth is bounded by kMaxDirectoryDepth.
  void visit(const fs::path& path, Components pattern, std::size_t depth) {
    throw_if_cancelled(request_.stop);
    const mode_t type = get_type(path);
    if (type == 0) return;
    if (type != S_IFDIR) {
      if (pattern.empty()) add_match(path, type);
      return;
    }
    if (depth == kMaxDirectoryDepth) {
      throw InvalidInputError("directory {:?} exceeds max_depth={}", path.string(), kMaxDirectoryDepth);
    }
    record_entered_roots(io::resolve_existing_prefix(path));
    const bool is_literal = !pattern.empty() && !has_wildcard(pattern.front());
    require_permissions(path, is_literal ? X_OK : R_OK | X_OK);
    // The writer of a directory also writes its subdirectories. Those of a root have unrelated writers.
    if (path != root_ || !is_literal || pattern.size() == 1) storage::reject_unfinished_directory(path);
    if (is_literal) return visit(path / pattern.front(), pattern.subspan(1), depth + 1);
    for (const std::string& name : list_names(path, pattern)) {
      if (storage::is_skipped_name(name)) {
        storage::add_skipped_path(result_.skipped, path / name);
        continue;
      }
      try {
        visit(path / name, pattern.subspan(pattern.empty() ? 0 : 1), depth + 1);
      } catch (const io::DiskFailedError&) {
        // The other entries may lie on other volumes.
        if (!request_.skips_failed_disks) throw;
        result_.error = std::current_exception();
      }
    }
  }

  void record_entered_roots(const fs::path& resolved_directory) {
    for (const fs::path& root : request_.roots) {
      if (storage::is_within_directory(resolved_directory, root)) result_.entered_roots.insert(root);
    }
  }

  // Throws InvalidInputError if `path` lacks the permissions `mode`.
  static void require_permissions(const fs::path& path, int mode) {
    if (io::get_file_system().access(path, mode) == 0 || errno != EACCES) return;
    throw InvalidInputError("cannot list {}: {}", path.string(), describe_errno());
  }

  // Follows a symbolic link if its target exists and is below a root. Returns 0 for a missing path.
  mode_t get_type(const fs::path& path) {
    const mode_t entry_type = io::get_entry_type(path);
    if (entry_type != S_IFLNK) return entry_type;
    require_permissions(path, F_OK);
    if (io::get_file_system().access(path, F_OK) != 0 && errno == ELOOP) {
      throw InvalidInputError("path {:?} is a cycle of symbolic links", path.string());
    }
    if (!is_below_roots(path, request_.roots) || !io::is_present(path)) {
      throw InvalidInputError("path {:?} is a symbolic link whose target is missing or outside the import roots",
                              path.string());
    }
    validate_link_target(io::resolve_path(path));
    return io::get_file_type(path);
  }

  void validate_link_target(const fs::path& resolved_path) const {
    require_path_prefix(io::get_file_type(resolved_path) == S_IFDIR ? resolved_path / "" : resolved_path,
                        request_.roots, request_.prefixes);
    const fs::path* root = find_containing_root(resolved_path, request_.roots);
    for (fs::path parent = resolved_path.parent_path();
         root != nullptr && parent.native().size() > root->native().size(); parent = parent.parent_path()) {
      storage::reject_unfinished_directory(parent);
    }
  }

  // Returns a list instead of an iterator, so that the walk holds one descriptor at a time.
  std::vector<std::string> list_names(const fs::path& directory, Components pattern) const {
    std::vector<std::string> names;
    const auto add_name = [&](std::string name) {
      if (!pattern.empty() && !matches_glob_component(pattern.front(), name)) return;
      memory_->reserve_memory(name.size() + kEntryOverheadBytes);
      names.push_back(std::move(name));
    };
    if (io::get_file_system().scandir(directory, add_name) != 0) io::throw_errno("list", directory);
    return names;
  }

  void add_match(const fs::path& path, mode_t type) {
    if (type != S_IFREG) throw InvalidInputError("path {:?} is not a regular file", path.string());
    storage::reject_unfinished_file(path, request_.glob);
    for (const std::string& text : {path.string(), io::resolve_path(path).string()}) {
      if (replace_invalid_utf8(text) != text) {
        throw InvalidInputError("path {:?} is not valid UTF-8; rename the file", text);
      }
    }
    if (result_.paths.size() == max_match_count_) {
      throw InvalidInputError("the pattern matches more than max_file_count={} files on one worker", kMaxMatchCount);
    }
    memory_->reserve_memory(path.native().size() + kEntryOverheadBytes);
    result_.paths.push_back(path);
  }

  const GlobRequest request_;
  const fs::path root_;
  const std::shared_ptr<MemoryRelay> memory_;
  const std::size_t max_match_count_;
  Result result_;
};

class GlobWalker {
 public:
  GlobWalker(GlobRequest request, const storage::RootCalls& calls, pb::SkippedPaths& skipped,
             const MemoryCallback& reserve_memory, const RootCallback& on_unusable_root,
             const RootCallback& on_entered_root)
      : request_(std::move(request)),
        calls_(calls),
        skipped_(skipped),
        memory_(std::make_shared<MemoryRelay>(reserve_memory)),
        on_unusable_root_(on_unusable_root),
        on_entered_root_(on_entered_root) {}
  GlobWalker(const GlobWalker&) = delete;
  GlobWalker& operator=(const GlobWalker&) = delete;
  ~GlobWalker() { memory_->disconnect(); }

  void walk_root(const fs::path& root, Components pattern) { walk_path(root, root, pattern); }

  // `path` is `root`, or lies below it.
  void walk_path(const fs::path& root, const fs::path& path, Components pattern) {
    try {
      const auto walker = std::make_shared<RootWalker>(request_, root, memory_, kMaxMatchCount - matches_.size());
      RootWalker::Result result =
          calls_.run(root, [walker, path, components = std::vector(pattern.begin(), pattern.end())] {
            return walker->walk_path(path, components);
          });
      for (std::string& match : result.paths) matches_.push_back({std::move(match), &root});
      storage::merge_skipped_paths(skipped_, result.skipped, "");
      if (on_entered_root_) std::ranges::for_each(result.entered_roots, on_entered_root_);
      if (result.error) std::rethrow_exception(result.error);
    } catch (const IoError&) {
      if (!on_unusable_root_) throw;
      on_unusable_root_(root);
    }
  }

  std::vector<GlobMatch> take_matches() { return std::move(matches_); }

 private:
  const GlobRequest request_;
  const storage::RootCalls& calls_;
  pb::SkippedPaths& skipped_;
  const std::shared_ptr<MemoryRelay> memory_;
  const RootCallback& on_unusable_root_;
  const RootCallback& on_entered_root_;
  std::vector<GlobMatch> matches_;
};

// Expands an absolute pattern as a shell does, until it enters a root, which any component may do through a symbolic
// link. `walked_roots` are those whose own paths the pattern matches.
void walk_linked_roots(GlobWalker& walker, Components pattern, const PathList& roots, const PathList& walked_roots) {
  std::set<std::string> paths = {"/"};
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    std::set<std::string> next_paths;
    const auto add_path = [&](const fs::path& path) {
      const fs::path resolved = resolve_outside_path(path, roots);
      const bool is_outside = find_containing_root(resolved, roots) == nullptr && !leads_to_root(resolved, roots);
      if (is_outside && io::probe_file_type(resolved) == S_IFREG) return;
      next_paths.insert(resolved);
      if (next_paths.size() <= kMaxOutsidePathCount) return;
      throw InvalidInputError("the pattern matches more than max_path_count={} paths outside the import roots",
                              kMaxOutsidePathCount);
    };
    for (const fs::path directory : paths) {
      if (!has_wildcard(pattern[index])) {
        add_path(directory / pattern[index]);
        continue;
      }
      // Like a shell, it finds nothing in what it cannot list.
      io::get_file_system().scandir(directory, [&](const std::string& name) {
        if (matches_glob_component(pattern[index], name)) add_path(directory / name);
      });
    }
    std::erase_if(next_paths, [&](const fs::path& path) {
      const fs::path* root = find_containing_root(path, roots);
      const bool is_walked = std::ranges::count(walked_roots, path) > 0 && split_path(path).size() == index + 1;
      if (root != nullptr && !is_walked) walker.walk_path(*root, path, pattern.subspan(index + 1));
      return root != nullptr;
    });
    paths = std::move(next_paths);
  }
  // A directory stands for the roots below it.
  for (const fs::path& root : roots) {
    const auto contains_root = [&](const fs::path& directory) { return storage::is_within_directory(root, directory); };
    if (std::ranges::any_of(paths, contains_root)) walker.walk_root(root, {});
  }
}

void walk_roots(GlobWalker& walker, const std::string& pattern, const PathList& roots) {
  const std::vector<std::string> components = split_path(pattern);
  if (!pattern.starts_with('/')) {
    for (const fs::path& root : roots) walker.walk_root(root, components);
    return;
  }
  PathList walked_roots;
  for (const fs::path& root : roots) {
    const std::vector<std::string> root_components = split_path(root);
    if (!starts_with_root(components, root_components)) continue;
    walker.walk_root(root, Components(components).subspan(root_components.size()));
    walked_roots.push_back(root);
  }
  if (walked_roots.size() < roots.size()) walk_linked_roots(walker, components, roots, walked_roots);
}

}  // namespace

bool matches_glob_component(const std::string& pattern, const std::string& name) {
  // In the C locale, ? and [...] would match one byte of a character.
  static const locale_t kUtf8Locale = ::newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  locale_t previous_locale = ::uselocale(kUtf8Locale);
  const int result = ::fnmatch(pattern.c_str(), name.c_str(), 0);
  ::uselocale(previous_locale);
  return result == 0 || pattern == name;
}

std::vector<GlobMatch> match_glob(const std::string& pattern, const storage::RootCalls& calls,
                                  pb::SkippedPaths& skipped, const std::stop_token& stop,
                                  const MemoryCallback& reserve_memory, const PathPrefixes& prefixes,
                                  const RootCallback& on_unusable_root, const RootCallback& on_entered_root) {
  const PathList& roots = calls.get_roots();
  GlobWalker walker({pattern, roots, prefixes, stop, static_cast<bool>(on_unusable_root)}, calls, skipped,
                    reserve_memory, on_unusable_root, on_entered_root);
  try {
    walk_roots(walker, pattern, roots);
  } catch (const IoError& error) {
    throw InvalidInputError("{}", error.what());
  }
  std::vector<GlobMatch> matches = walker.take_matches();
  // Nested roots give the same path twice. The outermost one counts, on every worker.
  std::ranges::sort(matches, [](const GlobMatch& left, const GlobMatch& right) {
    return left.path == right.path ? *left.root < *right.root : NaturalLess()(left.path, right.path);
  });
  const auto has_same_path = [](const GlobMatch& left, const GlobMatch& right) { return left.path == right.path; };
  matches.erase(std::unique(matches.begin(), matches.end(), has_same_path), matches.end());
  return matches;
}

}  // namespace pipesort::worker
