#include "power_loss/recording_file_system.h"

#include <fstream>

#include "io/small_file.h"

namespace pipesort::power_loss {

namespace fs = std::filesystem;

RecordingFileSystem::RecordingFileSystem(const std::map<std::string, std::string>& files) {
  for (const auto& [name, contents] : files) {
    fs::create_directories((root_ / name).parent_path());
    if (!name.ends_with('/')) std::ofstream(root_ / name) << contents;
  }
  restart_recording();
}

void RecordingFileSystem::restart_recording() {
  const std::lock_guard lock(mutex_);
  history_ = {};
  inodes_.clear();
  std::vector<Path> paths{root_};
  paths.insert(paths.end(), fs::recursive_directory_iterator(root_), {});
  for (const Path& path : paths) record_creation(path);
  std::erase_if(paths, [](const Path& path) { return fs::is_symlink(path); });
  for (const Path& path : paths) record_sync(FileSystem::open(path, O_RDONLY, 0).get(), "");
}

void RecordingFileSystem::set_guarantee(Guarantee guarantee) {
  const std::lock_guard lock(mutex_);
  const std::string description = guarantee.description;
  record_crash_point("before the guarantee " + description);
  guarantees_[guarantee.path] = std::move(guarantee);
  record_crash_point("after the guarantee " + description);
}

void RecordingFileSystem::set_guarantee_source(GuaranteeSource source) {
  const std::lock_guard lock(mutex_);
  guarantee_source_ = std::move(source);
}

void RecordingFileSystem::add_crash_point(const std::string& description) {
  const std::lock_guard lock(mutex_);
  record_crash_point(description);
}

void RecordingFileSystem::fail_syncs_after(std::size_t count) {
  const std::lock_guard lock(mutex_);
  remaining_sync_count_ = count;
}

void RecordingFileSystem::set_blocking(bool is_blocking) {
  const std::lock_guard lock(mutex_);
  is_blocking_ = is_blocking;
  unblocked_.notify_all();
}

bool RecordingFileSystem::has_failed_sync() const {
  const std::lock_guard lock(mutex_);
  return has_failed_sync_;
}

void RecordingFileSystem::resume_syncs() {
  const std::lock_guard lock(mutex_);
  remaining_sync_count_ = SIZE_MAX;
  has_failed_sync_ = false;
}

History RecordingFileSystem::get_history() const {
  const std::lock_guard lock(mutex_);
  return history_;
}

FileDescriptor RecordingFileSystem::open(const Path& path, int flags, mode_t mode) {
  const bool is_anonymous = (flags & O_TMPFILE) == O_TMPFILE;
  if (!is_anonymous && (flags & O_CREAT) == 0) return FileSystem::open(path, flags, mode);
  const std::lock_guard lock(mutex_);
  const bool is_new = !find_inode(path);
  FileDescriptor descriptor = FileSystem::open(path, flags, mode);
  if (struct stat status{}; descriptor && is_anonymous && fstat(descriptor.get(), status) == 0) add_inode(status);
  if (descriptor && !is_anonymous && is_new) record_creation(path);
  return descriptor;
}

int RecordingFileSystem::mkdir(const Path& path, mode_t mode) {
  const std::lock_guard lock(mutex_);
  if (FileSystem::mkdir(path, mode) != 0) return -1;
  record_creation(path);
  return 0;
}

int RecordingFileSystem::rmdir(const Path& path) {
  const std::lock_guard lock(mutex_);
  if (FileSystem::rmdir(path) != 0) return -1;
  record_change(path.parent_path(), {path.filename()});
  return 0;
}

int RecordingFileSystem::unlink(const Path& path) {
  const std::lock_guard lock(mutex_);
  if (FileSystem::unlink(path) != 0) return -1;
  record_change(path.parent_path(), {path.filename()});
  return 0;
}

int RecordingFileSystem::rename(const Path& old_path, const Path& new_path) {
  const std::lock_guard lock(mutex_);
  if (FileSystem::rename(old_path, new_path) != 0) return -1;
  if (old_path.parent_path() == new_path.parent_path()) {
    record_change(new_path.parent_path(), {old_path.filename(), new_path.filename()});
  } else {
    record_change(old_path.parent_path(), {old_path.filename()});
    record_change(new_path.parent_path(), {new_path.filename()});
  }
  return 0;
}

int RecordingFileSystem::link(int descriptor, const Path& path) {
  const std::lock_guard lock(mutex_);
  if (FileSystem::link(descriptor, path) != 0) return -1;
  record_change(path.parent_path(), {path.filename()});
  return 0;
}

int RecordingFileSystem::symlink(const Path& target, const Path& path) {
  const std::lock_guard lock(mutex_);
  if (FileSystem::symlink(target, path) != 0) return -1;
  record_creation(path);
  return 0;
}

int RecordingFileSystem::fsync(int descriptor, io::SyncSite site) {
  const std::string name = fmt::format("{}:{}", Path(site.file_name).filename().string(), site.line);
  std::unique_lock lock(mutex_);
  record_crash_point("before the sync at " + name);
  if (remaining_sync_count_ == 0) {
    has_failed_sync_ = true;
    unblocked_.wait(lock, [this] { return !is_blocking_; });
    errno = EIO;
    return -1;
  }
  --remaining_sync_count_;
  record_sync(descriptor, name);
  return 0;
}

std::optional<InodeId> RecordingFileSystem::find_inode(const struct stat& status) const {
  const auto entry = inodes_.find({status.st_dev, status.st_ino});
  return entry == inodes_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<InodeId> RecordingFileSystem::find_inode(const Path& path) {
  struct stat status {};
  return lstat(path, status) == 0 ? find_inode(status) : std::nullopt;
}

void RecordingFileSystem::add_inode(const struct stat& status) {
  inodes_[{status.st_dev, status.st_ino}] = history_.is_directory.size();
  history_.is_directory.push_back(S_ISDIR(status.st_mode));
}

void RecordingFileSystem::record_creation(const Path& path) {
  if (struct stat status{}; lstat(path, status) == 0) add_inode(status);
  if (const std::optional<Path> target = readlink(path)) {
    history_.link_targets[*find_inode(path)] =
        std::make_shared<std::string>(std::string(kLinkPrefix) + target->string());
  }
  record_change(path.parent_path(), {path.filename()});
}

void RecordingFileSystem::record_change(const Path& directory, const std::vector<std::string>& names) {
  const std::optional<InodeId> inode = find_inode(directory);
  if (!inode || !directory.native().starts_with(root_.native())) return;
  EntryChange change{.path = (directory / names.front()).lexically_relative(root_), .directory = *inode};
  for (const std::string& name : names) change.entries[name] = find_inode(directory / name);
  history_.events.emplace_back(std::move(change));
}

void RecordingFileSystem::record_sync(int descriptor, const std::string& site) {
  const Path link = fmt::format("/proc/self/fd/{}", descriptor);
  const Path path = fs::read_symlink(link);
  struct stat status {};
  const std::optional<InodeId> inode = fstat(descriptor, status) == 0 ? find_inode(status) : std::nullopt;
  if (!inode || !path.native().starts_with(root_.native())) return;
  Sync sync{.inode = *inode, .site = site, .has_name = status.st_nlink > 0};
  const io::ScopedSymlinkRefusal refusal(false);
  if (S_ISREG(status.st_mode)) sync.contents = std::make_shared<const std::string>(io::read_small_file(link));
  history_.events.emplace_back(std::move(sync));
}

void RecordingFileSystem::record_crash_point(const std::string& description) {
  CrashPoint point{.description = description};
  if (guarantee_source_) point.guarantees = guarantee_source_();
  for (const auto& [path, guarantee] : guarantees_) point.guarantees.push_back(guarantee);
  history_.events.emplace_back(std::move(point));
}

}  // namespace pipesort::power_loss
