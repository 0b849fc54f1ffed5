#include "record/input_validation.h"

#include <algorithm>
#include <fstream>

#include "record/partial_record.h"
#include "util/error.h"
#include "util/logging.h"

namespace pipesort::record {
namespace {

// Returns up to `size` bytes at `offset`, or fewer if the file is unreadable.
std::string read_bytes(const std::filesystem::path& path, std::uint64_t offset, std::size_t size) {
  std::ifstream file(path, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(offset));
  std::string bytes(size, '\0');
  file.read(bytes.data(), static_cast<std::streamsize>(size));
  bytes.resize(file.gcount());
  return bytes;
}

}  // namespace

std::uint64_t count_input_records(const std::filesystem::path& path, std::uint64_t file_size,
                                  const InputLayout& layout) {
  if (layout.header_bytes > file_size || layout.trailer_bytes > file_size - layout.header_bytes) {
    throw InvalidInputError("input file {}: file_size={} is less than header_bytes={} plus trailer_bytes={}",
                            path.string(), file_size, layout.header_bytes, layout.trailer_bytes);
  }
  const std::uint64_t body_size = file_size - layout.header_bytes - layout.trailer_bytes;
  if (body_size % layout.record_size == 0) return body_size / layout.record_size;
  const std::size_t context_size = std::min<std::uint64_t>(body_size, kPartialRecordContextSize);
  const std::string head = read_bytes(path, layout.header_bytes, context_size);
  const std::string tail = read_bytes(path, layout.header_bytes + body_size - context_size, context_size);
  throw InvalidInputError("input file {} with file_size={}: {}", path.string(), file_size,
                          describe_partial_record(body_size, layout.record_size, head, tail));
}

std::optional<std::string> find_line_size_mismatch(const std::filesystem::path& path, const InputLayout& layout) {
  // With fewer lines, random bytes would match too often.
  constexpr std::size_t kMinLineCount = 4;
  const std::string head = read_bytes(path, layout.header_bytes, kPartialRecordContextSize);
  const std::optional<std::size_t> line_size = find_line_size(head);
  if (!line_size || head.size() / *line_size < kMinLineCount || layout.record_size % *line_size == 0)
    return std::nullopt;
  return fmt::format(
      "input file {0} has lines of {1} bytes, line end included, but record_size={2}; for one record per "
      "line, use --record-size {1}",
      path.string(), *line_size, layout.record_size);
}

void warn_about_line_size(const std::filesystem::path& path, const InputLayout& layout) {
  if (const std::optional<std::string> mismatch = find_line_size_mismatch(path, layout)) {
    spdlog::warn("line_size_mismatch message={}", quote_log_value(*mismatch));
  }
}

}  // namespace pipesort::record
