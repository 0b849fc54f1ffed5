#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace pipesort::record {

// How records lie in a user's file.
struct InputLayout {
  std::size_t record_size = 0;
  // Bytes to skip at the start and at the end of each file.
  std::uint64_t header_bytes = 0;
  std::uint64_t trailer_bytes = 0;
};

// Returns the number of records in the file at `path`, which has `file_size` bytes. Throws InvalidInputError, naming
// the path, the values and the likely cause (a trailing newline, CRLF line ends, another record size), if it is not a
// whole number. Reads the file only in that case.
std::uint64_t count_input_records(const std::filesystem::path& path, std::uint64_t file_size,
                                  const InputLayout& layout);

// Returns a warning if the file starts with lines of one size that the records would cut at varying offsets. A round
// number of such lines passes count_input_records(). Reads at most kPartialRecordContextSize bytes.
std::optional<std::string> find_line_size_mismatch(const std::filesystem::path& path, const InputLayout& layout);

// Logs the result of find_line_size_mismatch(), if there is one.
void warn_about_line_size(const std::filesystem::path& path, const InputLayout& layout);

}  // namespace pipesort::record
