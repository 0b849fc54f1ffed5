#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string_view>

#include "util/file_descriptor.h"

namespace pipesort::io {

inline constexpr mode_t kPrivateFileMode = 0600;
inline constexpr mode_t kPublicFileMode = 0644;

// The source line that asks for a sync. The power loss tests ignore the syncs of one line at a time, to show that they
// notice its removal. (clang-tidy 14 cannot compile std::source_location.)
struct SyncSite {
  const char* file_name = "";
  int line = 0;

  static SyncSite get_caller(const char* file_name = __builtin_FILE(), int line = __builtin_LINE()) {
    return {file_name, line};
  }
};

// Every call of the program to a file system. This class passes the calls to the kernel, and a test double overrides
// them. Each method has the contract of the library function of its name, including errno, and retries after
// EINTR. io/paths.h, io/small_file.h and io/file.h have the operations that throw. Thread-safe.
class FileSystem {
 public:
  using Path = std::filesystem::path;

  virtual ~FileSystem() = default;

  // Adds O_CLOEXEC. `mode` is used only if the call creates a file.
  virtual FileDescriptor open(const Path& path, int flags, mode_t mode);
  virtual int mkdir(const Path& path, mode_t mode);
  virtual int rmdir(const Path& path);
  virtual int unlink(const Path& path);
  virtual int rename(const Path& old_path, const Path& new_path);
  // Gives the open file `descriptor` the name `path`.
  virtual int link(int descriptor, const Path& path);
  virtual int symlink(const Path& target, const Path& path);
  virtual int chmod(const Path& path, mode_t mode);
  virtual int fchmod(int descriptor, mode_t mode);
  virtual int fchown(int descriptor, uid_t user_id, gid_t group_id);

  virtual int stat(const Path& path, struct stat& status);
  virtual int lstat(const Path& path, struct stat& status);
  virtual int fstat(int descriptor, struct stat& status);
  // Does not follow a symbolic link.
  virtual int statx(const Path& path, unsigned mask, struct statx& status);
  virtual int statfs(const Path& path, struct statfs& status);
  virtual int fstatfs(int descriptor, struct statfs& status);
  virtual int statvfs(const Path& path, struct statvfs& status);
  // Like open(), it uses the effective IDs and capabilities.
  virtual int access(const Path& path, int mode);
  // Calls `visit` with each name but "." and "..", in any order.
  virtual int scandir(const Path& path, const std::function<void(std::string)>& visit);
  // These return nothing on an error, and set errno.
  virtual std::optional<Path> readlink(const Path& path);
  virtual std::optional<Path> realpath(const Path& path);
  virtual std::optional<Path> weakly_canonical(const Path& path);

  virtual ssize_t read(int descriptor, std::span<std::byte> bytes);
  virtual ssize_t write(int descriptor, std::span<const std::byte> bytes);
  virtual ssize_t preadv(int descriptor, std::span<const iovec> vectors, off_t offset);
  virtual ssize_t pwritev(int descriptor, std::span<const iovec> vectors, off_t offset);
  virtual off_t lseek(int descriptor, off_t offset, int origin);
  virtual int fallocate(int descriptor, int mode, off_t offset, off_t size);
  virtual int ftruncate(int descriptor, off_t size);
  virtual int fcntl(int descriptor, int command, int argument);
  virtual int flock(int descriptor, int operation);
  virtual int posix_fadvise(int descriptor, off_t offset, off_t size, int advice);
  // Makes nothing durable.
  virtual int sync_file_range(int descriptor, off_t offset, off_t size, unsigned flags);
  virtual int fsync(int descriptor, SyncSite site);
  virtual int syncfs(int descriptor);
};

// Returns the file system of the process. Like the kernel's mounts, it is shared by all threads.
FileSystem& get_file_system();

// While it exists, the current thread sets `counter` to zero before each call to the file system, and after each name
// of a listing. A watchdog that increments it can thus tell a long series of calls from one that hangs.
class ScopedCallCounterReset {
 public:
  explicit ScopedCallCounterReset(std::atomic<int>& counter);
  ScopedCallCounterReset(const ScopedCallCounterReset&) = delete;
  ScopedCallCounterReset& operator=(const ScopedCallCounterReset&) = delete;
  ~ScopedCallCounterReset();
};

// Keeps that watchdog from counting a wait of the current thread that is no system call for a file.
class ScopedCallCounterSuspension {
 public:
  ScopedCallCounterSuspension();
  ScopedCallCounterSuspension(const ScopedCallCounterSuspension&) = delete;
  ScopedCallCounterSuspension& operator=(const ScopedCallCounterSuspension&) = delete;
  ~ScopedCallCounterSuspension();
};

// While it exists and `is_enabled` holds, the current thread's calls of open, mkdir, rmdir, unlink, rename, link,
// symlink and chmod fail with ELOOP instead of following a symbolic link in any component. Their paths must be
// absolute.
class ScopedSymlinkRefusal {
 public:
  explicit ScopedSymlinkRefusal(bool is_enabled);
  ScopedSymlinkRefusal(const ScopedSymlinkRefusal&) = delete;
  ScopedSymlinkRefusal& operator=(const ScopedSymlinkRefusal&) = delete;
  ~ScopedSymlinkRefusal();

 private:
  const bool was_enabled_;
};

// Replaces the file system of the process while it exists. No call may be in progress when it is destroyed.
class ScopedFileSystem {
 public:
  explicit ScopedFileSystem(FileSystem& file_system);
  ScopedFileSystem(const ScopedFileSystem&) = delete;
  ScopedFileSystem& operator=(const ScopedFileSystem&) = delete;
  ~ScopedFileSystem();

 private:
  FileSystem* const previous_;
};

}  // namespace pipesort::io
