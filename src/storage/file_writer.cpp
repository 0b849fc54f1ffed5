#include "storage/file_writer.h"

#include <algorithm>
#include <cstring>

#include "storage/files/block_checksums.h"
#include "storage/files/buffers.h"
#include "storage/replica_set.h"
#include "util/numeric.h"

namespace pipesort::storage {

FileWriter::FileWriter(const StorageContext& context, const DataFileInfo& file,
                       const std::vector<ReplicaTarget>& targets, Redundancy redundancy, const pb::FilePart& part)
    : file_(file),
      replicas_(std::make_shared<ReplicaSet>(context, file, targets, redundancy, part)),
      checksums_(create_checksums(file.file_id)) {}

FileWriter::~FileWriter() { replicas_->cancel(); }

void FileWriter::enable_compression(CompressionThreads* threads) {
  // Aligned results spare append_stored_bytes() a copy.
  compressor_ = std::make_unique<FileCompressor>(FileCompressor::Options{file_.record_size, kIoAlignment, threads});
}

void FileWriter::append(Buffer buffer, KnownCrcs block_crcs) {
  if (compressor_) {
    buffer = compressor_->compress(std::move(buffer), block_crcs);
    block_crcs = compressor_->get_block_crcs();
  }
  append_stored_bytes(std::move(buffer), block_crcs);
}

void FileWriter::append_stored_bytes(Buffer buffer, KnownCrcs block_crcs) {
  const Bytes bytes = buffer.get_bytes();
  extend_checksums(checksums_, bytes, block_crcs);
  const std::size_t aligned_size = round_down(tail_.size() + bytes.size(), kIoAlignment);
  if (aligned_size == 0) {
    tail_.insert(tail_.end(), bytes.begin(), bytes.end());
    return;
  }
  // Shifts the bytes in place to make space for the old tail. The capacity is a multiple of kIoAlignment, and so
  // suffices.
  const std::size_t kept_size = aligned_size - tail_.size();
  std::vector<std::byte> next_tail(bytes.data() + kept_size, bytes.data() + bytes.size());
  if (!tail_.empty()) {
    std::memmove(buffer.data() + tail_.size(), buffer.data(), kept_size);
    std::ranges::copy(tail_, buffer.data());
  }
  tail_ = std::move(next_tail);
  buffer.resize(aligned_size);
  write_aligned(std::move(buffer));
}

void FileWriter::write_aligned(Buffer buffer) {
  const std::uint64_t offset = std::exchange(next_offset_, next_offset_ + buffer.size());
  replicas_->write(offset, std::make_shared<const Buffer>(std::move(buffer)));
}

void FileWriter::start_finish() {
  if (std::exchange(is_finishing_, true)) return;
  if (compressor_) {
    Buffer rest = compressor_->finish();
    append_stored_bytes(std::move(rest), compressor_->get_block_crcs());
  }
  if (!tail_.empty()) {
    Buffer last_block = allocate_heap_buffer(kIoAlignment);
    std::ranges::copy(tail_, last_block.data());
    write_aligned(std::move(last_block));
  }
  replicas_->start_finish(std::make_shared<const Buffer>(serialize_checksums(checksums_)));
}

pb::DataFile FileWriter::finish(const std::stop_token& stop) {
  start_finish();
  pb::DataFile file;
  file.set_id(file_.file_id);
  file.set_record_count(checksums_.size() / file_.record_size);
  if (compressor_) compressor_->describe_file(file);
  for (pb::Replica& replica : replicas_->wait_until_finished(stop)) *file.add_replicas() = std::move(replica);
  return file;
}

void FileWriter::drop_worker(const std::string& worker) { replicas_->drop_worker(worker); }

bool FileWriter::has_failed_replica() const { return replicas_->has_failed_replica(); }

void FileWriter::check_replicas() const { replicas_->check_replicas(); }

double FileWriter::estimate_write_seconds(std::size_t size) const { return replicas_->estimate_write_seconds(size); }

}  // namespace pipesort::storage
