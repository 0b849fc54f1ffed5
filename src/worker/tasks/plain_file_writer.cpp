#include "worker/tasks/plain_file_writer.h"

#include <algorithm>
#include <cstring>

#include "util/numeric.h"

namespace pipesort::worker {

namespace fs = std::filesystem;

namespace {

// A root that hangs must not cost a failed write a second io_timeout.
constexpr Seconds kMaxRemovalWait{1};

std::shared_ptr<io::File> create_preallocated_file(const fs::path& path, std::uint64_t size) {
  std::shared_ptr<io::File> file = io::File::create(path);
  try {
    if (size > 0) file->preallocate(0, round_up(size, kIoAlignment));
  } catch (const IoError&) {
    io::get_file_system().unlink(path);
    throw;
  }
  return file;
}

}  // namespace

PlainFileWriter::PlainFileWriter(io::Disk& disk, std::shared_ptr<io::CallQueue> calls, std::shared_ptr<BufferPool> pool,
                                 fs::path path, std::uint64_t size)
    : disk_(disk),
      calls_(std::move(calls)),
      pool_(std::move(pool)),
      path_(std::move(path)),
      file_(calls_->run({.path = path_}, [queue = calls_, file_path = path_, size] {
        const io::ScopedSymlinkRefusal refusal(true);
        return queue->adopt_file(create_preallocated_file(file_path, size));
      })) {}

PlainFileWriter::~PlainFileWriter() {
  if (is_finished_) return;
  const io::DiskFuture removal;
  calls_->submit(
      {.path = path_},
      [path = path_] {
        const io::ScopedSymlinkRefusal refusal(true);
        io::remove_file(path);
      },
      removal.make_callback());
  removal.wait_for(kMaxRemovalWait, /*stop=*/{});
}

void PlainFileWriter::append(Bytes bytes, const std::stop_token& stop) {
  while (!bytes.empty()) {
    if (!buffer_) {
      buffer_ = pool_->acquire(stop);
      buffer_.resize(0);
    }
    const std::size_t size = std::min(bytes.size(), buffer_.capacity() - buffer_.size());
    std::memcpy(buffer_.data() + buffer_.size(), bytes.data(), size);
    buffer_.resize(buffer_.size() + size);
    bytes = bytes.subspan(size);
    if (buffer_.size() == buffer_.capacity()) submit_buffer(stop);
  }
}

void PlainFileWriter::submit_buffer(const std::stop_token& stop) {
  const auto buffer = std::make_shared<Buffer>(std::move(buffer_));
  const MutableBytes padded(buffer->data(), round_up(buffer->size(), kIoAlignment));
  std::ranges::fill(padded.subspan(buffer->size()), std::byte{0});
  writes_.push_back(disk_.submit({.direction = io::IoDirection::kWrite,
                                  .file = file_,
                                  .offset = submitted_bytes_,
                                  .spans = {padded},
                                  .memory_owner = buffer,
                                  .stop = stop}));
  submitted_bytes_ += buffer->size();
  for (; !writes_.empty() && writes_.front().is_ready(); writes_.pop_front()) writes_.front().wait(stop);
}

void PlainFileWriter::finish(const std::stop_token& stop) {
  if (buffer_) submit_buffer(stop);
  for (const io::DiskFuture& write : writes_) write.wait(stop);
  calls_->run({.path = path_}, [file = file_, size = submitted_bytes_] {
    const io::ScopedSymlinkRefusal refusal(true);
    file->truncate(size);
    // Consumers in the worker's group may read the file.
    if (io::get_file_system().chmod(file->get_path(), io::kPrivateFileMode | S_IRGRP) != 0) {
      io::throw_errno("set the mode of", file->get_path());
    }
  });
  disk_.sync(file_, stop);
  is_finished_ = true;
}

}  // namespace pipesort::worker
