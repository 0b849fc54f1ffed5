#pragma once

#include <memory>
#include <vector>

#include "record/formats/byte_source.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {

// Bytes of a user's file.
struct SourceByteRange {
  // In order of preference. They must outlive the source.
  const google::protobuf::RepeatedPtrField<pb::Replica>* holders = nullptr;
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// Returns the concatenation of `ranges`, which it reads ahead with `memory_bytes` of the arena. Its read() throws as
// storage::PartitionReader::read_next() does, so also if a file has changed since the listing.
std::unique_ptr<record::ByteSource> open_source_bytes(TaskRun& run, const std::vector<SourceByteRange>& ranges,
                                                      std::size_t memory_bytes, const std::stop_token& stop);

// Fills `destination` from `source`, which is such a concatenation, and is now in `file`. Throws IoError if it ends.
void read_listed_bytes(record::ByteSource& source, MutableBytes destination, const pb::ImportedFile& file,
                       const std::stop_token& stop);

}  // namespace pipesort::worker
