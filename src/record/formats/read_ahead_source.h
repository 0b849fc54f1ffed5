#pragma once

#include <exception>
#include <vector>

#include "record/formats/byte_source.h"
#include "util/concurrency/blocking_queue.h"
#include "util/concurrency/thread_group.h"

namespace pipesort::record {

// Reads another source on a thread of its own, so that a decoder and the consumer of its bytes work at the same time.
// An exception of that source follows the chunks that it has completed.
class ReadAheadSource final : public ByteSource {
 public:
  // Keeps up to `chunk_count` reads of `chunk_size` bytes. `input` must outlive the object, and nothing else may use it
  // until read() has reported the end.
  ReadAheadSource(ByteSource& input, std::size_t chunk_size, std::size_t chunk_count);

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override;

 private:
  using Chunk = std::vector<std::byte>;

  void read_chunks(ByteSource& input, std::size_t chunk_size, const std::stop_token& stop);
  // Returns false at the end.
  bool try_take_chunk(const std::stop_token& stop);

  BlockingQueue<Chunk> free_chunks_;
  BlockingQueue<Chunk> filled_chunks_;
  Chunk current_chunk_;
  MemorySource unread_bytes_{{}};
  // Written before filled_chunks_ is closed.
  std::exception_ptr input_error_;
  // It is last, so that its thread ends before the other members are destroyed.
  ThreadGroup thread_;
};

}  // namespace pipesort::record
