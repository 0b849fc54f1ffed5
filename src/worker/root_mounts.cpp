#include "worker/root_mounts.h"

#include <mntent.h>

#include <algorithm>
#include <array>
#include <climits>
#include <memory>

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

// Returns the innermost mount point that is or contains `path`.
fs::path find_mount_point(const fs::path& path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent(kMountTablePath, "r"), ::endmntent);
  if (!table) io::throw_errno("open", kMountTablePath);
  fs::path mount_point = "/";
  mntent entry{};
  std::array<char, std::size_t{4} * PATH_MAX> buffer{};
  while (::getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    if (storage::is_within_directory(path, entry.mnt_dir) && storage::is_within_directory(entry.mnt_dir, mount_point)) {
      mount_point = entry.mnt_dir;
    }
  }
  return mount_point;
}

}  // namespace

RootMounts::RootMounts(io::DiskSet& disks, const std::vector<fs::path>& roots)
    : disks_(disks), disk_calls_(disks, list_disk_directories(disks)) {
  visit_files([&](const fs::path& path) {
    const auto text = disk_calls_.run(path, [path] { return io::read_small_file_if_present(path); });
    const auto stored = parse_json<pb::StoredRootMounts>(text.value_or("{}"), UnknownFields::kIgnore);
    const MutexLock file_lock(file_mutex_);
    const MutexLock lock(mutex_);
    for (const auto& [root, mount_point] : stored.mount_points()) {
      stored_mount_points_[root] = std::max(stored_mount_points_[root], mount_point);
      if (std::ranges::count(roots, fs::path(root)) > 0) mount_points_[root] = stored_mount_points_[root];
    }
  });
  for (const fs::path& root : roots) try_update_mount_point(root);
  store_mount_points();
}

void RootMounts::require_mounted(const storage::RootCalls& calls, const fs::path& root) {
  if (try_update_mount_point(root)) return store_mount_points();
  // An automounter mounts the volume at the first access below its mount point.
  calls.run(root, [root] { return io::is_accessible(root / "."); });
  if (try_update_mount_point(root)) return store_mount_points();
  throw IoError("the volume of {:?} is not mounted (if it is gone for good, restart the worker once without that root)",
                root.string());
}

bool RootMounts::try_update_mount_point(const fs::path& root) {
  const fs::path mount_point = find_mount_point(root);
  const bool holds_disk = std::ranges::any_of(
      disk_calls_.get_roots(), [&](const fs::path& directory) { return find_mount_point(directory) == mount_point; });
  const MutexLock lock(mutex_);
  if (mount_points_.contains(root) && !storage::is_within_directory(mount_point, mount_points_.at(root))) return false;
  if (holds_disk || mount_point == "/") {
    mount_points_.erase(root);
  } else {
    mount_points_[root] = mount_point;
  }
  return true;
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
