#pragma once

#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "record/input_validation.h"
#include "util/buffer.h"
#include "util/file_descriptor.h"

namespace pipesort::client {

// One file or stream to upload.
struct UploadInput {
  // "-" for standard input.
  std::string path;
  // Bytes of records. Unknown for a pipe or a device.
  std::optional<std::uint64_t> size;
};

// Expands directories, recursively and in natural order, skipping names that begin with '_' or '.'. Throws
// InvalidInputError for an unreadable path, a directory without files, and a file with a partial record.
std::vector<UploadInput> list_upload_inputs(const std::vector<std::string>& paths, const record::InputLayout& layout);

// Reads the records of consecutive inputs as one stream, with one descriptor open. Not thread-safe.
class UploadReader {
 public:
  // Starts `offset` bytes into the records of the first input, which must have a size unless `offset` is 0. `inputs`
  // must outlive the reader.
  UploadReader(std::span<const UploadInput> inputs, const record::InputLayout& layout, std::uint64_t offset = 0);

  // Fills `destination` and returns its size, or less at the end. Throws InvalidInputError if a stream ends with a
  // partial record, IoError if a file has changed its size, and CancelledError.
  std::size_t read(MutableBytes destination, const std::stop_token& stop);

 private:
  void open_input(const std::stop_token& stop);
  void close_input();
  // These return less than destination.size() only at the end of the current input.
  std::size_t read_file(MutableBytes destination, const std::stop_token& stop);
  std::size_t read_stream(MutableBytes destination, const std::stop_token& stop);
  std::size_t read_descriptor(MutableBytes destination, const std::stop_token& stop);

  // The first one is the current input.
  std::span<const UploadInput> inputs_;
  const record::InputLayout layout_;
  FileDescriptor descriptor_;
  // Bytes of records before the next one to read, in the current input.
  std::uint64_t offset_;
  // The latest trailer_bytes of a stream, which may turn out to be its trailer.
  std::vector<std::byte> withheld_bytes_;
  // The ends of a stream's records, for the description of a partial record.
  std::string head_;
  std::string tail_;
};

}  // namespace pipesort::client
