#pragma once

#include <functional>
#include <string>
#include <vector>

#include "proto/dataset.pb.h"

namespace pipesort::client {

// Consecutive records of one partition.
struct RecordRange {
  int partition_index = 0;
  std::uint64_t first_record = 0;
  std::uint64_t record_count = 0;

  bool operator==(const RecordRange&) const = default;
};

// Returns the bytes of one record of the partition.
using RecordFetcher = std::function<std::string(const pb::Partition& partition, std::uint64_t record_index)>;

// Throws InvalidInputError if a key is given and the dataset is not sorted, if a key is longer than the dataset's, or
// if `end_key` precedes `start_key` in the dataset's order. The keys are as in DownloadOptions.
void validate_key_range(const pb::DatasetHeader& header, const std::string& start_key, const std::string& end_key);

// Returns the records of a partition from `start_key`, inclusive, to `end_key`, exclusive, by binary search. The keys
// must have passed validate_key_range(). Fetches no record of a partition that lies entirely inside or outside the
// range.
RecordRange find_key_range(const pb::Manifest& manifest, int partition_index, const std::string& start_key,
                           const std::string& end_key, const RecordFetcher& fetch_record);

}  // namespace pipesort::client
