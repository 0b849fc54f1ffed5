#include <algorithm>
#include <map>
#include <set>

#include "io/disk/disk_set.h"
#include "io/file_system.h"
#include "io/paths.h"
#include "storage/files/export_generation_path.h"
#include "storage/files/file_store.h"
#include "storage/files/root_calls.h"
#include "util/logging.h"
#include "util/utf8.h"
#include "worker/tasks/export_directory.h"
#include "worker/tasks/export_generation.h"
#include "worker/tasks/export_listing.h"
#include "worker/tasks/export_writer.h"
#include "worker/tasks/object_export_task.h"
#include "worker/tasks/root_disks.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxRemovalPassCount = 4;

// A missing root outside the disk directories may be on an unmounted disk. Creating it would fill the file system of
// the mount point.
bool is_root_usable(const io::DiskSet& disks, const storage::RootCalls& calls, const fs::path& root) {
  const std::optional<dev_t> file_system_id = calls.run(root, [root] {
    struct stat status {};
    return io::get_file_system().stat(root, status) == 0 ? std::optional(status.st_dev) : std::nullopt;
  });
  bool has_failed_disk = false;
  bool has_usable_disk = false;
  for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
    const io::Disk& disk = disks.get_disk(index);
    if (storage::is_within_directory(root, disk.get_directory())) return disk.is_usable();
    if (disk.get_file_system_id() != file_system_id) continue;
    (disk.is_usable() ? has_usable_disk : has_failed_disk) = true;
  }
  return file_system_id && (has_usable_disk || !has_failed_disk) && find_failed_disk_of_root(disks, root) == nullptr;
}

// Returns the ID and the available bytes of the file system, or nothing if it reports no size. `path` need not exist.
std::optional<std::pair<std::uint64_t, std::uint64_t>> measure_space(fs::path path) {
  struct stat status {};
  while (io::get_file_system().stat(path, status) != 0) {
    if (errno != ENOENT) return std::nullopt;
    path = path.parent_path();
  }
  const io::SpaceBytes space = io::get_space_bytes(path);
  if (space.total == 0) return std::nullopt;
  return std::pair(io::convert_status(status).file_system_id, space.available);
}

// Throws RefusedError unless an export may put its link at `path`.
void require_replaceable_path(const fs::path& path, const PathList& roots) {
  struct statx status {};
  const bool is_mount_point = io::get_file_system().statx(path, STATX_TYPE, status) == 0 &&
                              (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  if (is_mount_point || std::ranges::count(roots, path) > 0) {
    throw RefusedError("export directory {} is {}, which cannot become a symbolic link; name a directory below it",
                       path.string(), is_mount_point ? "a mount point" : "an export root");
  }
  if (const mode_t type = io::get_file_type(path); type != 0 && type != S_IFDIR) {
    throw RefusedError("export directory {} exists, and is not a directory", path.string());
  }
  const fs::path generation_path = read_generation_link(path);
  refuse_foreign_entries(generation_path.empty() ? path : generation_path, path);
}

void clean_generation(const fs::path& path, pb::ExportGeneration::State state) {
  // The generation has been created under a path without links, so this one leads somewhere else.
  if (io::resolve_existing_prefix(path.parent_path()) != path.parent_path()) return;
  const GenerationDirectory generation(path);
  if (state == pb::ExportGeneration::committed) generation.commit();
  if (state == pb::ExportGeneration::abandoned) generation.roll_back();
  if (state == pb::ExportGeneration::removed) generation.remove();
}

void remove_plain_export(const fs::path& path, const PathList& roots, const pb::ExportTask& task) {
  if (io::get_entry_type(path) != S_IFDIR) return;
  const std::optional<CurrentMarker> marker = find_current_marker(path);
  if (!marker || std::ranges::count(task.plain_export_ids(), get_export_id(marker->content)) == 0) return;
  remove_exported_files(path);
  remove_export_marker(path);
  // This keeps a directory that is not empty.
  if (std::ranges::count(roots, path) == 0) io::get_file_system().rmdir(path);
}

// Runs one step of an export below all roots of this worker. Its system calls run on the queues of the roots, in
// functions that own what they use.
class ExportStep {
 public:
  explicit ExportStep(TaskRun& run) : run_(run), task_(run.get_spec().export_()) {}

  void run(const std::stop_token& stop) {
    check_roots();
    run_step(stop);
    pb::DatasetTaskResult result;
    *result.mutable_export_() = std::move(result_);
    run_.add_result(result);
  }

 private:
  void run_step(const std::stop_token& stop) {
    switch (task_.step()) {
      case pb::ExportTask::inspect:
      case pb::ExportTask::list:
        run_cleanups();
        return inspect_directories();
      case pb::ExportTask::prepare:
        return visit_paths([&](const fs::path& path) {
          call_at_path(path, [path, stop] { GenerationDirectory(path).create(stop); });
        });
      case pb::ExportTask::write:
        visit_paths([](const fs::path&) {});
        return write_export_files(run_, calls_, {result_.paths().begin(), result_.paths().end()}, stop);
      case pb::ExportTask::seal:
        return visit_paths([this](const fs::path& path) {
          call_at_path(path, [path, names = list_written_names(path)] { GenerationDirectory(path).seal(names); });
        });
      case pb::ExportTask::publish:
        return visit_paths(std::bind_front(&ExportStep::publish_directory, this));
      case pb::ExportTask::remove:
        run_object_cleanups(run_, stop);
        for (const auto& [path, reason] : run_cleanups()) record_skip(reason);
        return visit_paths([this](const fs::path& path) {
          remove_at_path(path, [path, roots = calls_.share_roots(), spec = run_.share_spec()] {
            remove_plain_export(path, *roots, spec->export_());
          });
        });
      default:
        throw InvalidInputError("export has unknown step={}", static_cast<int>(task_.step()));
    }
  }

  void check_roots() {
    const WorkerContext& context = run_.get_context();
    for (const fs::path& root : context.export_roots) {
      try {
        if (!is_root_usable(*context.disks, calls_, root)) {
          throw IoError("{} is missing, or lies on a failed disk", root.string());
        }
        context.require_mounted_root(calls_, root);
      } catch (const IoError& error) {
        root_failures_[root] = error.what();
      }
    }
  }

  // Throws IoError if `path` lies below an unusable root.
  void require_usable_root(const fs::path& path) const {
    const std::size_t index = calls_.find_root_index(path);
    if (index == calls_.get_roots().size()) throw IoError("{} is not below an export root", path.string());
    const auto failure = root_failures_.find(calls_.get_roots()[index]);
    if (failure != root_failures_.end()) throw IoError("{}", failure->second);
  }

  // `path` has been resolved, and checked against the token's prefixes, so no link may appear in it.
  template <typename Function>
  std::invoke_result_t<Function> call_at_path(const fs::path& path, Function function) const {
    return calls_.run(path, [function = std::move(function)] {
      const io::ScopedSymlinkRefusal refusal(true);
      return function();
    });
  }

  // A worker that shares the root, or another task, can make a removal fail by getting ahead of it.
  void remove_at_path(const fs::path& path, const std::function<void()>& remove) const {
    for (int pass = 1;; ++pass) {
      try {
        return call_at_path(path, remove);
      } catch (const IoError& error) {
        if (pass == kMaxRemovalPassCount || dynamic_cast<const io::DiskFailedError*>(&error) != nullptr) throw;
      }
    }
  }

  void record_skip(const std::string& reason) { result_.add_skip_reasons(replace_invalid_utf8(reason)); }

  // Returns the error of each generation's directory that remains.
  std::map<fs::path, std::string> run_cleanups() {
    std::map<fs::path, std::string> failures;
    for (const pb::ExportGeneration& cleanup : task_.cleanups()) {
      if (cleanup.has_objects()) continue;
      const std::size_t earlier_failure_count = failures.size();
      for (const fs::path& path : list_generation_paths(cleanup)) {
        try {
          require_usable_root(path);
          remove_at_path(path, [path, state = cleanup.state()] { clean_generation(path, state); });
        } catch (const IoError& error) {
          failures[path] = error.what();
        }
      }
      if (failures.size() == earlier_failure_count) result_.add_cleaned_ids(cleanup.id());
    }
    if (!failures.empty()) spdlog::warn("export_cleanup_failed error={}", quote_log_value(failures.begin()->second));
    for (const auto& [path, reason] : failures) blocked_paths_[storage::strip_containers(path)] = reason;
    return failures;
  }

  std::set<fs::path> list_generation_paths(const pb::ExportGeneration& generation) const {
    std::set<fs::path> paths;
    for (const std::string& path : generation.paths()) {
      // An absolute path replaces the root.
      for (const fs::path& root : calls_.get_roots()) {
        if (storage::is_within_directory(root / path, root)) paths.insert(root / path);
      }
    }
    return paths;
  }

  fs::path resolve_path(const fs::path& path) const {
    // An absolute path may enter a root through a link.
    if (calls_.find_root_index(path) < calls_.get_roots().size()) require_usable_root(path);
    return calls_.run(path, [path] { return resolve_export_path(path); });
  }

  // Returns the task's directory below each usable root, or itself if it is absolute.
  PathList resolve_directories() {
    const PathList& roots = calls_.get_roots();
    if (roots.empty() && !task_.is_unexport()) {
      throw InvalidInputError("the worker's configuration has no export_roots");
    }
    PathList paths;
    std::set<fs::path> requested_paths;
    for (const fs::path& root : roots) {
      if (!requested_paths.insert(root / task_.directory()).second) continue;
      try {
        const fs::path path = resolve_path(root / task_.directory());
        if (calls_.find_root_index(path) == roots.size()) {
          throw InvalidInputError("directory={} is not below an export root of the worker, such as {}",
                                  task_.directory(), roots.front().string());
        }
        if (storage::find_generation_id(path.native()) ||
            path.filename().native().starts_with(storage::kContainerPrefix)) {
          throw InvalidInputError("directory={} lies inside another export, or has a name that begins with {}",
                                  task_.directory(), storage::kContainerPrefix);
        }
        require_usable_root(path);
        if (std::ranges::count(paths, path) == 0) paths.push_back(path);
      } catch (const IoError& error) {
        record_skip(error.what());
      }
    }
    return paths;
  }

  PathList resolve_later_directories() const {
    PathList paths;
    for (const std::string& directory : task_.later_directories()) {
      for (const fs::path& root : calls_.get_roots()) {
        try {
          paths.push_back(resolve_path(root / directory));
        } catch (const IoError&) {
          // This task cannot use that path either.
        }
      }
    }
    return paths;
  }

  void inspect_directories() {
    const PathList later_paths = resolve_later_directories();
    bool is_space_known = !task_.is_unexport();
    for (const fs::path& path : resolve_directories()) {
      if (!task_.has_max_unix_ms() && std::ranges::count(later_paths, path) > 0) {
        throw RefusedError("a job that was submitted after this one has changed export directory {}", path.string());
      }
      try {
        // A stale removal could otherwise take the link of the new generation.
        if (!task_.is_unexport() && blocked_paths_.contains(path)) throw IoError("{}", blocked_paths_.at(path));
        result_.MergeFrom(
            call_at_path(path, [path, later_paths, roots = calls_.share_roots(), spec = run_.share_spec()] {
              require_path_prefix(path / "", *roots, spec->export_().path_prefixes());
              pb::ExportResult result = list_exports(path, *roots, spec->export_(), later_paths);
              if (!spec->export_().is_unexport()) require_replaceable_path(path, *roots);
              return result;
            }));
        const auto space =
            is_space_known ? call_at_path(path, [path] { return measure_space(path.parent_path()); }) : std::nullopt;
        is_space_known = space.has_value();
        if (space) (*result_.mutable_available_bytes())[space->first] = space->second;
        *result_.add_directories() = describe_export_path(path, calls_.get_roots());
      } catch (const IoError& error) {
        record_skip(error.what());
      }
    }
    if (!is_space_known) result_.clear_available_bytes();
  }

  std::vector<std::string> list_written_names(const fs::path& directory) const {
    std::vector<std::string> names;
    for (const fs::path path : task_.written_paths()) {
      if (path.parent_path() == directory) names.push_back(path.filename());
    }
    return names;
  }

  // Calls `action` for each of the task's paths. One at which a system call fails is skipped, unless it has files.
  void visit_paths(const std::function<void(const fs::path&)>& action) {
    for (const std::string& path : task_.paths()) {
      try {
        require_usable_root(path);
        action(path);
        result_.add_paths(path);
      } catch (const IoError& error) {
        if (!list_written_names(path).empty()) throw;
        record_skip(error.what());
      }
    }
  }

  void publish_directory(const fs::path& path) {
    const std::uint64_t part_id =
        call_at_path(path, [path, names = list_written_names(path), spec = run_.share_spec()] {
          for (const std::string& name : names) {
            if (!io::is_present(path / name)) throw IoError("exported file {} has been lost", (path / name).string());
          }
          const auto& export_ids = spec->export_().plain_export_ids();
          return GenerationDirectory(path).publish(spec->export_().marker(),
                                                   std::set(export_ids.begin(), export_ids.end()));
        });
    if (part_id != 0) result_.add_part_ids(part_id);
  }

  TaskRun& run_;
  const pb::ExportTask& task_;
  const storage::RootCalls calls_{*run_.get_context().disks, run_.get_context().export_roots};
  std::map<fs::path, std::string> root_failures_;
  // The paths of the links whose cleanup has failed, each with the error.
  std::map<fs::path, std::string> blocked_paths_;
  pb::ExportResult result_;
};

}  // namespace

void run_export_task(TaskRun& run, const std::stop_token& stop) {
  run.get_spec().export_().has_objects() ? run_object_export_task(run, stop) : ExportStep(run).run(stop);
}

}  // namespace pipesort::worker
