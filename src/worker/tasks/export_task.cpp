
#include <algorithm>

#include "io/disk/disk_set.h"
#include "io/file_system.h"
#include "io/paths.h"
#include "storage/files/file_store.h"
#include "storage/files/root_calls.h"
#include "util/utf8.h"
#include "worker/tasks/export_identity.h"
#include "worker/tasks/export_search.h"
#include "worker/tasks/export_writer.h"
#include "worker/tasks/root_disks.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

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

pb::DatasetTaskResult make_skip_result(const std::string& reason) {
  pb::DatasetTaskResult result;
  result.add_export_skip_reasons(replace_invalid_utf8(reason));
  return result;
}

struct DirectorySpace {
  std::uint64_t file_system_id = 0;
  std::uint64_t available_bytes = 0;
  std::uint64_t reclaimable_bytes = 0;
};

// Returns nothing if the file system reports no size. The directory need not exist.
std::optional<DirectorySpace> measure_space(const ExportDirectory& directory) {
  // First, so that no file is missed that a cleanup removes meanwhile.
  const std::uint64_t reclaimable_bytes = directory.count_reclaimable_bytes();
  fs::path path = directory.get_path();
  struct stat status {};
  while (io::get_file_system().stat(path, status) != 0) {
    if (errno != ENOENT) return std::nullopt;
    path = path.parent_path();
  }
  const io::SpaceBytes space = io::get_space_bytes(path);
  if (space.total == 0) return std::nullopt;
  return DirectorySpace{io::convert_status(status).file_system_id, space.available, reclaimable_bytes};
}

// Runs one step of an export on all directories of this worker. Its system calls run on the queues of the roots, in
// functions that own what they use.
class ExportStep {
 public:
  explicit ExportStep(TaskRun& run) : run_(run), task_(run.get_spec().export_()) {
    const WorkerContext& context = run.get_context();
    const bool is_unexport = task_.mode() == pb::ExportTask::unexport;
    if (context.export_roots.empty() && !is_unexport) {
      throw InvalidInputError("the worker's configuration has no export_roots");
    }
    PathList roots;
    for (const fs::path& root : context.export_roots) {
      try {
        if (!is_root_usable(*context.disks, calls_, root)) {
          throw IoError("{} is missing, or lies on a failed disk", root.string());
        }
        context.require_mounted_root(calls_, root);
        // It throws for a root in which no name can be looked up.
        if (const fs::path path = root / task_.directory(); storage::is_within_directory(path, root))
          resolve_existing_prefix(path);
        roots.push_back(root);
      } catch (const IoError& error) {
        if (may_hold_directory(root)) record_skip(error.what());
      }
    }
    const auto resolve_path = [this](const fs::path& path) { return resolve_existing_prefix(path); };
    for (fs::path& path : resolve_export_directories(task_.directory(), context.export_roots, roots, resolve_path)) {
      calls_.run(path, [path, all_roots = calls_.share_roots(), spec = run_.share_spec()] {
        require_path_prefix(path / "", *all_roots, spec->export_().path_prefixes());
      });
      if (task_.step() == pb::ExportTask::inspect) record_resolved_directory(path);
      if (is_unexport) {
        add_exports(path);
      } else {
        directories_.emplace_back(std::move(path), task_, context.name);
      }
    }
    if (task_.step() == pb::ExportTask::inspect && !is_unexport) refuse_later_removed_directories(roots);
  }

  void run(const std::stop_token& stop) {
    switch (task_.step()) {
      case pb::ExportTask::inspect:
        visit_directories(std::mem_fn(&ExportDirectory::inspect));
        if (task_.mode() != pb::ExportTask::unexport) record_available_space();
        return;
      case pb::ExportTask::check:
        return visit_directories(std::mem_fn(&ExportDirectory::list_completed_files));
      case pb::ExportTask::prepare:
        return visit_directories([stop](const ExportDirectory& directory) { directory.claim(stop); });
      case pb::ExportTask::write:
        return write_files(stop);
      case pb::ExportTask::retire:
        return retire_completed_exports();
      case pb::ExportTask::publish:
        return publish_files();
      case pb::ExportTask::complete:
        return write_markers();
      case pb::ExportTask::revoke:
        return clear_directories(&ExportDirectory::revoke, /*removes_directory=*/!task_.inspected_export_ids().empty());
      case pb::ExportTask::remove:
        return clear_directories(&ExportDirectory::remove, /*removes_directory=*/true);
      case pb::ExportTask::discard:
        return visit_directories(std::mem_fn(&ExportDirectory::remove_backups));
      case pb::ExportTask::list:
        // The constructor has listed them.
        return;
      default:
        throw InvalidInputError("export has unknown step={}", static_cast<int>(task_.step()));
    }
  }

 private:
  fs::path resolve_existing_prefix(const fs::path& path) const {
    return calls_.run(path, [path] { return io::resolve_existing_prefix(path); });
  }

  // An absolute directory lies below only one root.
  bool may_hold_directory(const fs::path& root) const {
    const fs::path directory = task_.directory();
    return directory.is_relative() || storage::is_within_directory(directory, root) ||
           storage::is_within_directory(root, directory) ||
           storage::is_within_directory(resolve_existing_prefix(directory), root);
  }

  void refuse_later_removed_directories(const PathList& roots) const {
    const auto get_prefix = [](const ExportDirectory& directory) { return directory.get_path() / ""; };
    for (const std::string& directory : task_.later_removed_directories()) {
      for (const fs::path& root : roots) {
        const fs::path removed_path =
            calls_.run(root / directory, [path = root / directory] { return io::resolve_dangling_links(path); });
        if (std::ranges::count(directories_, removed_path / "", get_prefix) > 0) {
          throw RefusedError("an unexport that was submitted after this job has removed directory={} under the path {}",
                             task_.directory(), directory);
        }
      }
    }
  }

  void record_resolved_directory(const fs::path& path) {
    pb::DatasetTaskResult result;
    for (const fs::path& root : run_.get_context().export_roots) {
      if (storage::is_within_directory(path, root))
        result.add_resolved_export_directories(path.lexically_relative(root));
    }
    run_.add_result(result);
  }

  // Records nothing if the space of any directory is unknown.
  void record_available_space() {
    pb::DatasetTaskResult result;
    auto& available_bytes = *result.mutable_export_available_bytes();
    for (const ExportDirectory& directory : directories_) {
      const std::optional<DirectorySpace> space = call_in_directory(directory, measure_space);
      if (!space) return;
      available_bytes.insert({space->file_system_id, space->available_bytes}).first->second += space->reclaimable_bytes;
    }
    run_.add_result(result);
  }

  void add_exports(const fs::path& directory) {
    const FoundExports found = calls_.run(
        directory, [directory, spec = run_.share_spec()] { return find_exports(directory, spec->export_()); });
    if (!found.errors.empty()) record_skip(found.errors.front());
    pb::DatasetTaskResult result;
    for (const fs::path& path : found.directories) {
      directories_.emplace_back(path, task_, run_.get_context().name);
      result.add_export_paths(path.lexically_relative(directory));
      if (task_.step() != pb::ExportTask::list) continue;
      if (const std::optional<std::uint64_t> hash =
              call_in_directory(directories_.back(), std::mem_fn(&ExportDirectory::hash_contents))) {
        (*result.mutable_held_exports())[*hash] = replace_invalid_utf8(*result.export_paths().rbegin());
      }
    }
    run_.add_result(result);
  }

  void record_skip(const std::string& reason) { run_.add_result(make_skip_result(reason)); }

  template <typename Function>
  std::invoke_result_t<Function, const ExportDirectory&> call_in_directory(const ExportDirectory& directory,
                                                                           Function function) const {
    // The directory refers to the spec.
    return calls_.run(directory.get_path(), [spec = run_.share_spec(), directory, function] {
      const io::ScopedSymlinkRefusal refusal(directory.refuses_symlinks());
      return function(directory);
    });
  }

  // `action` returns nothing, or a part of the task's result.
  template <typename Action>
  void run_action(const ExportDirectory& directory, Action action) {
    if constexpr (std::is_void_v<decltype(action(directory))>) {
      call_in_directory(directory, action);
    } else {
      run_.add_result(call_in_directory(directory, action));
    }
  }

  // Calls `action` for each directory. One in which a system call fails is left out, unless `is_required` holds for it.
  template <typename Action, typename Predicate>
  void visit_directories(Action action, Predicate is_required) {
    std::erase_if(directories_, [&](const ExportDirectory& directory) {
      std::string failure;
      try {
        run_action(directory, action);
        return false;
      } catch (const IoError& error) {
        failure = error.what();
      }
      if (is_required(directory)) throw IoError("{}", failure);
      record_skip(failure);
      return true;
    });
  }

  template <typename Action>
  void visit_directories(Action action) {
    visit_directories(action, [](const ExportDirectory&) { return false; });
  }

  static void require_claim(const ExportDirectory& directory) {
    if (!directory.is_claimed()) throw IoError("export directory {} is not prepared", directory.get_path().string());
  }

  // A root that was missing in the step retire still has the files of the old export.
  static void require_retirement(const ExportDirectory& directory) {
    if (!directory.is_retired()) throw IoError("export directory {} has missed a step", directory.get_path().string());
  }

  static std::vector<fs::path> list_written_paths(const pb::ExportTask& task, const ExportDirectory& directory) {
    std::vector<fs::path> paths(task.written_paths().begin(), task.written_paths().end());
    std::erase_if(paths, [&](const fs::path& path) { return path.parent_path() != directory.get_path(); });
    return paths;
  }

  bool has_written_files(const ExportDirectory& directory) const {
    return !list_written_paths(task_, directory).empty();
  }

  void require_written_files() const {
    for (const fs::path path : task_.written_paths()) {
      const bool is_usable = std::ranges::count(directories_, path.parent_path(), &ExportDirectory::get_path) > 0;
      if (!is_usable || !calls_.run(path, [path] { return io::is_accessible(path); })) {
        throw IoError("exported file {} has been lost", path.string());
      }
    }
  }

  void write_files(const std::stop_token& stop) {
    visit_directories(require_claim);
    for (const ExportDirectory& directory : directories_) {
      run_action(directory, [](const ExportDirectory& claimed) {
        if (!claimed.holds_confirmed_export()) claimed.remove_files();
      });
    }
    write_export_files(run_, calls_, directories_, stop);
  }

  void retire_completed_exports() {
    visit_directories(require_claim);
    visit_directories(std::mem_fn(&ExportDirectory::retire), std::bind_front(&ExportStep::has_written_files, this));
  }

  void publish_files() {
    visit_directories(require_retirement);
    visit_directories([spec = run_.share_spec()](const ExportDirectory& directory) {
      for (const fs::path& path : list_written_paths(spec->export_(), directory))
        directory.publish_file(path.filename());
      io::sync_directory(directory.get_path());
    });
    require_written_files();
  }

  void write_markers() {
    visit_directories(require_retirement);
    require_written_files();
    visit_directories(std::mem_fn(&ExportDirectory::complete), std::bind_front(&ExportStep::has_written_files, this));
  }

  // Leaves later exports, those of other jobs, and foreign files. A directory has no marker yet if its worker was lost
  // in the step prepare.
  void clear_directories(void (ExportDirectory::*clear)() const, bool removes_directory) {
    visit_directories([clear, removes_directory, roots = calls_.share_roots()](const ExportDirectory& directory) {
      const fs::path& path = directory.get_path();
      pb::DatasetTaskResult result;
      try {
        if (!io::is_present(path)) return result;
        const std::optional<std::int64_t> earlier_ctime_ms = find_marker_ctime_ms(path);
        (directory.*clear)();
        if (const auto ctime_ms = find_marker_ctime_ms(path); ctime_ms && ctime_ms != earlier_ctime_ms)
          result.add_export_marker_ctimes_ms(*ctime_ms);
        // This keeps a directory that is not empty.
        if (removes_directory && std::ranges::count(*roots, path) == 0) io::get_file_system().rmdir(path);
      } catch (const SupersededError& error) {
        // The later job may fail, and leave what this step is to remove. The ledger then repeats it.
        if (!directory.is_permanently_superseded()) return make_skip_result(error.what());
      } catch (const RefusedError&) {
        // The contents are not this job's.
      }
      return result;
    });
  }

  TaskRun& run_;
  const pb::ExportTask& task_;
  const storage::RootCalls calls_{*run_.get_context().disks, run_.get_context().export_roots};
  std::vector<ExportDirectory> directories_;
};

}  // namespace

void run_export_task(TaskRun& run, const std::stop_token& stop) { ExportStep(run).run(stop); }

}  // namespace pipesort::worker
