#include "io/file.h"

#include <linux/magic.h>

#include <atomic>
#include <climits>
#include <vector>

#include "io/huge_pages.h"
#include "util/logging.h"
#include "util/numeric.h"

namespace pipesort::io {
namespace {

std::atomic<std::uint64_t> next_file_id = 1;

// Until a file is truncated, its unused extents are missing for other files.
constexpr std::uint64_t kMinFreeBytesForHugePages = 64 * kHugePageExtentBytes;

// O_NONBLOCK keeps open() from blocking on a FIFO, which the constructor then rejects.
std::shared_ptr<File> open_file(const std::filesystem::path& path, int flags, std::string_view verb) {
  FileDescriptor descriptor = get_file_system().open(path.empty() ? "." : path, flags | O_NONBLOCK, kPrivateFileMode);
  if (!descriptor) throw_errno(verb, path);
  return std::make_shared<File>(std::move(descriptor), path);
}

struct stat read_stat(const FileDescriptor& descriptor, const std::filesystem::path& path) {
  struct stat status {};
  if (get_file_system().fstat(descriptor.get(), status) != 0) throw_errno("stat", path);
  return status;
}

// Alignment is checked on every file system, so that a misaligned request cannot pass on a lenient one.
std::vector<iovec> make_io_vectors(const std::filesystem::path& path, std::uint64_t offset,
                                   std::span<const MutableBytes> spans) {
  std::vector<iovec> vectors;
  vectors.reserve(spans.size());
  for (const MutableBytes span : spans) {
    const auto address = reinterpret_cast<std::uintptr_t>(span.data());
    if ((offset | address | span.size()) % kIoAlignment != 0) {
      throw IoError("request for {}: offset={}, span_size={} and address={:#x} must be multiples of {}", path.string(),
                    offset, span.size(), address, kIoAlignment);
    }
    if (!span.empty()) vectors.push_back({span.data(), span.size()});
  }
  return vectors;
}

std::span<iovec> remove_prefix(std::span<iovec> vectors, std::size_t size) {
  while (!vectors.empty() && size >= vectors.front().iov_len) {
    size -= vectors.front().iov_len;
    vectors = vectors.subspan(1);
  }
  if (size > 0) {
    vectors.front() = {static_cast<std::byte*>(vectors.front().iov_base) + size, vectors.front().iov_len - size};
  }
  return vectors;
}

}  // namespace

FileStatus convert_status(const struct stat& status) {
  return {.size = static_cast<std::uint64_t>(status.st_size),
          .mtime_ns = status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec,
          .ctime_ns = status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec,
          .inode = status.st_ino,
          .file_system_id = status.st_dev};
}

FileStatus read_status(const FileDescriptor& descriptor, const std::filesystem::path& path) {
  return convert_status(read_stat(descriptor, path));
}

std::shared_ptr<File> File::open_for_reading(const std::filesystem::path& path) {
  return open_file(path, O_RDONLY, "open");
}

std::shared_ptr<File> File::create(const std::filesystem::path& path) {
  return open_file(path, O_RDWR | O_CREAT | O_EXCL, "create");
}

std::shared_ptr<File> File::create_anonymous(const std::filesystem::path& directory) {
  return open_file(directory, O_RDWR | O_TMPFILE, "create an anonymous file in");
}

void File::require_anonymous_files(const std::filesystem::path& directory) {
  const FileDescriptor probe = get_file_system().open(directory, O_RDWR | O_TMPFILE, kPrivateFileMode);
  // Other errors, such as a full disk, may pass, and are reported by the operation that meets them.
  if (probe || errno != EOPNOTSUPP) return;
  throw InvalidInputError(
      "directory {} is on a file system without O_TMPFILE; use one such as ext4, XFS, Btrfs or tmpfs",
      directory.string());
}

std::shared_ptr<File> File::open_directory(const std::filesystem::path& path) {
  return open_file(path, O_RDONLY | O_DIRECTORY, "open directory");
}

File::File(FileDescriptor descriptor, std::filesystem::path path)
    : descriptor_(std::move(descriptor)), path_(std::move(path)), id_(next_file_id++) {
  const struct stat status = read_stat(descriptor_, path_);
  file_system_id_ = status.st_dev;
  if (S_ISDIR(status.st_mode)) return;
  if (!S_ISREG(status.st_mode)) throw IoError("cannot open {}: not a regular file", path_.string());
  enable_direct_io();
}

void File::enable_direct_io() {
  is_direct_ = get_file_system().fcntl(descriptor_.get(), F_SETFL, O_DIRECT) == 0;
  if (is_direct_) return;
  if (errno != EINVAL) throw_errno("enable O_DIRECT for", path_);
  static std::once_flag warning;
  std::call_once(warning, [&] { spdlog::warn("direct_io_unsupported path={}", quote_log_value(path_.string())); });
}

std::size_t File::transfer(IoDirection direction, std::uint64_t offset, std::span<const MutableBytes> spans) {
  const bool is_read = direction == IoDirection::kRead;
  const auto system_call = is_read ? &FileSystem::preadv : &FileSystem::pwritev;
  std::vector<iovec> vectors = make_io_vectors(path_, offset, spans);
  std::size_t total_bytes = 0;
  for (std::span<iovec> pending = vectors; !pending.empty();) {
    const std::span<iovec> batch = pending.first(std::min<std::size_t>(pending.size(), IOV_MAX));
    const auto position = static_cast<off_t>(offset + total_bytes);
    const ssize_t bytes = (get_file_system().*system_call)(descriptor_.get(), batch, position);
    if (bytes < 0) {
      const int error_number = errno;
      throw_io_error(error_number,
                     fmt::format("cannot {} {} at offset={}", is_read ? "read" : "write", path_.string(), position));
    }
    total_bytes += static_cast<std::size_t>(bytes);
    // O_DIRECT cannot continue at an unaligned offset, which only the end of the file produces.
    if (is_read && (bytes == 0 || (is_direct_ && total_bytes % kIoAlignment != 0))) break;
    pending = remove_prefix(pending, static_cast<std::size_t>(bytes));
  }
  if (!is_direct_ && total_bytes > 0) evict(direction, offset, total_bytes);
  return total_bytes;
}

// The page cache counts toward the memory limit of the process's cgroup. Only clean pages can be evicted.
void File::evict(IoDirection direction, std::uint64_t offset, std::size_t size) {
  constexpr unsigned kWriteBack = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  if (direction == IoDirection::kWrite &&
      get_file_system().sync_file_range(descriptor_.get(), offset, size, kWriteBack) != 0) {
    throw_errno("write back", path_);
  }
  get_file_system().posix_fadvise(descriptor_.get(), offset, size, POSIX_FADV_DONTNEED);
}

void File::allocate(int mode, std::uint64_t offset, std::uint64_t size) {
  if (size == 0 || get_file_system().fallocate(descriptor_.get(), mode, offset, size) == 0) return;
  const int error_number = errno;
  if (error_number == EOPNOTSUPP) return;
  throw_io_error(error_number, fmt::format("cannot {} size={} at offset={} of {}", mode == 0 ? "allocate" : "free",
                                           size, offset, path_.string()));
}

void File::preallocate(std::uint64_t offset, std::uint64_t size) { allocate(0, offset, size); }

bool File::is_on_tmpfs() const {
  std::call_once(file_system_query_, [this] {
    struct statfs status {};
    is_on_tmpfs_ = get_file_system().fstatfs(descriptor_.get(), status) == 0 && status.f_type == TMPFS_MAGIC;
  });
  return is_on_tmpfs_;
}

bool File::try_add_huge_pages(std::uint64_t start, std::uint64_t end) {
  if (!is_on_tmpfs()) return false;
  std::uint64_t previous_end = huge_page_end_;
  std::uint64_t offset = 0;
  do {
    offset = std::max(previous_end, round_up(start, kHugePageExtentBytes));
    if (offset + kHugePageExtentBytes > end) return false;
  } while (!huge_page_end_.compare_exchange_weak(previous_end, offset + kHugePageExtentBytes));
  struct statfs status {};
  if (get_file_system().fstatfs(descriptor_.get(), status) != 0) throw_errno("find the free space for", path_);
  if (status.f_bavail * status.f_bsize < kMinFreeBytesForHugePages) return false;
  // Unlike a truncation, this cannot shrink the file.
  preallocate(offset + kHugePageExtentBytes - kIoAlignment, kIoAlignment);
  advise_huge_pages(descriptor_.get(), offset);
  return true;
}

void File::punch_hole(std::uint64_t offset, std::uint64_t size) {
  allocate(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size);
}

void File::truncate(std::uint64_t size) {
  if (get_file_system().ftruncate(descriptor_.get(), size) != 0) throw_errno("truncate", path_);
}

void File::sync(SyncSite site) {
  const MutexLock lock(sync_mutex_);
  if (sync_error_number_ == 0 && get_file_system().fsync(descriptor_.get(), site) != 0) sync_error_number_ = errno;
  if (sync_error_number_ != 0) throw_io_error(sync_error_number_, fmt::format("cannot sync {}", path_.string()));
}

void File::link(const std::filesystem::path& path) {
  if (get_file_system().link(descriptor_.get(), path) != 0) throw_errno("create", path);
}

}  // namespace pipesort::io
