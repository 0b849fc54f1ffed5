#pragma once

#include "client/key_range.h"
#include "storage/partition/partition_search.h"

namespace pipesort::client {

using storage::kMaxFetchBytes;

struct FoundRecords {
  RecordRange range;
  // Their bytes if the search has read them all, and otherwise empty.
  std::string content;
};

// Applies a storage::PartitionSearch to the partitions of a manifest. Thread-safe.
class KeySearch {
 public:
  // `manifest` must outlive the object.
  KeySearch(const pb::Manifest& manifest, storage::PartitionSearch::RecordFetcher fetch_records,
            storage::PartitionSearch::FrameLocator locate_frames = {})
      : manifest_(manifest), search_(manifest.header(), std::move(fetch_records), std::move(locate_frames)) {}

  FoundRecords find_records(const KeyRange& range, int partition_index, const std::stop_token& stop) {
    const pb::Partition& partition = manifest_.partitions(partition_index);
    if (!range.overlaps(partition)) return {{partition_index}};
    storage::SearchResult result = search_.find_records(
        {std::bind_front(&KeyRange::precedes_start, &range), std::bind_front(&KeyRange::precedes_end, &range)},
        partition, stop);
    return {{partition_index, result.first_record, result.record_count}, std::move(result.content)};
  }

 private:
  const pb::Manifest& manifest_;
  storage::PartitionSearch search_;
};

}  // namespace pipesort::client
