#pragma once

#include <optional>

#include "storage/file_writer.h"
#include "storage/parity/sender.h"
#include "util/concurrency/buffer_pool.h"

namespace pipesort::worker {

// Writes the records of one managed file, compressed if asked, and sends its units to the parity accumulators on the
// way. Not thread-safe.
class UnitFileWriter {
 public:
  struct Options {
    std::size_t record_size = 0;
    bool compresses = false;
    // These two may be null.
    storage::CompressionThreads* compression_threads = nullptr;
    storage::ParitySender* parity = nullptr;
    storage::ParitySender::Source parity_source;
    // Of the buffers of append(). It needs at least two.
    std::shared_ptr<BufferPool> pool;
  };

  // `writer` must outlive the object.
  UnitFileWriter(Options options, storage::FileWriter& writer);

  // `records` are whole units, except at the end of the file. Throws as storage::FileWriter::append() does.
  void append(Buffer records, const std::stop_token& stop);

  // Appends the rest of a compressed file, and returns its layout. The caller then finishes the writer.
  std::optional<pb::FrameLayout> append_rest(const std::stop_token& stop);

 private:
  void append_stored_bytes(Buffer bytes, const std::stop_token& stop);

  const Options options_;
  const std::size_t unit_bytes_;
  storage::FileWriter& writer_;
  std::optional<storage::FileCompressor> compressor_;
  std::size_t pool_buffer_bytes_ = 0;
};

}  // namespace pipesort::worker
