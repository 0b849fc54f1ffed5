#include "client/download_output.h"

#include "io/paths.h"
#include "io/pipe.h"
#include "io/small_file.h"
#include "util/error.h"
#include "util/random_id.h"

namespace pipesort::client {

DownloadOutput::DownloadOutput(const std::string& path) : path_(path) {
  struct stat status {};
  const bool exists = io::get_file_system().stat(path, status) == 0;
  if (path == "-") {
    descriptor_ = FileDescriptor(dup(STDOUT_FILENO));
  } else if (exists && !S_ISREG(status.st_mode)) {
    descriptor_ = io::get_file_system().open(path, O_WRONLY, 0);
  } else {
    // A symbolic link keeps its target, and a replaced file keeps its permissions.
    if (exists) path_ = io::resolve_path(path_);
    const mode_t mode = exists ? status.st_mode & ACCESSPERMS : io::kPrivateFileMode;
    temporary_path_ = path_.parent_path() / fmt::format(".pipesort-{}.tmp", format_id(generate_random_id()));
    descriptor_ = io::get_file_system().open(temporary_path_, O_WRONLY | O_CREAT | O_EXCL, mode);
  }
  if (!descriptor_) throw InvalidInputError("cannot write output {}: {}", path, describe_errno());
  io::enlarge_pipe(descriptor_.get());
}

DownloadOutput::~DownloadOutput() {
  if (is_seekable()) io::get_file_system().unlink(temporary_path_);
}

void DownloadOutput::write(std::uint64_t offset, Bytes bytes) const {
  io::FileSystem& file_system = io::get_file_system();
  while (!bytes.empty()) {
    const iovec vector{const_cast<std::byte*>(bytes.data()), bytes.size()};
    MutexLock lock(mutex_);
    const ssize_t size = is_seekable()
                             ? file_system.pwritev(descriptor_.get(), {&vector, 1}, static_cast<off_t>(offset))
                             : file_system.write(descriptor_.get(), bytes);
    if (size < 0) throw IoError("cannot write output {} at offset={}: {}", path_.string(), offset, describe_errno());
    lock.unlock();
    // Starts the write-back now, so that commit() does not wait for the whole file.
    if (is_seekable())
      file_system.sync_file_range(descriptor_.get(), static_cast<off_t>(offset), size, SYNC_FILE_RANGE_WRITE);
    offset += size;
    bytes = bytes.subspan(size);
  }
}

void DownloadOutput::commit() {
  if (!is_seekable()) return;
  if (io::get_file_system().fsync(descriptor_.get(), io::SyncSite::get_caller()) != 0 ||
      io::get_file_system().rename(temporary_path_, path_) != 0) {
    throw IoError("cannot write output {}: {}", path_.string(), describe_errno());
  }
  io::sync_directory(path_.parent_path());
}

}  // namespace pipesort::client
