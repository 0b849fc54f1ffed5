
#include <algorithm>

#include "io/disk/disk_set.h"
#include "io/file_system.h"
#include "io/paths.h"
#include "storage/files/file_store.h"
#include "util/utf8.h"
#include "worker/tasks/export_search.h"
#include "worker/tasks/export_writer.h"
#include "worker/tasks/root_disks.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

// A missing root outside the disk directories may be on an unmounted disk. Creating it would fill the file system of
// the mount point.
bool is_root_usable(const io::DiskSet& disks, const fs::path& root) {
  struct stat status {};
  const bool exists = io::get_file_system().stat(root, status) == 0;
  bool has_failed_disk = false;
  bool has_usable_disk = false;
  for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
    const io::Disk& disk = disks.get_disk(index);
    if (storage::is_within_directory(root, disk.get_directory())) return disk.is_usable();
    if (disk.get_status().file_system_id() != status.st_dev) continue;
    (disk.is_usable() ? has_usable_disk : has_failed_disk) = true;
  }
  return exists && (has_usable_disk || !has_failed_disk) && find_failed_disk_of_root(disks, root) == nullptr;
}

// Runs one step of an export on all directories of this worker.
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
      if (is_root_usable(*context.disks, root)) {
        roots.push_back(root);
      } else if (may_hold_directory(root)) {
        record_skip(fmt::format("{} is missing, or lies on a failed disk", root.string()));
      }
    }
    for (fs::path& path : resolve_export_directories(task_.directory(), context.export_roots, roots)) {
      require_path_prefix(path / "", context.export_roots, task_.path_prefixes());
      if (is_unexport) {
        add_exports(path);
      } else {
        directories_.emplace_back(std::move(path), task_, context.name);
      }
    }
  }

  void run(const std::stop_token& stop) {
    switch (task_.step()) {
      case pb::ExportTask::inspect:
        return visit_directories([this](const ExportDirectory& directory) { run_.add_result(directory.inspect()); });
      case pb::ExportTask::check:
        return visit_directories(
            [this](const ExportDirectory& directory) { run_.add_result(directory.list_completed_files()); });
      case pb::ExportTask::prepare:
        return visit_directories([&](const ExportDirectory& directory) { directory.claim(stop); });
      case pb::ExportTask::write:
        return write_files(stop);
      case pb::ExportTask::retire:
        return retire_completed_exports();
      case pb::ExportTask::publish:
        return publish_files();
      case pb::ExportTask::complete:
        return write_markers();
      case pb::ExportTask::revoke:
        return clear_directories([this](const ExportDirectory& directory) {
          directory.revoke();
          if (!task_.inspected_export_ids().empty()) remove_empty_directory(directory);
        });
      case pb::ExportTask::remove:
        return clear_directories([this](const ExportDirectory& directory) {
          directory.remove();
          remove_empty_directory(directory);
        });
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
  // An absolute directory lies below only one root.
  bool may_hold_directory(const fs::path& root) const {
    const fs::path directory = task_.directory();
    return directory.is_relative() || is_below_roots(directory, {root}) || is_below_roots(root, {directory});
  }

  void add_exports(const fs::path& directory) {
    const FoundExports found = find_exports(directory, task_);
    if (!found.errors.empty()) record_skip(found.errors.front());
    pb::DatasetTaskResult result;
    for (const fs::path& path : found.directories) {
      directories_.emplace_back(path, task_, run_.get_context().name);
      result.add_export_paths(path.lexically_relative(directory));
      if (task_.step() != pb::ExportTask::list) continue;
      if (const std::optional<std::uint64_t> hash = directories_.back().hash_contents()) {
        (*result.mutable_held_exports())[*hash] = replace_invalid_utf8(*result.export_paths().rbegin());
      }
    }
    run_.add_result(result);
  }

  void record_skip(const std::string& reason) {
    pb::DatasetTaskResult result;
    result.add_export_skip_reasons(replace_invalid_utf8(reason));
    run_.add_result(result);
  }

  // Calls `action` for each directory. One in which a system call fails is left out, unless `is_required` holds for it.
  template <typename Action, typename Predicate>
  void visit_directories(Action action, Predicate is_required) {
    std::erase_if(directories_, [&](const ExportDirectory& directory) {
      std::string failure;
      try {
        action(directory);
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

  std::vector<fs::path> list_written_paths(const ExportDirectory& directory) const {
    std::vector<fs::path> paths(task_.written_paths().begin(), task_.written_paths().end());
    std::erase_if(paths, [&](const fs::path& path) { return path.parent_path() != directory.get_path(); });
    return paths;
  }

  bool has_written_files(const ExportDirectory& directory) const { return !list_written_paths(directory).empty(); }

  void require_written_files() const {
    for (const fs::path path : task_.written_paths()) {
      const bool is_usable = std::ranges::count(directories_, path.parent_path(), &ExportDirectory::get_path) > 0;
      if (!is_usable || !io::is_accessible(path)) {
        throw IoError("exported file {} has been lost", path.string());
      }
    }
  }

  void write_files(const std::stop_token& stop) {
    visit_directories(require_claim);
    for (const ExportDirectory& directory : directories_) {
      if (!directory.holds_confirmed_export()) directory.remove_files();
    }
    write_export_files(run_, directories_, stop);
  }

  void retire_completed_exports() {
    visit_directories(require_claim);
    visit_directories(std::mem_fn(&ExportDirectory::retire), std::bind_front(&ExportStep::has_written_files, this));
  }

  void publish_files() {
    visit_directories(require_retirement);
    visit_directories([&](const ExportDirectory& directory) {
      for (const fs::path& path : list_written_paths(directory)) directory.publish_file(path.filename());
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
  void clear_directories(const std::function<void(const ExportDirectory&)>& clear) {
    visit_directories([&](const ExportDirectory& directory) {
      try {
        if (io::is_present(directory.get_path())) clear(directory);
      } catch (const SupersededError& error) {
        // The later job may fail, and leave what this step is to remove. The ledger then repeats it.
        if (!directory.is_permanently_superseded()) record_skip(error.what());
      } catch (const RefusedError&) {
        return;
      }
    });
  }

  // Keeps a directory that is not empty, or is a root.
  void remove_empty_directory(const ExportDirectory& directory) const {
    if (std::ranges::count(run_.get_context().export_roots, directory.get_path()) > 0) return;
    io::get_file_system().rmdir(directory.get_path());
  }

  TaskRun& run_;
  const pb::ExportTask& task_;
  std::vector<ExportDirectory> directories_;
};

}  // namespace

void run_export_task(TaskRun& run, const std::stop_token& stop) { ExportStep(run).run(stop); }

}  // namespace pipesort::worker
