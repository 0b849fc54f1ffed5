#pragma once

#include <filesystem>
#include <string>

#include "util/buffer.h"
#include "util/concurrency/mutex.h"
#include "util/file_descriptor.h"

namespace pipesort::client {

// The destination of a download: a regular file, which appears atomically, or a stream such as "-", a FIFO or a device.
class DownloadOutput {
 public:
  // Throws InvalidInputError if `path` cannot be written.
  explicit DownloadOutput(const std::string& path);
  // Deletes the temporary file unless commit() has succeeded.
  ~DownloadOutput();

  // If true, write() is thread-safe and takes offsets in any order. Otherwise the bytes must be written in order.
  bool is_seekable() const { return !temporary_path_.empty(); }

  // Throws IoError.
  void write(std::uint64_t offset, Bytes bytes) const;

  // Syncs a regular file and gives it its name. Throws IoError.
  void commit();

 private:
  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  FileDescriptor descriptor_;
  // The file gets `temporary_path_` only in commit().
  bool is_anonymous_ = false;
  // The kernel serializes buffered writes of a file anyway, but with a lock on which the waiting threads spin.
  mutable Mutex mutex_;
};

}  // namespace pipesort::client
