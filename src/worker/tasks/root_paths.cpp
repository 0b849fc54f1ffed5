#include "worker/tasks/root_paths.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "io/paths.h"
#include "storage/files/export_generation_path.h"
#include "storage/files/file_store.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

// Resolves the symbolic links of one path on its way to a root. It does not access a root, which may hang.
class OutsidePathResolver {
 public:
  explicit OutsidePathResolver(const PathList& roots) : roots_(roots) {}

  // NOLINTNEXTLINE(misc-no-recursion): the depth is bounded by kMaxLinkCount.
  fs::path resolve_path(const fs::path& path) {
    if (leads_to_root(path, roots_)) return path;
    if (std::optional<fs::path> resolved = io::get_file_system().weakly_canonical(path)) return *std::move(resolved);
    // A link may lead below an unreadable directory of a root, which the walk has to report.
    const std::optional<fs::path> target = errno == EACCES ? io::get_file_system().readlink(path) : std::nullopt;
    if (!target || ++link_count_ > kMaxLinkCount) return path;
    return fs::path(resolve_prefix(path.parent_path() / *target / "")).lexically_normal().parent_path();
  }

  // Resolves the links of an absolute prefix up to the root that it enters. A client can create those below it.
  // NOLINTNEXTLINE(misc-no-recursion): see resolve_path().
  std::string resolve_prefix(const fs::path& prefix) {
    fs::path path;
    for (const fs::path& component : prefix.parent_path()) {
      const bool is_in_root = find_containing_root(path, roots_) != nullptr;
      path /= component;
      if (!is_in_root) path = resolve_path(path);
    }
    return path / prefix.filename();
  }

 private:
  // The kernel's limit. It reports EACCES instead of ELOOP for a cycle through an unreadable directory.
  static constexpr int kMaxLinkCount = 40;

  const PathList& roots_;
  int link_count_ = 0;
};

}  // namespace

const fs::path* find_containing_root(const fs::path& resolved_path, const PathList& roots) {
  const auto root =
      std::ranges::find_if(roots, std::bind_front(storage::is_within_directory, std::cref(resolved_path)));
  return root == roots.end() ? nullptr : &*root;
}

bool leads_to_root(const fs::path& path, const PathList& roots) {
  return std::ranges::any_of(roots, [&](const fs::path& root) { return storage::is_within_directory(root, path); });
}

fs::path resolve_outside_path(const fs::path& path, const PathList& roots) {
  return OutsidePathResolver(roots).resolve_path(path);
}

bool is_below_roots(const fs::path& path, const PathList& roots) {
  return find_containing_root(io::resolve_existing_prefix(path), roots) != nullptr;
}

void require_path_prefix(const fs::path& resolved_path, const PathList& roots, const PathPrefixes& prefixes) {
  if (prefixes.empty()) return;
  const fs::path visible_path = storage::strip_containers(resolved_path);
  const auto is_prefix = [&](const std::string& prefix) {
    if (prefix.starts_with('/'))
      return visible_path.native().starts_with(OutsidePathResolver(roots).resolve_prefix(prefix));
    return std::ranges::any_of(
        roots, [&](const fs::path& root) { return visible_path.native().starts_with((root / prefix).native()); });
  };
  if (std::ranges::any_of(prefixes, is_prefix)) return;
  throw RefusedError("a symbolic link leads to {:?}, but the client's token permits only the prefixes [{}]",
                     visible_path.string(), fmt::join(prefixes, ", "));
}

}  // namespace pipesort::worker
