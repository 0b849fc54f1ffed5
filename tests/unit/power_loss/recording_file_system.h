#pragma once

#include <condition_variable>
#include <mutex>

#include "io/file_system.h"
#include "power_loss/history.h"
#include "temporary_directory.h"

namespace pipesort::power_loss {

// The file system of the process while it exists. It passes all calls but fsync() to the kernel, and records those
// below a temporary root directory, with a crash point before each sync. Thread-safe.
class RecordingFileSystem : public io::FileSystem {
 public:
  using GuaranteeSource = std::function<std::vector<Guarantee>()>;

  // The root starts with `files`, by path, which are durable. A path that ends with a slash is a directory.
  explicit RecordingFileSystem(const std::map<std::string, std::string>& files = {});

  const Path& get_root() const { return root_; }

  // Replaces the guarantee for `guarantee.path`. There is a crash point before and after the change.
  void set_guarantee(Guarantee guarantee);
  // `source` adds guarantees to each crash point. No entry changes while it runs, and it must not change one.
  void set_guarantee_source(GuaranteeSource source);
  void add_crash_point(const std::string& description);

  // Lets `count` more syncs succeed. All later ones fail with EIO and make nothing durable, as if the process had died.
  void fail_syncs_after(std::size_t count);
  // While `is_blocking`, those syncs wait before they fail, so that the program cannot react to the error.
  void set_blocking(bool is_blocking);
  bool has_failed_sync() const;
  void resume_syncs();

  History get_history() const;
  // Starts a new history, in which all that the root holds now is durable.
  void restart_recording();

  FileDescriptor open(const Path& path, int flags, mode_t mode) override;
  int mkdir(const Path& path, mode_t mode) override;
  int rmdir(const Path& path) override;
  int unlink(const Path& path) override;
  int rename(const Path& old_path, const Path& new_path) override;
  int link(int descriptor, const Path& path) override;
  int symlink(const Path& target, const Path& path) override;
  int fsync(int descriptor, io::SyncSite site) override;

 private:
  // All of these require mutex_.
  std::optional<InodeId> find_inode(const struct stat& status) const;
  std::optional<InodeId> find_inode(const Path& path);
  void add_inode(const struct stat& status);
  void record_creation(const Path& path);
  // Records the current entries of `names` in `directory` as one change.
  void record_change(const Path& directory, const std::vector<std::string>& names);
  void record_sync(int descriptor, const std::string& site);
  void record_crash_point(const std::string& description);

  const TemporaryDirectory directory_;
  const Path root_ = std::filesystem::canonical(directory_.get_path());
  mutable std::mutex mutex_;
  History history_;
  std::map<std::pair<dev_t, ino_t>, InodeId> inodes_;
  std::map<Path, Guarantee> guarantees_;
  GuaranteeSource guarantee_source_;
  std::size_t remaining_sync_count_ = SIZE_MAX;
  bool has_failed_sync_ = false;
  bool is_blocking_ = false;
  std::condition_variable unblocked_;
  const io::ScopedFileSystem scope_{*this};
};

}  // namespace pipesort::power_loss
