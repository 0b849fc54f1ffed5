#include "record/formats/read_ahead_source.h"

namespace pipesort::record {

ReadAheadSource::ReadAheadSource(ByteSource& input, std::size_t chunk_size, std::size_t chunk_count) {
  // The first read() frees current_chunk_ too.
  for (std::size_t count = 1; count < chunk_count; ++count) free_chunks_.push({});
  thread_.spawn("read-ahead", [this, &input, chunk_size](const std::stop_token& stop) {
    try {
      read_chunks(input, chunk_size, stop);
    } catch (...) {
      input_error_ = std::current_exception();
    }
    filled_chunks_.close();
  });
}

std::size_t ReadAheadSource::read(MutableBytes destination, const std::stop_token& stop) {
  std::size_t filled_size = unread_bytes_.read(destination, stop);
  while (filled_size < destination.size() && try_take_chunk(stop))
    filled_size += unread_bytes_.read(destination.subspan(filled_size), stop);
  return filled_size;
}

void ReadAheadSource::read_chunks(ByteSource& input, std::size_t chunk_size, const std::stop_token& stop) {
  while (std::optional<Chunk> chunk = free_chunks_.pop(stop)) {
    chunk->resize(chunk_size);
    const std::size_t size = input.read(*chunk, stop);
    chunk->resize(size);
    filled_chunks_.push(*std::move(chunk));
    if (size < chunk_size) return;
  }
}

bool ReadAheadSource::try_take_chunk(const std::stop_token& stop) {
  throw_if_cancelled(stop);
  free_chunks_.push(std::exchange(current_chunk_, {}));
  std::optional<Chunk> chunk = filled_chunks_.pop(stop);
  if (!chunk) {
    if (input_error_) std::rethrow_exception(input_error_);
    return false;
  }
  current_chunk_ = *std::move(chunk);
  unread_bytes_ = MemorySource(current_chunk_);
  return true;
}

}  // namespace pipesort::record
