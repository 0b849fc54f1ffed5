#pragma once

#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "record/input_source.h"
#include "util/buffer.h"
#include "util/file_descriptor.h"

namespace pipesort::record {

// Reads the records of consecutive inputs as one stream, with one descriptor open. Not thread-safe.
class InputReader {
 public:
  // Starts `offset` bytes into the records of the first input, which must be a file unless `offset` is 0. `inputs` must
  // outlive the reader.
  explicit InputReader(std::span<const InputSource> inputs, std::uint64_t offset = 0)
      : inputs_(inputs), offset_(offset) {}

  // Fills `destination` and returns its size, or less at the end. Throws InvalidInputError if an input does not fit its
  // layout, IoError if a file has changed since the listing, and CancelledError.
  std::size_t read(MutableBytes destination, const std::stop_token& stop);

  // Returns the number of records of each input that has been read to its end.
  const std::vector<std::uint64_t>& get_record_counts() const { return record_counts_; }

 private:
  void open_input(const std::stop_token& stop);
  void close_input();
  // These return less than destination.size() only at the end of the current input.
  std::size_t read_file(MutableBytes destination, const std::stop_token& stop);
  std::size_t read_stream(MutableBytes destination, const std::stop_token& stop);
  std::size_t read_descriptor(MutableBytes destination, const std::stop_token& stop);
  // Reads and checks further records of a stream. At its end, queues the terminator that its last line lacks.
  std::size_t fetch_stream(MutableBytes destination, const std::stop_token& stop);

  // The first one is the current input.
  std::span<const InputSource> inputs_;
  FileDescriptor descriptor_;
  // Bytes of records before the next one to read, in the current input.
  std::uint64_t offset_;
  std::vector<std::uint64_t> record_counts_;
  // Present until a stream has ended.
  std::optional<InputStreamChecker> stream_checker_;
  // Checked bytes of a stream that read() has not returned yet.
  std::string queued_bytes_;
  // The latest trailer_bytes of a stream, which may turn out to be its trailer.
  std::vector<std::byte> withheld_bytes_;
};

}  // namespace pipesort::record
