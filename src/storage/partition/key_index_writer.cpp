#include "storage/partition/key_index_writer.h"

#include <algorithm>
#include <utility>

#include "storage/files/file_store.h"
#include "util/logging.h"
#include "util/numeric.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

// As many workers share the reads that write the indexes of a lost worker again.
constexpr std::uint64_t kIndexesPerPartition = 8;
// Each index costs a few seeks and syncs.
constexpr std::uint64_t kMinBytesPerIndex = 256 * kMiB;
// It keeps the root below 64 KiB.
constexpr std::uint64_t kMaxBytesPerIndex = 16 * kGiB;
// Fewer records take no more reads without an index than with one.
constexpr std::uint64_t kMinIndexedBytes = 256 * kKiB;

}  // namespace

std::size_t choose_index_buffer_bytes(const StorageContext& context) {
  constexpr std::size_t kArenaBytesPerBufferByte = 4096;
  return std::clamp<std::size_t>(context.arena->get_capacity() / kArenaBytesPerBufferByte, 64 * kKiB, 4 * kMiB);
}

KeyIndexWriter::KeyIndexWriter(StorageContext context, const DataFileInfo& output, std::vector<record::KeyField> fields)
    : context_(std::move(context)), output_(output), fields_(std::move(fields)) {}

void KeyIndexWriter::add_records(Bytes records) {
  const std::size_t record_size = output_.record_size;
  if (!encoder_) {
    pb::KeyIndex& index = files_.emplace_back(IndexFile{partition_index_}).index;
    index.set_first_record(record_count_);
    index.set_stride_record_count(choose_index_stride(fields_, record_size));
    index.set_first_key(record::extract_key(fields_, records.data()));
    index.mutable_file()->set_id(generate_random_id());
    encoder_.emplace(fields_, record_size, index, choose_index_buffer_bytes(context_),
                     std::bind_front(&KeyIndexWriter::write_bytes, this));
  }
  encoder_->add_records(records);
  record_count_ += records.size() / record_size;
  pb::KeyIndex& index = files_.back().index;
  index.set_record_count(record_count_ - index.first_record());
  const std::uint64_t max_bytes =
      std::clamp(output_.record_count * record_size / kIndexesPerPartition, kMinBytesPerIndex, kMaxBytesPerIndex);
  if (index.record_count() * record_size >= max_bytes) end_index();
}

void KeyIndexWriter::write_bytes(Buffer bytes) {
  IndexFile& file = files_.back();
  if (!std::exchange(file.has_chosen_disk, true)) {
    try {
      const auto disk_index = static_cast<std::uint32_t>(context_.store->get_disks().choose_write_disk(bytes.size()));
      // With this redundancy, the writer neither throws nor waits for a stalled disk.
      file.writer = std::make_unique<FileWriter>(
          context_, DataFileInfo{output_.dataset_id, file.index.file().id(), output_.record_size},
          std::vector<ReplicaTarget>{{.worker = context_.store->get_worker_name(), .disk_index = disk_index}},
          Redundancy::kParity);
    } catch (const Error& error) {
      spdlog::warn("key_index_not_written error={}", quote_log_value(error.what()));
    }
  }
  if (file.writer) file.writer->append(std::move(bytes));
}

void KeyIndexWriter::end_index() {
  if (!encoder_) return;
  if (files_.back().index.record_count() * output_.record_size < kMinIndexedBytes) {
    files_.pop_back();
  } else {
    encoder_->finish();
    if (files_.back().writer) files_.back().writer->start_finish();
  }
  encoder_.reset();
}

void KeyIndexWriter::end_partition() {
  end_index();
  ++partition_index_;
  record_count_ = 0;
}

void KeyIndexWriter::finish(std::span<pb::Partition> partitions, const std::stop_token& stop) {
  for (IndexFile& file : files_) {
    if (file.writer) *file.index.mutable_file() = file.writer->finish(stop);
    file.index.mutable_file()->set_record_count(
        divide_rounding_up(KeyIndexLayout(fields_, file.index).get_file_size(), output_.record_size));
    *partitions[file.partition_index].add_key_indexes() = std::move(file.index);
  }
}

}  // namespace pipesort::storage
