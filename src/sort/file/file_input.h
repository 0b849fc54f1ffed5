#pragma once

#include <optional>
#include <vector>

#include "io/disk/disk.h"
#include "record/formats/input_reader.h"
#include "util/concurrency/mutex.h"

namespace pipesort::sort {

// Consecutive records of the input, which are being read.
struct InputChunk {
  std::uint64_t first_ordinal = 0;
  std::shared_ptr<Buffer> buffer;
  // Empty after the end of the input.
  MutableBytes records;
  // Null if the records have been read and checked already. Otherwise they lie at `offset` of this file.
  const record::InputSource* source = nullptr;
  std::shared_ptr<io::File> file;
  std::uint64_t offset = 0;
  io::DiskFuture read;

  // Throws IoError if the file has changed since its inspection, and CancelledError.
  void wait_for_records(const std::stop_token& stop) const;
  // Throws InvalidRecordError if a line in `tile`, a part of `records`, lacks its terminator.
  void check_lines(Bytes tile) const;
};

// The files and streams of a sort, as one sequence of records. Thread-safe.
//
// Files are read in parallel and past the page cache. If there is a stream, everything is read in order, and only once.
// A file that needs decoding counts as a stream.
class FileInput {
 public:
  // "-" is standard input. Throws InvalidInputError if a path is unreadable or a directory, a file is named twice, or
  // it does not fit `layout`.
  FileInput(const std::vector<std::string>& paths, const record::InputLayout& layout,
            const record::DecodeOptions& decoding = {});

  // Returns nothing if there is a stream.
  std::optional<std::uint64_t> get_record_count() const;
  // Returns whether a regular file of the input lies on that file system.
  bool uses_file_system(std::uint64_t file_system_id) const;

  // Starts to read the next chunk, of at most `max_record_count` records. `buffer` needs 2 * kIoAlignment more bytes.
  // Throws as record::InputReader does.
  InputChunk read_next(io::Disk& disk, std::size_t max_record_count, Buffer buffer, const std::stop_token& stop);
  // Starts to read the chunk at `first_ordinal` again. Requires a record count.
  InputChunk read_at(io::Disk& disk, std::uint64_t first_ordinal, std::size_t max_record_count, Buffer buffer,
                     const std::stop_token& stop) const;

  // Names the input of a record that has been read, and its index there.
  std::string describe_record(std::uint64_t ordinal);

 private:
  std::size_t find_source_index(std::uint64_t ordinal) const;

  const std::size_t record_size_;
  std::vector<record::InputSource> sources_;
  // Of each source, and then the record count. Empty if there is a stream.
  std::vector<std::uint64_t> first_ordinals_{0};

  Mutex mutex_;
  std::uint64_t next_ordinal_ GUARDED_BY(mutex_) = 0;
  // Present if there is a stream, until a read fails.
  std::optional<record::InputReader> reader_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::sort
