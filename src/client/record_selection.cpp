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

// Removes the blank lines that are no key, so that each line has a range.
std::vector<KeyRange> resolve_ranges(const pb::DatasetHeader& header, const DownloadOptions& options,
                                     std::vector<KeyLine>& lines) {
  if (!options.key_lines) return {KeyRange(header, options.query)};
  if (options.query != KeyQuery{.is_hex = options.query.is_hex}) {
    throw InvalidInputError("--keys-from excludes --equals, --prefix, --from, --to, --from-key and --to-key");
  }
  std::vector<KeyRange> ranges;
  for (KeyLine& line : std::exchange(lines, {})) {
    try {
      ranges.emplace_back(header, KeyQuery{.equal_values = record::split_key_values(line.text, header.key_size()),
                                           .is_hex = options.query.is_hex});
      lines.push_back(std::move(line));
    } catch (const InvalidInputError& error) {
      if (!record::is_blank_line(line)) record::refuse_invalid_line(kKeysOption, line, header.key_size(), error.what());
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

// Collects the records of key ranges from all datasets. Thread-safe.
class RangeCollector {
 public:
  // Each search uses up to `thread_count` threads.
  RangeCollector(std::span<const int> partition_counts, std::optional<std::uint32_t> partition_index,
                 std::size_t thread_count)
      : partition_counts_(partition_counts),
        partition_index_(partition_index),
        thread_count_(thread_count),
        selections_(partition_counts.size()) {}

  // Returns whether `range` has records. A probe does not collect them.
  bool search_range(KeySearches& searches, const KeyRange& range, bool is_probe, const std::stop_token& stop) {
    std::atomic<bool> has_records = false;
    const auto search_dataset = [&](std::size_t dataset_index, const std::stop_token& thread_stop) {
      for (int index = 0; index < partition_counts_[dataset_index] && !(is_probe && has_records); ++index) {
        if (partition_index_ && std::cmp_not_equal(index, *partition_index_)) continue;
        for (FoundRecords& found : searches[dataset_index].find_matches(range, index, thread_stop)) {
          has_records = true;
          if (!is_probe) add_records(dataset_index, std::move(found));
        }
      }
    };
    searches.size() == 1 ? search_dataset(0, stop)
                         : run_in_parallel(searches.size(), thread_count_, search_dataset, stop);
    return has_records;
  }

  std::vector<std::vector<FoundRecords>> take_selections() {
    const MutexLock lock(mutex_);
    std::ranges::for_each(selections_, sort_and_remove_nested);
    return std::move(selections_);
  }

 private:
  void add_records(std::size_t dataset_index, FoundRecords found) {
    const MutexLock lock(mutex_);
    held_bytes_ += found.content.size();
    selections_[dataset_index].push_back(held_bytes_ <= kMaxHeldBytes ? std::move(found) : FoundRecords{found.range});
  }

  const std::span<const int> partition_counts_;
  const std::optional<std::uint32_t> partition_index_;
  const std::size_t thread_count_;
  Mutex mutex_;
  std::vector<std::vector<FoundRecords>> selections_ GUARDED_BY(mutex_);
  std::size_t held_bytes_ GUARDED_BY(mutex_) = 0;
};

}  // namespace

std::vector<std::vector<FoundRecords>> select_records(const pb::DatasetHeader& header,
                                                      std::span<const int> partition_counts,
                                                      const DownloadOptions& options, const SearchRunner& run_search,
                                                      const std::stop_token& stop) {
  if (options.partition_index && std::cmp_greater_equal(*options.partition_index, partition_counts.front())) {
    throw InvalidInputError("partition={} does not exist: dataset {} has partition_count={}", *options.partition_index,
                            options.name, partition_counts.front());
  }
  std::vector<KeyLine> lines =
      options.key_lines ? record::split_key_lines(kKeysOption, *options.key_lines) : std::vector<KeyLine>();
  const std::vector<KeyRange> ranges = resolve_ranges(header, options, lines);
  const std::vector<record::KeyField> fields = record::convert_key_fields(header.key());
  const std::size_t thread_count = std::min(kSearchThreadCount, ranges.size());
  RangeCollector collector(partition_counts, options.partition_index,
                           kSearchThreadCount / std::max<std::size_t>(thread_count, 1));
  std::set<std::size_t> unmatched_line_numbers;
  Mutex mutex;
  // Concurrent searches are far apart in the list, so that they use different disks even if it is sorted.
  const std::size_t distance = divide_rounding_up(ranges.size(), kSearchThreadCount);
  const auto search_position = [&](KeySearches& search, std::size_t position, const std::stop_token& thread_stop) {
    const std::size_t index = position % thread_count * distance + position / thread_count;
    if (index >= ranges.size()) return;
    const bool has_records = collector.search_range(search, ranges[index], /*is_probe=*/false, thread_stop);
    if (lines.empty()) return;
    if (has_records) return record::check_matched_line(kKeysOption, lines[index]);
    {
      const MutexLock lock(mutex);
      unmatched_line_numbers.insert(lines[index].number);
    }
    if (options.query.is_hex) return;
    record::check_unmatched_line(kKeysOption, lines[index], fields, [&](const std::vector<std::string>& values) {
      const std::optional<KeyRange> range = try_resolve_range(header, values);
      return range && collector.search_range(search, *range, /*is_probe=*/true, thread_stop);
    });
  };
  // A key whose search has failed midway adds some of its ranges twice, which sort_and_remove_nested() undoes.
  std::vector<bool> is_searched(thread_count * distance);
  std::uint64_t searched_count = 0;
  const auto search_pending_positions = [&](KeySearches& search) {
    const auto search_if_pending = [&](std::size_t position, const std::stop_token& thread_stop) {
      MutexLock lock(mutex);
      if (is_searched[position]) return;
      run_unlocked(lock, [&] { search_position(search, position, thread_stop); });
      is_searched[position] = true;
      ++searched_count;
    };
    run_in_parallel(is_searched.size(), thread_count, search_if_pending, stop);
  };
  run_search(search_pending_positions, searched_count);
  std::vector<std::vector<FoundRecords>> selections = collector.take_selections();
  if (std::ranges::all_of(selections, std::ranges::empty))
    record::check_unmatched_file(kKeysOption, lines, header.key_size());
  if (!unmatched_line_numbers.empty() && options.on_unmatched_keys) {
    options.on_unmatched_keys({.unmatched_count = unmatched_line_numbers.size(),
                               .key_count = lines.size(),
                               .first_line_number = *unmatched_line_numbers.begin()});
  }
  return selections;
}

}  // namespace pipesort::client
