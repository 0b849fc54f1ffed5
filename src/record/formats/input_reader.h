#pragma once

#include <memory>
#include <span>
#include <stop_token>
#include <vector>

#include "record/formats/input_source.h"
#include "util/buffer.h"

namespace pipesort::record {

// Reads the records of consecutive inputs as one stream, with one descriptor open. Not thread-safe.
class InputReader final : public ByteSource {
 public:
  // Starts `offset` bytes into the records of the first input, which must have a known size unless `offset` is 0.
  // `inputs` must outlive the reader.
  explicit InputReader(std::span<const InputSource> inputs, std::uint64_t offset = 0)
      : inputs_(inputs), offset_(offset) {}

  // Fills `destination` and returns its size, or less at the end. Throws InvalidInputError if an input does not fit its
  // layout, IoError if a file has changed since the listing, and CancelledError.
  std::size_t read(MutableBytes destination, const std::stop_token& stop) override;

  // Returns the number of records of each input that has been read to its end.
  const std::vector<std::uint64_t>& get_record_counts() const { return record_counts_; }

 private:
  void open_input();
  void close_input();
  // Returns less than destination.size() only at the end of the current input.
  std::size_t read_plain_file(MutableBytes destination, const std::stop_token& stop);

  // The first one is the current input.
  std::span<const InputSource> inputs_;
  // Bytes of records before the next one to read, in the current input.
  std::uint64_t offset_;
  std::vector<std::uint64_t> record_counts_;
  std::unique_ptr<ByteSource> bytes_;
  // Null before the first Parquet file.
  std::unique_ptr<ParquetReader> parquet_reader_;
  // Null for an input of known size.
  std::unique_ptr<ByteSource> records_;
};

// `input` is a regular file, and must outlive the result. Its reads throw as InputReader::read() does.
std::unique_ptr<RandomAccessFile> open_random_access_file(const InputSource& input);

}  // namespace pipesort::record
