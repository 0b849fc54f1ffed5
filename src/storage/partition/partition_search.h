#pragma once

#include <functional>
#include <future>
#include <map>
#include <set>
#include <stop_token>

#include "record/key_field.h"
#include "util/concurrency/mutex.h"
#include "util/numeric.h"

namespace pipesort::storage {

// A search ends with one read of at most this size, which takes about as long as that of one record.
inline constexpr std::size_t kMaxFetchBytes = 128 * kKiB;

// A key range has the concatenated keys that precede its end, but not its start.
struct KeyBounds {
  std::function<bool(std::string_view key)> precedes_start;
  std::function<bool(std::string_view key)> precedes_end;
};

struct SearchResult {
  std::uint64_t first_record = 0;
  std::uint64_t record_count = 0;
  // Their bytes if the search has read them all, and otherwise empty.
  std::string content;
};

// Finds key ranges in the partitions of one dataset: through their key indexes, and by binary search where one is
// missing or unreadable. Thread-safe.
class PartitionSearch {
 public:
  // Returns the bytes of consecutive records. It must be thread-safe.
  using RecordFetcher = std::function<std::string(const pb::Partition& partition, std::uint64_t first_record,
                                                  std::uint64_t record_count, const std::stop_token& stop)>;

  // Prepares a later fetch of some of these records from compressed files, so that it takes only one read.
  using FrameLocator = std::function<void(const pb::Partition& partition, std::uint64_t first_record,
                                          std::uint64_t record_count, const std::stop_token& stop)>;

  // `locate_frames` may be empty, and runs on another thread beside an index read.
  PartitionSearch(const pb::DatasetHeader& header, RecordFetcher fetch_records, FrameLocator locate_frames = {});

  // `partition` must have records, and outlive the object. Takes three reads if the range is short and lies within one
  // index, and none if the partition lies entirely inside or outside it. Throws CorruptionError if the records
  // contradict an index, and the errors of the fetcher.
  SearchResult find_records(const KeyBounds& range, const pb::Partition& partition, const std::stop_token& stop);

 private:
  struct Bound;
  using Bounds = std::array<Bound, 2>;

  void narrow_by_index(const pb::Partition& partition, const pb::KeyIndex& index, Bounds& bounds,
                       const std::stop_token& stop);
  // Starts to locate the frames of the records that a leaf covers, unless that is needless or has been done.
  std::future<void> start_locating_frames(const pb::Partition& partition, const pb::KeyIndex& index,
                                          std::uint64_t first_key, std::uint64_t key_count,
                                          const std::stop_token& stop);
  // Returns a byte range of an index file from the cache. Throws UnavailableError, also on later calls.
  std::shared_future<std::string> fetch_index_bytes(const pb::DataFile& file, std::uint64_t offset, std::size_t size,
                                                    const std::stop_token& stop);
  // Reads the records that `bounds` leave open, and returns those between the first bound and the last.
  std::string resolve_bounds(const pb::Partition& partition, std::span<Bound> bounds,
                             const std::stop_token& stop) const;
  std::string extract_key(const std::string& records, std::uint64_t index) const;

  const std::string dataset_name_;
  const std::size_t record_size_;
  const std::vector<record::KeyField> fields_;
  const RecordFetcher fetch_records_;
  const FrameLocator locate_frames_;
  Mutex mutex_;
  // The file IDs and first keys of the leaves whose frames have been located.
  std::set<std::pair<std::uint64_t, std::uint64_t>> located_leaves_ GUARDED_BY(mutex_);
  // By file ID, offset and size.
  std::map<std::array<std::uint64_t, 3>, std::shared_future<std::string>> index_cache_ GUARDED_BY(mutex_);
  // No further index is fetched from these, because each attempt could wait until failure_timeout.
  std::set<std::string> silent_workers_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::storage
