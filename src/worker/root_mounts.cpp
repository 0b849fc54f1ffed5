#include "worker/root_mounts.h"

#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <climits>
#include <memory>
#include <set>

#include "io/file_system.h"
#include "io/io_error.h"
#include "io/paths.h"
#include "io/small_file.h"
#include "proto/dataset_tasks.pb.h"
#include "storage/files/file_store.h"
#include "util/json.h"
#include "util/logging.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRootMountsFileName = "root-mounts.json";
constexpr const char* kMountTablePath = "/proc/self/mounts";

std::vector<fs::path> list_disk_directories(const io::DiskSet& disks) {
  std::vector<fs::path> directories;
  for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
    directories.push_back(disks.get_disk(index).get_directory());
  }
  return directories;
}

std::set<fs::path> list_mount_points() {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent(kMountTablePath, "r"), ::endmntent);
  if (!table) io::throw_errno("open", kMountTablePath);
  std::set<fs::path> mount_points;
  mntent entry{};
  std::array<char, std::size_t{4} * PATH_MAX> buffer{};
  while (::getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr)
    mount_points.emplace(entry.mnt_dir);
  return mount_points;
}

// Returns the innermost of `mount_points` that is or contains `path`.
fs::path find_mount_point(const std::set<fs::path>& mount_points, const fs::path& path) {
  fs::path innermost = "/";
  for (const fs::path& mount_point : mount_points) {
    if (storage::is_within_directory(path, mount_point) && storage::is_within_directory(mount_point, innermost))
      innermost = mount_point;
  }
  return innermost;
}

}  // namespace

RootMounts::RootMounts(io::DiskSet& disks, const std::vector<fs::path>& roots)
    : disks_(disks), disk_calls_(disks, list_disk_directories(disks)) {
  visit_files([&](const fs::path& path) {
    const auto text = disk_calls_.run(path, [path] { return io::read_small_file_if_present(path); });
    const auto stored = parse_json<pb::StoredRootMounts>(text.value_or("{}"), UnknownFields::kIgnore);
    const MutexLock file_lock(file_mutex_);
    const MutexLock lock(mutex_);
    for (const auto& entry : stored.mount_points()) {
      std::string& mount_point = stored_mount_points_[entry.first];
      mount_point = std::max(mount_point, entry.second);
      // A former root inside a current one is kept only if it is a mount point itself.
      const auto is_kept = [&](const fs::path& root) {
        return root == entry.first || (mount_point == entry.first && storage::is_within_directory(entry.first, root));
      };
      if (std::ranges::any_of(roots, is_kept)) mount_points_[entry.first] = mount_point;
    }
  });
  for (const fs::path& root : roots) update_mount_points(root);
  store_mount_points();
}

void RootMounts::require_mounted(const storage::RootCalls& calls, const fs::path& root) {
  for (const fs::path& path : update_mount_points(root)) {
    // An automounter mounts the volume at the first access below its mount point.
    const bool is_removed = calls.run(path, [path] {
      struct stat status {};
      return io::get_file_system().stat(path / ".", status) != 0 && errno == ENOENT;
    });
    if (!is_removed || path == root) continue;
    const MutexLock lock(mutex_);
    mount_points_.erase(path);
  }
  const std::vector<fs::path> paths = update_mount_points(root);
  if (paths.empty()) return store_mount_points();
  throw IoError("the volume of {:?} is not mounted (if it is gone for good, {})", paths.front().string(),
                paths.front() == root ? "restart the worker once without that root" : "delete that directory");
}

std::vector<fs::path> RootMounts::update_mount_points(const fs::path& root) {
  const std::set<fs::path> mount_points = list_mount_points();
  std::set<fs::path> paths{root};
  std::ranges::copy_if(mount_points, std::inserter(paths, paths.end()),
                       [&](const fs::path& path) { return storage::is_within_directory(path, root); });
  const MutexLock lock(mutex_);
  for (const auto& entry : mount_points_) {
    if (storage::is_within_directory(entry.first, root)) paths.emplace(entry.first);
  }
  std::vector<fs::path> unmounted_paths;
  for (const fs::path& path : paths) {
    const fs::path mount_point = find_mount_point(mount_points, path);
    const bool holds_disk = std::ranges::any_of(disk_calls_.get_roots(), [&](const fs::path& directory) {
      return find_mount_point(mount_points, directory) == mount_point;
    });
    if (mount_points_.contains(path) && !storage::is_within_directory(mount_point, mount_points_.at(path))) {
      unmounted_paths.push_back(path);
    } else if (holds_disk || mount_point == "/") {
      mount_points_.erase(path);
    } else {
      mount_points_[path] = mount_point;
    }
  }
  return unmounted_paths;
}

bool RootMounts::visit_files(const std::function<void(const fs::path&)>& action) const {
  bool has_succeeded = false;
  for (std::size_t index = 0; index < disks_.get_disk_count(); ++index) {
    if (!disks_.get_disk(index).is_usable()) continue;
    try {
      action(disks_.get_disk(index).get_directory() / kRootMountsFileName);
      has_succeeded = true;
    } catch (const Error& error) {
      spdlog::warn("root_mounts_file_skipped disk_index={} error={}", index, quote_log_value(error.what()));
    }
  }
  return has_succeeded;
}

void RootMounts::store_mount_points() {
  const MutexLock file_lock(file_mutex_);
  MountPoints mount_points;
  {
    const MutexLock lock(mutex_);
    mount_points = mount_points_;
  }
  if (mount_points == stored_mount_points_) return;
  pb::StoredRootMounts stored;
  stored.mutable_mount_points()->insert(mount_points.begin(), mount_points.end());
  const auto write_file = [this, text = format_json(stored) + "\n"](const fs::path& path) {
    disk_calls_.run(path, [path, text] { io::write_file_atomically(path, text); });
  };
  if (visit_files(write_file)) stored_mount_points_ = std::move(mount_points);
}

}  // namespace pipesort::worker
