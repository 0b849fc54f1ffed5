#include "storage/partition/partition_search.h"

#include <algorithm>

#include "storage/files/manifest_layout.h"
#include "storage/partition/key_index.h"
#include "storage/partition/partition_reader.h"
#include "storage/piece_read.h"
#include "util/clock.h"
#include "util/logging.h"

namespace pipesort::storage {
namespace {

constexpr std::size_t kMaxCachedReadCount = 16'384;
// An index read that fails sooner, as on a broken connection, does not disable the indexes of that worker.
constexpr std::chrono::seconds kMinTimeoutDuration{1};

}  // namespace

// What is known about the number of records that precede the start or the end of a key range.
struct PartitionSearch::Bound {
  std::function<bool(std::string_view key)> is_preceded_by;
  std::uint64_t min_count = 0;
  std::uint64_t max_count = 0;

  void add_key(std::uint64_t record_index, std::string_view key) {
    if (is_preceded_by(key)) {
      min_count = std::max(min_count, record_index + 1);
    } else {
      max_count = std::min(max_count, record_index);
    }
  }

  // Key i, below `key_count`, is that of record first_record + i * stride. Returns the indexes [begin, end) of the keys
  // that would narrow the bound.
  std::pair<std::uint64_t, std::uint64_t> find_useful_keys(std::uint64_t first_record, std::uint64_t stride,
                                                           std::uint64_t key_count) const {
    const auto count_keys_below = [&](std::uint64_t record_index) {
      return std::min(key_count, divide_rounding_up(subtract_saturating(record_index, first_record), stride));
    };
    return {count_keys_below(min_count), count_keys_below(max_count)};
  }

  // Adds such keys by binary search.
  template <typename GetKey>
  void search_keys(std::uint64_t first_record, std::uint64_t stride, std::uint64_t key_count, GetKey get_key) {
    while (true) {
      const auto [begin, end] = find_useful_keys(first_record, stride, key_count);
      if (begin >= end) return;
      const std::uint64_t middle = begin + (end - begin) / 2;
      add_key(first_record + middle * stride, get_key(middle));
    }
  }
};

PartitionSearch::PartitionSearch(const pb::DatasetHeader& header, RecordFetcher fetch_records,
                                 FrameLocator locate_frames)
    : dataset_name_(header.name()),
      record_size_(header.record_size()),
      fields_(record::convert_key_fields(header.key())),
      fetch_records_(std::move(fetch_records)),
      locate_frames_(std::move(locate_frames)) {}

SearchResult PartitionSearch::find_records(const KeyBounds& range, const pb::Partition& partition,
                                           const std::stop_token& stop) {
  const std::uint64_t record_count = count_records(partition);
  Bounds bounds = {Bound{range.precedes_start, 0, record_count}, Bound{range.precedes_end, 0, record_count}};
  for (Bound& bound : bounds) {
    bound.add_key(0, partition.first_key());
    bound.add_key(record_count - 1, partition.last_key());
  }
  // Every other bound is checked against the records, even if an index alone determines it.
  std::vector<Bound*> inner_bounds;
  for (Bound& bound : bounds) {
    if (bound.min_count < bound.max_count) inner_bounds.push_back(&bound);
    for (const pb::KeyIndex& index : partition.key_indexes()) bound.add_key(index.first_record(), index.first_key());
  }
  for (const pb::KeyIndex& index : partition.key_indexes()) narrow_by_index(partition, index, bounds, stop);

  const auto is_short = [&](const Bound& first, const Bound& last) {
    return (last.max_count - first.min_count) * record_size_ <= kMaxFetchBytes;
  };
  auto& [start, end] = bounds;
  for (const Bound& open_bound : bounds) {
    while (!is_short(open_bound, open_bound)) {
      const std::uint64_t middle = open_bound.min_count + (open_bound.max_count - open_bound.min_count) / 2;
      const std::string key = extract_key(fetch_records_(partition, middle, 1, stop), 0);
      for (Bound& bound : bounds) bound.add_key(middle, key);
    }
  }
  SearchResult found;
  const bool is_whole_partition = inner_bounds.empty() && start.max_count == 0 && end.min_count == record_count;
  if (is_short(start, end) && !is_whole_partition) {
    found.content = resolve_bounds(partition, bounds, stop);
  } else {
    for (Bound* bound : inner_bounds) resolve_bounds(partition, {bound, 1}, stop);
  }
  found.first_record = start.min_count;
  found.record_count = subtract_saturating(end.min_count, start.min_count);
  return found;
}

void PartitionSearch::narrow_by_index(const pb::Partition& partition, const pb::KeyIndex& index, Bounds& bounds,
                                      const std::stop_token& stop) {
  const KeyIndexLayout layout(fields_, index);
  const std::uint64_t stride = index.stride_record_count();
  // Reads `count` keys from position `first` of the file on. They belong to every `step`-th record from `first_record`
  // on.
  const auto search_file = [&](std::uint64_t first, std::uint64_t count, std::uint64_t first_record,
                               std::uint64_t step) {
    const auto bytes = fetch_index_bytes(index.file(), first * layout.key_size, count * layout.key_size, stop);
    const auto get_key = [&](std::uint64_t rank) {
      return std::string_view(bytes.get()).substr(rank * layout.key_size, layout.key_size);
    };
    for (Bound& bound : bounds) bound.search_keys(first_record, step, count, get_key);
  };
  const auto find_leaf = [&](const Bound& bound) {
    const auto [begin, end] = bound.find_useful_keys(index.first_record(), stride, layout.key_count);
    return begin < end ? std::optional(begin / layout.keys_per_leaf) : std::nullopt;
  };
  if (!find_leaf(bounds[0]) && !find_leaf(bounds[1])) return;
  const Clock::time_point start_time = Clock::now();
  try {
    if (layout.leaf_count > 1)
      search_file(layout.key_count, layout.leaf_count, index.first_record(), stride * layout.keys_per_leaf);
    for (const Bound& bound : bounds) {
      const std::optional<std::uint64_t> leaf_index = find_leaf(bound);
      if (!leaf_index) continue;
      const std::uint64_t leaf_count = find_leaf(bounds[1]) == *leaf_index + 1 ? 2 : 1;
      const std::uint64_t first = *leaf_index * layout.keys_per_leaf;
      const std::uint64_t count = std::min(leaf_count * layout.keys_per_leaf, layout.key_count - first);
      // Its destructor waits. An error is left to the read of the records.
      const std::future<void> locating = start_locating_frames(partition, index, first, count, stop);
      search_file(first, count, index.first_record() + first * stride, stride);
    }
  } catch (const UnavailableError& error) {
    spdlog::debug("key_index_unreadable error={}", quote_log_value(error.what()));
    const bool is_bad_replica = dynamic_cast<const RemoteReplicaError*>(&error) != nullptr;
    if (is_bad_replica || Clock::now() - start_time < kMinTimeoutDuration) return;
    const MutexLock lock(mutex_);
    for (const pb::Replica& replica : index.file().replicas()) silent_workers_.insert(replica.worker());
  }
}

std::future<void> PartitionSearch::start_locating_frames(const pb::Partition& partition, const pb::KeyIndex& index,
                                                         std::uint64_t first_key, std::uint64_t key_count,
                                                         const std::stop_token& stop) {
  if (!locate_frames_ || !partition.files(0).has_frames()) return {};
  const MutexLock lock(mutex_);
  if (located_leaves_.size() == kMaxCachedReadCount) located_leaves_.clear();
  if (!located_leaves_.emplace(index.file().id(), first_key).second) return {};
  const std::uint64_t stride = index.stride_record_count();
  // A search also reads the record of the next leaf's first key.
  return std::async(std::launch::async, locate_frames_, std::cref(partition), index.first_record() + first_key * stride,
                    key_count * stride + 1, stop);
}

std::shared_future<std::string> PartitionSearch::fetch_index_bytes(const pb::DataFile& file, std::uint64_t offset,
                                                                   std::size_t size, const std::stop_token& stop) {
  const MutexLock lock(mutex_);
  const auto is_silent = [&](const pb::Replica& replica)
                             REQUIRES(mutex_) { return silent_workers_.contains(replica.worker()); };
  if (std::ranges::all_of(file.replicas(), is_silent))
    throw UnavailableError("the key index is on no worker that answers");
  if (index_cache_.size() == kMaxCachedReadCount) index_cache_.clear();
  std::shared_future<std::string>& bytes = index_cache_[{file.id(), offset, size}];
  if (bytes.valid()) return bytes;
  return bytes = std::async(std::launch::deferred, [=, this, &file] {
           const std::uint64_t first_record = offset / record_size_;
           const std::uint64_t record_count = divide_rounding_up(offset + size, record_size_) - first_record;
           return fetch_records_(make_single_file_partition(file), first_record, record_count, stop)
               .substr(offset % record_size_, size);
         });
}

std::string PartitionSearch::resolve_bounds(const pb::Partition& partition, std::span<Bound> bounds,
                                            const std::stop_token& stop) const {
  // With one more record on each side, the result follows from the records alone.
  const std::uint64_t partition_record_count = count_records(partition);
  const std::uint64_t first = subtract_saturating(bounds.front().min_count, 1);
  const std::uint64_t count = std::min(bounds.back().max_count + 1, partition_record_count) - first;
  const std::string records = fetch_records_(partition, first, count, stop);
  for (Bound& bound : bounds) {
    bound.min_count = 0;
    bound.max_count = partition_record_count;
    bound.search_keys(first, /*stride=*/1, count, [&](std::uint64_t index) { return extract_key(records, index); });
    if (bound.min_count == bound.max_count) continue;
    throw CorruptionError("a key index of dataset {} contradicts the records at record_index={} of its partition",
                          dataset_name_, first);
  }
  return records.substr((bounds.front().min_count - first) * record_size_,
                        subtract_saturating(bounds.back().min_count, bounds.front().min_count) * record_size_);
}

std::string PartitionSearch::extract_key(const std::string& records, std::uint64_t index) const {
  return record::extract_key(fields_, reinterpret_cast<const std::byte*>(&records.at(index * record_size_)));
}

}  // namespace pipesort::storage
