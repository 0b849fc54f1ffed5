#include "client/download_output.h"

#include "io/output_path.h"
#include "io/paths.h"
#include "io/pipe.h"
#include "io/small_file.h"
#include "util/error.h"
#include "util/random_id.h"

namespace pipesort::client {

DownloadOutput::DownloadOutput(const std::string& path) {
  io::OutputTarget target = io::resolve_output(path);
  path_ = std::move(target.path);
  descriptor_ = std::move(target.stream);
  if (descriptor_) {
    io::enlarge_pipe(descriptor_.get());
    return;
  }
  temporary_path_ = path_.parent_path() / fmt::format(".pipesort-{}.tmp", format_id(generate_random_id()));
  // A file without a name disappears however the process ends. NFS, among others, has no such files.
  descriptor_ = io::get_file_system().open(path_.parent_path(), O_WRONLY | O_TMPFILE, io::kPrivateFileMode);
  is_anonymous_ = static_cast<bool>(descriptor_);
  if (!is_anonymous_)
    descriptor_ = io::get_file_system().open(temporary_path_, O_WRONLY | O_CREAT | O_EXCL, io::kPrivateFileMode);
  if (!descriptor_) throw InvalidInputError("cannot write output {}: {}", path, describe_errno());
}

DownloadOutput::~DownloadOutput() {
  if (is_seekable()) io::get_file_system().unlink(temporary_path_);
}

void DownloadOutput::write(std::uint64_t offset, Bytes bytes) const {
  if (!is_seekable())
    return io::write_fully(descriptor_, path_, {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  io::FileSystem& file_system = io::get_file_system();
  while (!bytes.empty()) {
    const iovec vector{const_cast<std::byte*>(bytes.data()), bytes.size()};
    MutexLock lock(mutex_);
    const ssize_t size = file_system.pwritev(descriptor_.get(), {&vector, 1}, static_cast<off_t>(offset));
    if (size < 0) throw IoError("cannot write output {} at offset={}: {}", path_.string(), offset, describe_errno());
    lock.unlock();
    // Starts the write-back now, so that commit() does not wait for the whole file.
    file_system.sync_file_range(descriptor_.get(), static_cast<off_t>(offset), size, SYNC_FILE_RANGE_WRITE);
    offset += size;
    bytes = bytes.subspan(size);
  }
}

void DownloadOutput::commit() {
  if (!is_seekable()) return;
  if (is_anonymous_ && io::get_file_system().link(descriptor_.get(), temporary_path_) != 0)
    io::throw_errno("create", path_);
  io::inherit_permissions(descriptor_.get(), path_);
  if (io::get_file_system().fsync(descriptor_.get(), io::SyncSite::get_caller()) != 0 ||
      io::get_file_system().rename(temporary_path_, path_) != 0) {
    throw IoError("cannot write output {}: {}", path_.string(), describe_errno());
  }
  // A directory without read permission cannot be opened, so its whole file system is synced.
  if (io::get_file_system().access(path_.parent_path(), R_OK) == 0) {
    io::sync_directory(path_.parent_path());
  } else if (io::get_file_system().syncfs(descriptor_.get()) != 0) {
    io::throw_errno("sync", path_);
  }
}

}  // namespace pipesort::client
