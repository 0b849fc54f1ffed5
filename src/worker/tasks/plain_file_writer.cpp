#include "worker/tasks/plain_file_writer.h"

#include <algorithm>
#include <cstring>

#include "util/numeric.h"

namespace pipesort::worker {

namespace fs = std::filesystem;

PlainFileWriter::PlainFileWriter(io::Disk& disk, std::shared_ptr<BufferPool> pool, fs::path temporary_path,
                                 std::uint64_t size)
    : disk_(disk),
      pool_(std::move(pool)),
      temporary_path_(std::move(temporary_path)),
      file_(io::File::create(temporary_path_)) {
  file_->preallocate(0, round_up(size, kIoAlignment));
}

PlainFileWriter::~PlainFileWriter() {
  std::error_code ignored;
  fs::remove(temporary_path_, ignored);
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

void PlainFileWriter::finish(const fs::path& path, const std::stop_token& stop) {
  if (buffer_) submit_buffer(stop);
  for (const io::DiskFuture& write : writes_) write.wait(stop);
  file_->truncate(submitted_bytes_);
  // Consumers in the worker's group may read the file.
  fs::permissions(temporary_path_, fs::perms::group_read, fs::perm_options::add);
  disk_.sync(file_, stop);
  fs::rename(temporary_path_, path);
}

}  // namespace pipesort::worker
