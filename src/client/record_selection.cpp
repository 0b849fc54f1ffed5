#include "client/record_selection.h"

#include <algorithm>

#include "client/key_lines.h"
#include "util/concurrency/parallel.h"
#include "util/error.h"

namespace pipesort::client {
namespace {

constexpr std::size_t kSearchThreadCount = 64;
// Further records are read again when they are written.
constexpr std::size_t kMaxHeldBytes = 256 * kMiB;

// Removes the text up to the first `separator` and that separator, and returns that text.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(taken.size() + 1, text.size()));
  return taken;
}

// A tab in the last key field is part of its value.
KeyQuery parse_key_line(std::string_view line, int field_count, bool is_hex) {
  KeyQuery query{.is_hex = is_hex};
  while (std::ssize(query.equal_values) + 1 < field_count && line.find('\t') != std::string_view::npos) {
    query.equal_values.emplace_back(take_until(line, '\t'));
  }
  query.equal_values.emplace_back(line);
  return query;
}

std::vector<KeyRange> resolve_ranges(const pb::DatasetHeader& header, const DownloadOptions& options,
                                     const std::vector<KeyLine>& lines) {
  if (!options.key_lines) return {KeyRange(header, options.query)};
  if (options.query != KeyQuery{.is_hex = options.query.is_hex}) {
    throw InvalidInputError("--keys-from excludes --equals, --prefix, --from, --to, --from-key and --to-key");
  }
  std::vector<KeyRange> ranges;
  for (const auto& [line_number, line] : lines) {
    try {
      ranges.emplace_back(header, parse_key_line(line, header.key_size(), options.query.is_hex));
    } catch (const InvalidInputError& error) {
      throw InvalidInputError("--keys-from: line {}: {}", line_number, error.what());
    }
  }
  return ranges;
}

// A key without records is no error, unless the line is likely to have missed them by its spelling.
void check_key_line(const KeyLine& line, int field_count, bool has_records) {
  if (line.text.find_first_not_of(" \t") == std::string::npos) {
    if (!has_records) return;
    throw InvalidInputError(
        "--keys-from: line {} has only blanks or tabs, and matches records with a blank key; remove it, or use --hex",
        line.number);
  }
  const std::optional<std::string_view> description = find_stray_characters(line.text, field_count);
  if (has_records || !description) return;
  throw InvalidInputError("--keys-from: line {} matches no record, and has {}; if that is part of the key, use --hex",
                          line.number, *description);
}

// Two ranges are disjoint, unless one key is a prefix or another spelling of the other.
void sort_and_remove_nested(std::vector<FoundRecords>& selection) {
  std::ranges::sort(selection, {}, [](const FoundRecords& found) {
    return std::tuple(found.range.partition_index, found.range.first_record, ~found.range.record_count);
  });
  std::pair<int, std::uint64_t> end;
  std::erase_if(selection, [&](const FoundRecords& found) {
    if (std::pair(found.range.partition_index, found.range.first_record) < end) return true;
    end = {found.range.partition_index, found.range.first_record + found.range.record_count};
    return false;
  });
}

}  // namespace

std::vector<FoundRecords> select_records(const pb::Manifest& manifest, const DownloadOptions& options,
                                         const KeySearch::RecordFetcher& fetch_records, const std::stop_token& stop) {
  if (options.partition_index && std::cmp_greater_equal(*options.partition_index, manifest.partitions_size())) {
    throw InvalidInputError("partition={} does not exist: dataset {} has partition_count={}", *options.partition_index,
                            options.name, manifest.partitions_size());
  }
  const std::vector<KeyLine> lines = options.key_lines ? split_key_lines(*options.key_lines) : std::vector<KeyLine>();
  const std::vector<KeyRange> ranges = resolve_ranges(manifest.header(), options, lines);
  KeySearch search(manifest, fetch_records);
  std::vector<FoundRecords> selection;
  std::size_t held_bytes = 0;
  Mutex mutex;
  const auto search_range = [&](const KeyRange& range, const std::stop_token& thread_stop) {
    bool has_records = false;
    for (int index = 0; index < manifest.partitions_size(); ++index) {
      if (options.partition_index && std::cmp_not_equal(index, *options.partition_index)) continue;
      FoundRecords found = search.find_records(range, index, thread_stop);
      if (found.range.record_count == 0) continue;
      const MutexLock lock(mutex);
      held_bytes += found.content.size();
      selection.push_back(held_bytes <= kMaxHeldBytes ? std::move(found) : FoundRecords{found.range});
      has_records = true;
    }
    return has_records;
  };
  // Concurrent searches are far apart in the list, so that they use different disks even if it is sorted.
  const std::size_t thread_count = std::min(kSearchThreadCount, ranges.size());
  const std::size_t distance = divide_rounding_up(ranges.size(), kSearchThreadCount);
  const auto search_position = [&](std::size_t position, const std::stop_token& thread_stop) {
    const std::size_t index = position % thread_count * distance + position / thread_count;
    if (index >= ranges.size()) return;
    const bool has_records = search_range(ranges[index], thread_stop);
    if (!lines.empty()) check_key_line(lines[index], manifest.header().key_size(), has_records);
  };
  run_in_parallel(thread_count * distance, thread_count, search_position, stop);
  sort_and_remove_nested(selection);
  return selection;
}

}  // namespace pipesort::client
