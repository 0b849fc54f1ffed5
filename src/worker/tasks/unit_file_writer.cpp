#include "worker/tasks/unit_file_writer.h"

#include <algorithm>

#include "storage/files/buffers.h"

namespace pipesort::worker {

UnitFileWriter::UnitFileWriter(Options options, storage::FileWriter& writer)
    : options_(std::move(options)),
      unit_bytes_(options_.parity != nullptr ? options_.parity->get_plan().unit_record_count() * options_.record_size
                                             : 1),
      writer_(writer) {
  if (options_.compresses)
    compressor_.emplace(
        storage::FileCompressor::Options{options_.record_size, unit_bytes_, options_.compression_threads});
}

void UnitFileWriter::append(Buffer records, const std::stop_token& stop) {
  pool_buffer_bytes_ = records.capacity();
  append_stored_bytes(compressor_ ? compressor_->compress(std::move(records)) : std::move(records), stop);
}

std::optional<pb::FrameLayout> UnitFileWriter::append_rest(const std::stop_token& stop) {
  if (!compressor_) return std::nullopt;
  append_stored_bytes(compressor_->finish(), stop);
  return compressor_->get_frame_layout();
}

void UnitFileWriter::append_stored_bytes(Buffer bytes, const std::stop_token& stop) {
  if (bytes.size() == 0) return;
  if (options_.parity == nullptr) return writer_.append(std::move(bytes));
  const std::uint64_t offset = writer_.get_size();
  const auto units = std::make_shared<const Buffer>(std::move(bytes));
  options_.parity->send_units(options_.parity_source, offset / unit_bytes_, units, units->get_bytes());
  // FileWriter moves unaligned bytes within their buffer, so it needs its own.
  if (offset % kIoAlignment == 0) {
    bytes = storage::slice_buffer(units, {units->data(), units->capacity()});
  } else {
    // The end of a compressed file has its index, which may be of any size.
    bytes = units->size() <= pool_buffer_bytes_ ? options_.pool->acquire(stop)
                                                : storage::allocate_heap_buffer(units->size());
    std::ranges::copy(units->get_bytes(), bytes.data());
  }
  bytes.resize(units->size());
  writer_.append(std::move(bytes));
}

}  // namespace pipesort::worker
