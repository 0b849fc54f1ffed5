#include "client/record_selection.h"

#include <algorithm>
#include <atomic>
#include <set>

#include "record/query/key_line_checks.h"
#include "util/concurrency/parallel.h"
#include "util/error.h"

namespace pipesort::client {
namespace {

using record::KeyLine;

constexpr std::string_view kKeysOption = "--keys-from";
constexpr std::size_t kSearchThreadCount = 64;
// Further records are read again when they are written.
constexpr std::size_t kMaxHeldBytes = 256 * kMiB;

std::vector<KeyRange> resolve_ranges(const pb::DatasetHeader& header, const DownloadOptions& options,
                                     const std::vector<KeyLine>& lines) {
  if (!options.key_lines) return {KeyRange(header, options.query)};
  if (options.query != KeyQuery{.is_hex = options.query.is_hex}) {
    throw InvalidInputError("--keys-from excludes --equals, --prefix, --from, --to, --from-key and --to-key");
  }
  std::vector<KeyRange> ranges;
  for (const auto& [line_number, line] : lines) {
    try {
      ranges.emplace_back(header, KeyQuery{.equal_values = record::split_key_values(line, header.key_size()),
                                           .is_hex = options.query.is_hex});
    } catch (const InvalidInputError& error) {
      throw InvalidInputError("--keys-from: line {}: {}", line_number, error.what());
    }
  }
  return ranges;
}

std::optional<KeyRange> try_resolve_range(const pb::DatasetHeader& header, const std::vector<std::string>& values) {
  try {
    return KeyRange(header, {.equal_values = values});
  } catch (const InvalidInputError&) {
    return std::nullopt;
  }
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

std::vector<std::vector<FoundRecords>> select_records(const pb::DatasetHeader& header,
                                                      std::span<const int> partition_counts,
                                                      const DownloadOptions& options, const SearchRunner& run_search,
                                                      const std::stop_token& stop) {
  if (options.partition_index && std::cmp_greater_equal(*options.partition_index, partition_counts.front())) {
    throw InvalidInputError("partition={} does not exist: dataset {} has partition_count={}", *options.partition_index,
                            options.name, partition_counts.front());
  }
  const std::vector<KeyLine> lines =
      options.key_lines ? record::split_key_lines(kKeysOption, *options.key_lines) : std::vector<KeyLine>();
  const std::vector<KeyRange> ranges = resolve_ranges(header, options, lines);
  const std::vector<record::KeyField> fields = record::convert_key_fields(header.key());
  std::vector<std::vector<FoundRecords>> selections(partition_counts.size());
  std::size_t held_bytes = 0;
  std::set<std::size_t> unmatched_line_numbers;
  Mutex mutex;
  const auto search_dataset = [&](KeySearch& search, std::size_t dataset_index, const KeyRange& range, bool is_probe,
                                  const std::stop_token& thread_stop) {
    bool has_records = false;
    for (int index = 0; index < partition_counts[dataset_index]; ++index) {
      if (options.partition_index && std::cmp_not_equal(index, *options.partition_index)) continue;
      FoundRecords found = search.find_records(range, index, thread_stop);
      if (found.range.record_count == 0) continue;
      if (is_probe) return true;
      const MutexLock lock(mutex);
      held_bytes += found.content.size();
      selections[dataset_index].push_back(held_bytes <= kMaxHeldBytes ? std::move(found) : FoundRecords{found.range});
      has_records = true;
    }
    return has_records;
  };
  const std::size_t thread_count = std::min(kSearchThreadCount, ranges.size());
  const auto search_range = [&](KeySearches& searches, const KeyRange& range, bool is_probe,
                                const std::stop_token& thread_stop) -> bool {
    if (searches.size() == 1) return search_dataset(searches.front(), 0, range, is_probe, thread_stop);
    std::atomic<bool> has_records = false;
    const auto search_index = [&](std::size_t index, const std::stop_token& dataset_stop) {
      if (search_dataset(searches[index], index, range, is_probe, dataset_stop)) has_records = true;
    };
    run_in_parallel(searches.size(), kSearchThreadCount / thread_count, search_index, thread_stop);
    return has_records;
  };
  // Concurrent searches are far apart in the list, so that they use different disks even if it is sorted.
  const std::size_t distance = divide_rounding_up(ranges.size(), kSearchThreadCount);
  const auto search_position = [&](KeySearches& search, std::size_t position, const std::stop_token& thread_stop) {
    const std::size_t index = position % thread_count * distance + position / thread_count;
    if (index >= ranges.size()) return;
    const bool has_records = search_range(search, ranges[index], /*is_probe=*/false, thread_stop);
    if (lines.empty()) return;
    if (has_records) return record::check_matched_line(kKeysOption, lines[index]);
    {
      const MutexLock lock(mutex);
      unmatched_line_numbers.insert(lines[index].number);
    }
    if (options.query.is_hex) return;
    record::check_unmatched_line(kKeysOption, lines[index], fields, [&](const std::vector<std::string>& values) {
      const std::optional<KeyRange> range = try_resolve_range(header, values);
      return range && search_range(search, *range, /*is_probe=*/true, thread_stop);
    });
  };
  // A key whose search has failed midway adds some of its ranges twice, which sort_and_remove_nested() undoes.
  std::vector<bool> is_searched(thread_count * distance);
  std::uint64_t first_pending_position = 0;
  const auto search_pending_positions = [&](KeySearches& search) {
    const std::uint64_t first_position = first_pending_position;
    const auto search_offset = [&](std::size_t offset, const std::stop_token& thread_stop) {
      const std::size_t position = first_position + offset;
      MutexLock lock(mutex);
      if (is_searched[position]) return;
      run_unlocked(lock, [&] { search_position(search, position, thread_stop); });
      is_searched[position] = true;
      while (first_pending_position < is_searched.size() && is_searched[first_pending_position])
        ++first_pending_position;
    };
    run_in_parallel(is_searched.size() - first_position, thread_count, search_offset, stop);
  };
  run_search(search_pending_positions, first_pending_position);
  if (std::ranges::all_of(selections, std::ranges::empty))
    record::check_unmatched_file(kKeysOption, lines, header.key_size());
  if (!unmatched_line_numbers.empty() && options.on_unmatched_keys) {
    options.on_unmatched_keys({.unmatched_count = unmatched_line_numbers.size(),
                               .key_count = lines.size(),
                               .first_line_number = *unmatched_line_numbers.begin()});
  }
  std::ranges::for_each(selections, sort_and_remove_nested);
  return selections;
}

}  // namespace pipesort::client
