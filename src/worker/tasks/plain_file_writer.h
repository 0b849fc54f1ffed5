#pragma once

#include <deque>
#include <filesystem>
#include <memory>

#include "io/disk/disk.h"
#include "util/concurrency/buffer_pool.h"

namespace pipesort::worker {

// Writes a file without checksums through a disk's queue. Destruction before finish() removes the file.
// Methods throw IoError and CancelledError. Not thread-safe.
class PlainFileWriter {
 public:
  // `calls` is the queue of the file's root. `pool` bounds the bytes in flight. `size` is the final size, or
  // zero if it is unknown. `path` must be absolute, and have no symbolic links.
  PlainFileWriter(io::Disk& disk, std::shared_ptr<io::CallQueue> calls, std::shared_ptr<BufferPool> pool,
                  std::filesystem::path path, std::uint64_t size);
  PlainFileWriter(const PlainFileWriter&) = delete;
  PlainFileWriter& operator=(const PlainFileWriter&) = delete;
  ~PlainFileWriter();

  // Copies `bytes`.
  void append(Bytes bytes, const std::stop_token& stop);

  // Syncs the file. The caller syncs the directory.
  void finish(const std::stop_token& stop);

 private:
  void submit_buffer(const std::stop_token& stop);

  io::Disk& disk_;
  const std::shared_ptr<io::CallQueue> calls_;
  const std::shared_ptr<BufferPool> pool_;
  const std::filesystem::path path_;
  const std::shared_ptr<io::File> file_;
  // Partly filled, or empty.
  Buffer buffer_;
  std::uint64_t submitted_bytes_ = 0;
  bool is_finished_ = false;
  std::deque<io::DiskFuture> writes_;
};

}  // namespace pipesort::worker
