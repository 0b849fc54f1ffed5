#include "worker/tasks/export_listing.h"

#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <map>
#include <set>

#include "io/paths.h"
#include "storage/files/export_generation_path.h"
#include "storage/files/file_store.h"
#include "util/utf8.h"
#include "worker/tasks/export_directory.h"
#include "worker/tasks/export_generation.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

// Returns the directory of each generation in `parent_path`, with the links that lead to it.
std::map<fs::path, std::set<fs::path>> list_generations(const fs::path& parent_path,
                                                        const std::vector<std::string>& names) {
  std::map<fs::path, std::set<fs::path>> generations;
  for (const std::string& name : names) {
    if (!storage::parse_container_name(name) || io::get_entry_type(parent_path / name) != S_IFDIR) continue;
    for (const std::string& entry_name : io::list_names(parent_path / name)) {
      const fs::path path = parent_path / name / entry_name;
      if (!entry_name.starts_with(storage::kContainerPrefix) && io::get_entry_type(path) == S_IFDIR) generations[path];
    }
  }
  if (generations.empty()) return generations;
  for (const std::string& name : names) {
    const auto generation = generations.find(read_generation_link(parent_path / name));
    if (generation != generations.end()) generation->second.insert(parent_path / name);
  }
  return generations;
}

// mkfs creates this directory for root alone, so the worker cannot have exported into it.
bool is_private_lost_and_found(const fs::path& directory) {
  return directory.filename() == "lost+found" && io::get_file_system().access(directory, R_OK | X_OK) != 0 &&
         errno == EACCES;
}

class ExportLister {
 public:
  ExportLister(const fs::path& path, const PathList& roots, const pb::ExportTask& task, const PathList& later_paths)
      : path_(path), roots_(roots), task_(task), later_paths_(later_paths) {}

  pb::ExportResult list_exports() {
    if (std::ranges::count(roots_, path_) == 0) add_linked_generations();
    // A std::filesystem::path would also store each component.
    for (std::vector<std::string> paths = add_directory(path_); !paths.empty();) {
      const fs::path path = paths.back();
      paths.pop_back();
      try {
        std::ranges::move(add_directory(path), std::back_inserter(paths));
      } catch (const IoError& error) {
        result_.add_skip_reasons(replace_invalid_utf8(error.what()));
      }
    }
    // A plain export follows those inside it, so that it is empty when its turn for removal comes.
    std::reverse(result_.mutable_exports()->begin(), result_.mutable_exports()->end());
    return std::move(result_);
  }

 private:
  void add_linked_generations() {
    const fs::path parent_path = path_.parent_path();
    if (io::get_entry_type(parent_path) != S_IFDIR) return;
    for (const auto& [path, links] : list_generations(parent_path, io::list_names(parent_path))) {
      const bool has_own_name = path.filename() == path_.filename();
      // `cp -r` copies only the link.
      if (links.contains(path_) && links.size() > 1 && !has_own_name) {
        require_path_prefix(path / "", roots_, task_.path_prefixes());
        throw RefusedError("{} is no copy, but one of link_count={} links to the export {}; delete it with rm",
                           path_.string(), links.size(), path.string());
      }
      if (links.contains(path_) || (links.empty() && has_own_name)) {
        add_export(path, path_, !links.empty());
      } else if (has_own_name) {
        add_unselected_export(path);
      }
    }
  }

  // Returns the paths of the entries to search.
  std::vector<std::string> add_directory(const fs::path& directory) {
    if (io::get_entry_type(directory) != S_IFDIR || is_private_lost_and_found(directory)) return {};
    const std::optional<CurrentMarker> marker = find_current_marker(directory);
    if (marker && !marker->is_foreign()) add_export(directory, directory, std::nullopt);
    if (!task_.has_max_unix_ms()) return {};
    std::vector<std::string> names = io::list_names(directory);
    // No export has such a path, because its marker would be beyond the limit.
    std::erase_if(names, [&](const std::string& name) {
      return directory.native().size() + name.size() + std::strlen(kIncompleteMarkerName) + 2 >= PATH_MAX;
    });
    for (const auto& [path, links] : list_generations(directory, names)) {
      add_export(path, links.empty() ? storage::strip_containers(path) : *links.begin(), !links.empty());
    }
    std::vector<std::string> paths;
    for (const std::string& name : names) {
      if (!storage::parse_container_name(name) && !is_temporary_export_name(name)) paths.push_back(directory / name);
    }
    return paths;
  }

  // `has_link` is empty for a plain export.
  void add_export(const fs::path& path, const fs::path& visible_path, std::optional<bool> has_link) {
    require_path_prefix(path / "", roots_, task_.path_prefixes());
    pb::FoundExport found = describe_export(path, /*lists_files=*/task_.step() == pb::ExportTask::inspect);
    if (task_.has_max_unix_ms() && (std::cmp_greater(found.marker().attempt(), task_.max_unix_ms()) ||
                                    std::ranges::count(later_paths_, visible_path) > 0)) {
      return add_unselected_export(path);
    }
    *found.mutable_path() = describe_export_path(path, roots_);
    found.set_name(visible_path.lexically_relative(path_));
    found.set_is_selected(true);
    if (has_link) found.set_is_published(*has_link);
    *result_.add_exports() = std::move(found);
  }

  void add_unselected_export(const fs::path& path) {
    *result_.add_exports()->mutable_path() = describe_export_path(path, roots_);
  }

  const fs::path& path_;
  const PathList& roots_;
  const pb::ExportTask& task_;
  const PathList& later_paths_;
  pb::ExportResult result_;
};

}  // namespace

fs::path resolve_export_path(fs::path path) {
  // The kernel's limit.
  constexpr int kMaxLinkCount = 40;
  for (int link_count = 0; link_count < kMaxLinkCount; ++link_count) {
    while (path.has_relative_path() && (!path.has_filename() || path.filename() == ".")) path = path.parent_path();
    if (path.filename() == "..") return io::resolve_existing_prefix(path);
    path = io::resolve_existing_prefix(path.parent_path()) / path.filename();
    if (io::get_entry_type(path) != S_IFLNK || !read_generation_link(path).empty()) return path;
    path = path.parent_path() / io::get_file_system().readlink(path).value_or(path.filename());
  }
  throw InvalidInputError("path {} is a cycle of symbolic links", path.string());
}

pb::ExportPath describe_export_path(const fs::path& path, const PathList& roots) {
  pb::ExportPath description;
  description.set_absolute(path);
  const auto root = std::ranges::find_if(roots, std::bind_front(storage::is_within_directory, path));
  description.set_relative(path.lexically_relative(*root));
  return description;
}

pb::ExportResult list_exports(const fs::path& path, const PathList& roots, const pb::ExportTask& task,
                              const PathList& later_paths) {
  return ExportLister(path, roots, task, later_paths).list_exports();
}

}  // namespace pipesort::worker
