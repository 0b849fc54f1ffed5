#include "client/download_output.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "client/transfer.h"
#include "util/error.h"
#include "util/random_id.h"
#include "util/small_file.h"

namespace pipesort::client {

DownloadOutput::DownloadOutput(const std::string& path) : path_(path) {
  struct stat status {};
  const bool exists = stat(path.c_str(), &status) == 0;
  if (path == "-") {
    descriptor_ = FileDescriptor(dup(STDOUT_FILENO));
  } else if (exists && !S_ISREG(status.st_mode)) {
    descriptor_ = FileDescriptor(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  } else {
    // A symbolic link keeps its target, and a replaced file keeps its permissions.
    if (exists) path_ = std::filesystem::canonical(path_);
    const mode_t mode = exists ? status.st_mode & ACCESSPERMS : DEFFILEMODE;
    temporary_path_ = path_.parent_path() / fmt::format(".pipesort-{}.tmp", format_id(generate_random_id()));
    descriptor_ = FileDescriptor(open(temporary_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  }
  if (!descriptor_) throw InvalidInputError("cannot write output {}: {}", path, describe_errno());
  enlarge_pipe(descriptor_.get());
}

DownloadOutput::~DownloadOutput() {
  if (is_seekable()) unlink(temporary_path_.c_str());
}

void DownloadOutput::write(std::uint64_t offset, Bytes bytes) const {
  while (!bytes.empty()) {
    std::unique_lock lock(mutex_);
    const ssize_t size = is_seekable()
                             ? pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset))
                             : ::write(descriptor_.get(), bytes.data(), bytes.size());
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) throw IoError("cannot write output {} at offset={}: {}", path_.string(), offset, describe_errno());
    lock.unlock();
    // Starts the write-back now, so that commit() does not wait for the whole file.
    if (is_seekable()) sync_file_range(descriptor_.get(), static_cast<off_t>(offset), size, SYNC_FILE_RANGE_WRITE);
    offset += size;
    bytes = bytes.subspan(size);
  }
}

void DownloadOutput::commit() {
  if (!is_seekable()) return;
  if (fsync(descriptor_.get()) != 0 || rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    throw IoError("cannot write output {}: {}", path_.string(), describe_errno());
  }
  sync_directory(path_.parent_path());
}

}  // namespace pipesort::client
