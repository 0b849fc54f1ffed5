#include "record/partial_record.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <vector>

#include "record/text_lines.h"

namespace pipesort::record {
namespace {

// Returns the record sizes closest to `record_size`, within a factor of 2, that divide `data_size`.
std::vector<std::size_t> find_dividing_sizes(std::uint64_t data_size, std::size_t record_size) {
  constexpr std::size_t kMaxSuggestionCount = 3;
  std::vector<std::size_t> sizes;
  for (std::size_t distance = 1; distance <= record_size && sizes.size() < kMaxSuggestionCount; ++distance) {
    if (2 * distance <= record_size && data_size % (record_size - distance) == 0) {
      sizes.push_back(record_size - distance);
    }
    if (data_size % (record_size + distance) == 0) sizes.push_back(record_size + distance);
  }
  return sizes;
}

std::string guess_cause(std::uint64_t data_size, std::size_t record_size, std::string_view head,
                        std::string_view tail) {
  std::vector<std::string_view> extra_bytes;
  if (head.starts_with(kUtf8ByteOrderMark)) {
    extra_bytes.emplace_back("a UTF-8 byte order mark (BOM), which --header-bytes 3 skips");
  }
  if (head.starts_with("\xFF\xFE") || head.starts_with("\xFE\xFF")) {
    extra_bytes.emplace_back("a UTF-16 byte order mark (BOM)");
  }
  if (tail.ends_with(kEndOfFileCharacter)) {
    extra_bytes.emplace_back("a final 0x1A (end-of-file character), which --trailer-bytes 1 skips");
  }
  if (!extra_bytes.empty()) return fmt::format("{}", fmt::join(extra_bytes, ", and "));
  const std::optional<std::size_t> line_size = find_line_size(head);
  if (line_size && *line_size != record_size && data_size % *line_size == 0)
    return describe_line_size(head, *line_size);
  const std::uint64_t extra_size = data_size % record_size;
  if (extra_size == 1 && tail.ends_with('\n')) return "a trailing newline after the last record";
  if (extra_size == 2 && tail.ends_with("\r\n")) return "a trailing CRLF after the last record";
  if (extra_size <= tail.size() && tail.ends_with('\n') &&
      tail.find_first_not_of(" \t\r\n", tail.size() - extra_size) == std::string_view::npos) {
    return "blank lines after the last record";
  }
  if (line_size == record_size) return "a line of another size, a truncated last line, or a trailer";
  const std::vector<std::size_t> sizes = find_dividing_sizes(data_size, record_size);
  if (sizes.empty()) return "a truncated file, or a header or trailer";
  return fmt::format("a truncated file, a header or trailer, or another record size such as {}",
                     fmt::join(sizes, " or "));
}

}  // namespace

std::string describe_partial_record(std::uint64_t data_size, std::size_t record_size, std::string_view head,
                                    std::string_view tail) {
  return fmt::format(
      "data_size={} is not a multiple of record_size={}: a partial record of {} bytes follows {} whole records "
      "(likely cause: {})",
      data_size, record_size, data_size % record_size, data_size / record_size,
      guess_cause(data_size, record_size, head, tail));
}

}  // namespace pipesort::record
