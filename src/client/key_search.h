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
      : manifest_(manifest),
        fields_(record::convert_key_fields(manifest.header().key())),
        fetch_records_(std::move(fetch_records)),
        search_(manifest.header(), fetch_records_, std::move(locate_frames)) {}

  // Returns all records between the bounds of `range`. If it has open padding, some of them may not match.
  FoundRecords find_records(const KeyRange& range, int partition_index, const std::stop_token& stop);

  // Returns the records that match `range`, with one nonempty entry for each padding that occurs. That takes no further
  // read if find_records() gets their content, and otherwise at least two for each field with open padding.
  std::vector<FoundRecords> find_matches(const KeyRange& range, int partition_index, const std::stop_token& stop);

 private:
  // `index` counts from the first record of `found`.
  std::string get_key(const FoundRecords& found, std::uint64_t index, const std::stop_token& stop) const;
  // `range` must lie within the range of `outer`.
  FoundRecords find_inner_records(const KeyRange& range, const FoundRecords& outer, const std::stop_token& stop);

  const pb::Manifest& manifest_;
  const std::vector<record::KeyField> fields_;
  const storage::PartitionSearch::RecordFetcher fetch_records_;
  storage::PartitionSearch search_;
};

}  // namespace pipesort::client
