#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "proto/dataset.pb.h"
#include "record/text_lines.h"
#include "util/buffer.h"
#include "util/error.h"

// Checks that a user's file or stream consists of fixed-size records. Errors name the input, the record, the values and
// the likely cause.
namespace pipesort::record {

// The content of an input does not fit its layout. Another replica would not help.
class InvalidRecordError : public InvalidInputError {
 public:
  using InvalidInputError::InvalidInputError;
};

// How records lie in a user's file.
struct InputLayout {
  std::size_t record_size = 0;
  // Bytes to skip at the start and at the end of each file.
  std::uint64_t header_bytes = 0;
  std::uint64_t trailer_bytes = 0;
  pb::RecordFormat format = pb::auto_detect;
};

// A regular file of records. Offsets count from the start of the file. Thread-safe.
struct InputFile {
  std::string path;
  InputLayout layout;
  std::uint64_t size = 0;
  // Empty unless the records are lines.
  std::string line_terminator;
  InnerBreakRule inner_breaks = {};

  bool has_lines() const { return !line_terminator.empty() || inner_breaks.line_break != 0; }
  std::uint64_t get_trailer_offset() const { return size - layout.trailer_bytes; }
  std::uint64_t get_record_count() const;

  // Fills the part of `records` that lies beyond get_trailer_offset(): the terminator that the last line may lack.
  void add_missing_terminator(MutableBytes records, std::uint64_t offset) const;

  // Throws InvalidRecordError if a line that ends in `records` lacks its terminator. Does nothing for binary records.
  void check_lines(Bytes records, std::uint64_t offset) const;
};

// Reads the first bytes of the file at `path`, which has `size` bytes, and chooses its record format. Throws
// InvalidInputError if they or the size do not fit `layout`, and IoError.
InputFile inspect_input_file(const std::filesystem::path& path, std::uint64_t size, const InputLayout& layout);

// Applies the same checks to a stream, whose bytes between header and trailer it must be given in order.
class InputStreamChecker {
 public:
  // Returns the number of bytes that the first call of check_bytes() needs, unless the stream is shorter.
  static std::size_t get_head_size(std::size_t record_size);

  // `name` appears in errors.
  InputStreamChecker(std::string name, const InputLayout& layout, std::string_view header);

  // Throws InvalidRecordError.
  void check_bytes(Bytes bytes);

  // Returns the terminator that the last line lacks, if any. Throws InvalidRecordError for a partial record.
  std::string finish() const;

 private:
  const std::string name_;
  const InputLayout layout_;
  const std::string header_start_;
  std::string line_terminator_;
  InnerBreakRule inner_breaks_;
  std::uint64_t size_ = 0;
  std::string head_;
  std::string tail_;
};

}  // namespace pipesort::record
