#include "client/key_search.h"

#include "storage/files/manifest_layout.h"

namespace pipesort::client {

FoundRecords KeySearch::find_records(const KeyRange& range, int partition_index, const std::stop_token& stop) {
  const pb::Partition& partition = manifest_.partitions(partition_index);
  if (!range.overlaps(partition)) return {{partition_index}};
  storage::SearchResult result = search_.find_records(
      {std::bind_front(&KeyRange::precedes_start, &range), std::bind_front(&KeyRange::precedes_end, &range)}, partition,
      stop);
  return {{partition_index, result.first_record, result.record_count}, std::move(result.content)};
}

std::vector<FoundRecords> KeySearch::find_matches(const KeyRange& range, int partition_index,
                                                  const std::stop_token& stop) {
  std::vector<FoundRecords> matches;
  std::vector<std::pair<KeyRange, FoundRecords>> open_ranges;
  const auto add_found = [&](const KeyRange& found_range, FoundRecords found) {
    if (found.range.record_count == 0) return;
    if (!found_range.has_open_padding()) return matches.push_back(std::move(found));
    open_ranges.emplace_back(found_range, std::move(found));
  };
  add_found(range, find_records(range, partition_index, stop));
  while (!open_ranges.empty()) {
    const auto [outer_range, outer] = std::move(open_ranges.back());
    open_ranges.pop_back();
    const std::string first_key = get_key(outer, 0, stop);
    const std::string last_key = get_key(outer, outer.range.record_count - 1, stop);
    for (const KeyRange& inner : outer_range.narrow_padding(first_key, last_key)) {
      const bool has_all_records = !inner.precedes_start(first_key) && inner.precedes_end(last_key);
      add_found(inner, has_all_records ? outer : find_inner_records(inner, outer, stop));
    }
  }
  return matches;
}

std::string KeySearch::get_key(const FoundRecords& found, std::uint64_t index, const std::stop_token& stop) const {
  const auto extract_key = [this](const char* record) {
    return record::extract_key(fields_, reinterpret_cast<const std::byte*>(record));
  };
  if (!found.content.empty()) return extract_key(&found.content[index * manifest_.header().record_size()]);
  const pb::Partition& partition = manifest_.partitions(found.range.partition_index);
  const std::uint64_t record_index = found.range.first_record + index;
  if (record_index == 0) return partition.first_key();
  if (record_index + 1 == storage::count_records(partition)) return partition.last_key();
  return extract_key(fetch_records_(partition, record_index, 1, stop).data());
}

FoundRecords KeySearch::find_inner_records(const KeyRange& range, const FoundRecords& outer,
                                           const std::stop_token& stop) {
  if (outer.content.empty()) return find_records(range, outer.range.partition_index, stop);
  const std::uint64_t outer_count = outer.range.record_count;
  std::uint64_t first = 0;
  while (first < outer_count && range.precedes_start(get_key(outer, first, stop))) ++first;
  std::uint64_t end = first;
  while (end < outer_count && range.precedes_end(get_key(outer, end, stop))) ++end;
  const std::size_t record_size = manifest_.header().record_size();
  return {{outer.range.partition_index, outer.range.first_record + first, end - first},
          outer.content.substr(first * record_size, (end - first) * record_size)};
}

}  // namespace pipesort::client
