#include "client/key_range.h"

#include <algorithm>

#include "storage/manifest_layout.h"
#include "util/error.h"

namespace pipesort::client {
namespace {

std::string extract_key(const pb::DatasetHeader& header, const std::string& record) {
  std::string key;
  for (const pb::KeyField& field : header.key()) key.append(record, field.offset(), field.length());
  return key;
}

// Inverts the descending fields of `key`, which may be a prefix, so that keys compare in the dataset's order.
std::string normalize_key(const pb::DatasetHeader& header, std::string key) {
  std::size_t index = 0;
  for (const pb::KeyField& field : header.key()) {
    for (const std::size_t end = std::min<std::size_t>(index + field.length(), key.size()); index < end; ++index) {
      if (field.descending()) key[index] = static_cast<char>(~key[index]);
    }
  }
  if (index < key.size()) {
    if (header.key().empty())
      throw InvalidInputError("dataset {} is not sorted, so it has no key ranges", header.name());
    throw InvalidInputError("a key of size={} is longer than key_size={} of dataset {}", key.size(), index,
                            header.name());
  }
  return key;
}

// Returns the number of records of `partition` that precede `bound`.
std::uint64_t count_preceding_records(const pb::DatasetHeader& header, const pb::Partition& partition,
                                      const std::string& bound, const RecordFetcher& fetch_record) {
  const std::string normalized_bound = normalize_key(header, bound);
  const auto precedes_bound = [&](const std::string& key) { return normalize_key(header, key) < normalized_bound; };
  std::uint64_t lower = 0;
  std::uint64_t upper = storage::count_records(partition);
  if (!precedes_bound(partition.first_key())) return lower;
  if (precedes_bound(partition.last_key())) return upper;
  while (lower < upper) {
    const std::uint64_t middle = lower + (upper - lower) / 2;
    if (precedes_bound(extract_key(header, fetch_record(partition, middle)))) {
      lower = middle + 1;
    } else {
      upper = middle;
    }
  }
  return lower;
}

}  // namespace

void validate_key_range(const pb::DatasetHeader& header, const std::string& start_key, const std::string& end_key) {
  const bool is_reversed = normalize_key(header, end_key) < normalize_key(header, start_key);
  if (!is_reversed || end_key.empty()) return;
  const bool is_descending = std::ranges::any_of(header.key(), &pb::KeyField::descending);
  throw InvalidInputError("the key range is empty: --to-key precedes --from-key in the order of dataset {}{}",
                          header.name(), is_descending ? "; in a :desc key field, the higher value comes first" : "");
}

RecordRange find_key_range(const pb::Manifest& manifest, int partition_index, const std::string& start_key,
                           const std::string& end_key, const RecordFetcher& fetch_record) {
  const pb::Partition& partition = manifest.partitions(partition_index);
  const std::uint64_t first = count_preceding_records(manifest.header(), partition, start_key, fetch_record);
  const std::uint64_t end = end_key.empty()
                                ? storage::count_records(partition)
                                : count_preceding_records(manifest.header(), partition, end_key, fetch_record);
  return {partition_index, first, end - std::min(first, end)};
}

}  // namespace pipesort::client
