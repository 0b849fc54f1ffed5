#include "io/file_system.h"

#include <fmt/format.h>
#include <linux/openat2.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include <atomic>
#include <limits>
#include <utility>

namespace pipesort::io {
namespace {

std::atomic<FileSystem*>& get_current_file_system() {
  // Never destroyed, because the thread of a hung disk may outlive main().
  static std::atomic<FileSystem*> file_system = new FileSystem();
  return file_system;
}

thread_local std::atomic<int>* call_counter = nullptr;

void reset_call_counter() {
  if (call_counter != nullptr) *call_counter = 0;
}

thread_local bool is_refusing_symlinks = false;

FileDescriptor open_without_symlinks(const FileSystem::Path& path, int flags, mode_t mode) {
  const bool creates_file = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const open_how how{.flags = static_cast<std::uint64_t>(flags | O_CLOEXEC),
                     .mode = creates_file ? mode : 0,
                     .resolve = RESOLVE_NO_SYMLINKS};
  return FileDescriptor(
      static_cast<int>(TEMP_FAILURE_RETRY(::syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how))));
}

std::string get_descriptor_path(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

// Calls `system_call`, which must not follow a link in the last component, with `path`. Under a ScopedSymlinkRefusal,
// it gets an equivalent path through a descriptor of the parent directory.
template <typename SystemCall>
int call_on_entry(const FileSystem::Path& path, SystemCall system_call) {
  if (!is_refusing_symlinks) return system_call(path.c_str());
  const FileSystem::Path entry = path.has_filename() ? path : path.parent_path();
  const FileDescriptor parent = open_without_symlinks(entry.parent_path(), O_PATH | O_DIRECTORY, 0);
  return parent ? system_call((get_descriptor_path(parent.get()) / entry.filename()).c_str()) : -1;
}

std::optional<FileSystem::Path> convert_result(FileSystem::Path path, const std::error_code& error) {
  if (!error) return path;
  errno = error.value();
  return std::nullopt;
}

}  // namespace

FileDescriptor FileSystem::open(const Path& path, int flags, mode_t mode) {
  if (is_refusing_symlinks) return open_without_symlinks(path, flags, mode);
  return FileDescriptor(TEMP_FAILURE_RETRY(::open(path.c_str(), flags | O_CLOEXEC, mode)));
}

int FileSystem::mkdir(const Path& path, mode_t mode) {
  return call_on_entry(path, [&](const char* entry) { return ::mkdir(entry, mode); });
}

int FileSystem::rmdir(const Path& path) { return call_on_entry(path, ::rmdir); }

int FileSystem::unlink(const Path& path) { return call_on_entry(path, ::unlink); }

int FileSystem::rename(const Path& old_path, const Path& new_path) {
  return call_on_entry(old_path, [&](const char* old_entry) {
    return call_on_entry(new_path, [&](const char* new_entry) { return ::rename(old_entry, new_entry); });
  });
}

int FileSystem::fchmod(int descriptor, mode_t mode) { return ::fchmod(descriptor, mode); }

int FileSystem::fchown(int descriptor, uid_t user_id, gid_t group_id) {
  return ::fchown(descriptor, user_id, group_id);
}

int FileSystem::link(int descriptor, const Path& path) {
  const std::string source = get_descriptor_path(descriptor);
  return call_on_entry(
      path, [&](const char* entry) { return ::linkat(AT_FDCWD, source.c_str(), AT_FDCWD, entry, AT_SYMLINK_FOLLOW); });
}

int FileSystem::symlink(const Path& target, const Path& path) {
  return call_on_entry(path, [&](const char* entry) { return ::symlink(target.c_str(), entry); });
}

int FileSystem::chmod(const Path& path, mode_t mode) {
  if (!is_refusing_symlinks) return ::chmod(path.c_str(), mode);
  const FileDescriptor file = open_without_symlinks(path, O_PATH, 0);
  return file ? ::chmod(get_descriptor_path(file.get()).c_str(), mode) : -1;
}

int FileSystem::stat(const Path& path, struct stat& status) { return ::stat(path.c_str(), &status); }

int FileSystem::lstat(const Path& path, struct stat& status) { return ::lstat(path.c_str(), &status); }

int FileSystem::fstat(int descriptor, struct stat& status) { return ::fstat(descriptor, &status); }

int FileSystem::statx(const Path& path, unsigned mask, struct statx& status) {
  return ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, mask, &status);
}

int FileSystem::statfs(const Path& path, struct statfs& status) {
  return TEMP_FAILURE_RETRY(::statfs(path.c_str(), &status));
}

int FileSystem::fstatfs(int descriptor, struct statfs& status) {
  return TEMP_FAILURE_RETRY(::fstatfs(descriptor, &status));
}

int FileSystem::statvfs(const Path& path, struct statvfs& status) {
  return TEMP_FAILURE_RETRY(::statvfs(path.c_str(), &status));
}

int FileSystem::access(const Path& path, int mode) { return ::faccessat(AT_FDCWD, path.c_str(), mode, AT_EACCESS); }

int FileSystem::scandir(const Path& path, const std::function<void(std::string)>& visit) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    reset_call_counter();
    visit(entry->path().filename());
  }
  errno = error.value();
  return error ? -1 : 0;
}

std::optional<FileSystem::Path> FileSystem::readlink(const Path& path) {
  std::error_code error;
  return convert_result(std::filesystem::read_symlink(path, error), error);
}

std::optional<FileSystem::Path> FileSystem::realpath(const Path& path) {
  std::error_code error;
  return convert_result(std::filesystem::canonical(path, error), error);
}

std::optional<FileSystem::Path> FileSystem::weakly_canonical(const Path& path) {
  std::error_code error;
  return convert_result(std::filesystem::weakly_canonical(path, error), error);
}

ssize_t FileSystem::read(int descriptor, std::span<std::byte> bytes) {
  return TEMP_FAILURE_RETRY(::read(descriptor, bytes.data(), bytes.size()));
}

ssize_t FileSystem::write(int descriptor, std::span<const std::byte> bytes) {
  return TEMP_FAILURE_RETRY(::write(descriptor, bytes.data(), bytes.size()));
}

ssize_t FileSystem::preadv(int descriptor, std::span<const iovec> vectors, off_t offset) {
  return TEMP_FAILURE_RETRY(::preadv(descriptor, vectors.data(), static_cast<int>(vectors.size()), offset));
}

ssize_t FileSystem::pwritev(int descriptor, std::span<const iovec> vectors, off_t offset) {
  return TEMP_FAILURE_RETRY(::pwritev(descriptor, vectors.data(), static_cast<int>(vectors.size()), offset));
}

off_t FileSystem::lseek(int descriptor, off_t offset, int origin) { return ::lseek(descriptor, offset, origin); }

int FileSystem::fallocate(int descriptor, int mode, off_t offset, off_t size) {
  return TEMP_FAILURE_RETRY(::fallocate(descriptor, mode, offset, size));
}

int FileSystem::ftruncate(int descriptor, off_t size) { return TEMP_FAILURE_RETRY(::ftruncate(descriptor, size)); }

int FileSystem::fcntl(int descriptor, int command, int argument) { return ::fcntl(descriptor, command, argument); }

int FileSystem::flock(int descriptor, int operation) { return TEMP_FAILURE_RETRY(::flock(descriptor, operation)); }

int FileSystem::posix_fadvise(int descriptor, off_t offset, off_t size, int advice) {
  return ::posix_fadvise(descriptor, offset, size, advice);
}

int FileSystem::sync_file_range(int descriptor, off_t offset, off_t size, unsigned flags) {
  return ::sync_file_range(descriptor, offset, size, flags);
}

int FileSystem::syncfs(int descriptor) { return ::syncfs(descriptor); }

int FileSystem::fsync(int descriptor, SyncSite /*site*/) { return TEMP_FAILURE_RETRY(::fsync(descriptor)); }

FileSystem& get_file_system() {
  reset_call_counter();
  return *get_current_file_system();
}

ScopedCallCounterReset::ScopedCallCounterReset(std::atomic<int>& counter) { call_counter = &counter; }

ScopedCallCounterReset::~ScopedCallCounterReset() { call_counter = nullptr; }

ScopedCallCounterSuspension::ScopedCallCounterSuspension() {
  if (call_counter != nullptr) *call_counter = std::numeric_limits<int>::min();
}

ScopedCallCounterSuspension::~ScopedCallCounterSuspension() { reset_call_counter(); }

ScopedSymlinkRefusal::ScopedSymlinkRefusal(bool is_enabled)
    : was_enabled_(std::exchange(is_refusing_symlinks, is_enabled)) {}

ScopedSymlinkRefusal::~ScopedSymlinkRefusal() { is_refusing_symlinks = was_enabled_; }

ScopedFileSystem::ScopedFileSystem(FileSystem& file_system)
    : previous_(get_current_file_system().exchange(&file_system)) {}

ScopedFileSystem::~ScopedFileSystem() { get_current_file_system() = previous_; }

}  // namespace pipesort::io
