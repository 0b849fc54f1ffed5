#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <span>

#include "io/file_system.h"
#include "io/io_error.h"
#include "util/buffer.h"
#include "util/concurrency/mutex.h"

namespace pipesort::io {

enum class IoDirection : std::uint8_t { kRead, kWrite };

struct FileStatus {
  std::uint64_t size = 0;
  std::int64_t mtime_ns = 0;
  // Unlike mtime_ns, no program can restore it after a write.
  std::int64_t ctime_ns = 0;
  std::uint64_t inode = 0;
  std::uint64_t file_system_id = 0;

  bool operator==(const FileStatus&) const = default;
};

FileStatus convert_status(const struct stat& status);

// `path` appears in error messages. Throws as throw_io_error() does.
FileStatus read_status(const FileDescriptor& descriptor, const std::filesystem::path& path);

// An open file that bypasses the page cache with O_DIRECT. If the file system rejects O_DIRECT with EINVAL, the file
// uses buffered I/O and evicts what it has transferred, and the process logs one warning. Move data and sync through
// Disk, which schedules, counts and times out requests. All methods throw as throw_io_error() does. Thread-safe.
class File {
 public:
  // Opens an existing regular file read-only.
  static std::shared_ptr<File> open_for_reading(const std::filesystem::path& path);
  // Creates a file with mode 0600 for reading and writing. Fails if `path` exists.
  static std::shared_ptr<File> create(const std::filesystem::path& path);
  // Creates a file without a name in `directory`. The kernel reclaims it on close or crash, unless link() is called.
  static std::shared_ptr<File> create_anonymous(const std::filesystem::path& directory);
  // Throws InvalidInputError if the file system of `directory` does not support create_anonymous().
  static void require_anonymous_files(const std::filesystem::path& directory);
  // Opens a directory, for sync() only.
  static std::shared_ptr<File> open_directory(const std::filesystem::path& path);

  // Wraps an open regular file or directory. `path` appears in error messages.
  File(FileDescriptor descriptor, std::filesystem::path path);

  // Reads or writes the concatenation of `spans` at `offset`. Offset, addresses and sizes must be multiples of
  // kIoAlignment. Returns the number of bytes transferred, which is short only for a read at the end of the file.
  std::size_t transfer(IoDirection direction, std::uint64_t offset, std::span<const MutableBytes> spans);

  // Allocates [offset, offset + size) and extends the file to cover it. Does nothing if the file system cannot.
  void preallocate(std::uint64_t offset, std::uint64_t size);
  // For a growing file on tmpfs that is later truncated or discarded: extends it by one extent of io/huge_pages.h,
  // the first within [start, end) that lies behind those of earlier calls. Returns false if there is none, on other
  // file systems, and if little space is left.
  bool try_add_huge_pages(std::uint64_t start, std::uint64_t end);
  // Frees the blocks in [offset, offset + size), which then read as zeros. Does nothing if the file system cannot.
  void punch_hole(std::uint64_t offset, std::uint64_t size);
  // Sets the size, which need not be aligned. Use it to remove the padding of the last write.
  void truncate(std::uint64_t size);
  // Calls fsync. After one failure every later call fails too, because the kernel may have dropped the dirty data.
  void sync(SyncSite site = SyncSite::get_caller());
  // Gives a file from create_anonymous() the name `path`, which must not exist.
  void link(const std::filesystem::path& path);

  FileStatus get_status() const { return read_status(descriptor_, path_); }
  int get_descriptor() const { return descriptor_.get(); }
  const std::filesystem::path& get_path() const { return path_; }
  // Unique among all files that this process ever opens.
  std::uint64_t get_id() const { return id_; }
  std::uint64_t get_file_system_id() const { return file_system_id_; }
  bool is_on_tmpfs() const;

 private:
  void enable_direct_io();
  void evict(IoDirection direction, std::uint64_t offset, std::size_t size);
  void allocate(int mode, std::uint64_t offset, std::uint64_t size);

  const FileDescriptor descriptor_;
  const std::filesystem::path path_;
  const std::uint64_t id_;
  std::uint64_t file_system_id_ = 0;
  bool is_direct_ = false;
  std::atomic<std::uint64_t> huge_page_end_ = 0;
  mutable std::once_flag file_system_query_;
  mutable bool is_on_tmpfs_ = false;

  Mutex sync_mutex_;
  int sync_error_number_ GUARDED_BY(sync_mutex_) = 0;
};

}  // namespace pipesort::io
