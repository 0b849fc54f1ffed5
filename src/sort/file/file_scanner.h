#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "io/disk.h"
#include "record/input_validation.h"
#include "sort/merge/run_store.h"
#include "util/buffer_pool.h"

namespace pipesort::sort {

// Reads a file of raw records in chunks, tags each record with its ordinal, and adds the chunks to a run store.
class FileScanner {
 public:
  // One for the tagged copy of a chunk, and the others for reads.
  static constexpr std::size_t kBuffersPerThread = 4;

  struct Options {
    std::shared_ptr<io::File> file;
    record::InputFile content;
    std::size_t chunk_record_count = 0;
    // Called with the number of records in each chunk that has been added, from any thread.
    std::function<void(std::uint64_t)> report_chunk;
  };

  // `disk` and `store` must outlive the scanner. A buffer of `buffers` must hold a tagged chunk and 2 * kIoAlignment
  // more bytes.
  FileScanner(Options options, io::Disk& disk, std::shared_ptr<BufferPool> buffers, RunStore& store)
      : options_(std::move(options)), disk_(disk), buffers_(std::move(buffers)), store_(store) {}

  // Processes chunks until none is left, and returns their tally. Several threads may call it at once, if the pool has
  // kBuffersPerThread buffers for each. Throws IoError, InvalidRecordError, CancelledError, and the errors of the
  // store.
  record::Tally scan(const std::stop_token& stop);

 private:
  struct Chunk {
    std::uint64_t first_ordinal = 0;
    std::shared_ptr<Buffer> buffer;
    // Of `records`, in the file.
    std::uint64_t offset = 0;
    MutableBytes records;
    io::DiskFuture read;
  };

  std::optional<Chunk> submit_next_read(const std::stop_token& stop);
  record::Tally tag_chunk(const Chunk& chunk, Buffer& tagged_records, const std::stop_token& stop) const;

  const Options options_;
  io::Disk& disk_;
  const std::shared_ptr<BufferPool> buffers_;
  RunStore& store_;
  std::atomic<std::uint64_t> next_ordinal_ = 0;
};

}  // namespace pipesort::sort
