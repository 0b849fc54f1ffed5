#pragma once

#include <memory>
#include <vector>

#include "record/frames/frame_index.h"
#include "storage/replica_reader.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// Reads records of a compressed replica on this worker. The first read loads the frame index. Thread-safe.
class FramedReplica final : public std::enable_shared_from_this<FramedReplica> {
 public:
  // Use std::make_shared. It calls only read_bytes() of `stored_reader`.
  FramedReplica(ReplicaReader stored_reader, const record::FramedFileShape& shape)
      : stored_reader_(std::move(stored_reader)), shape_(shape) {}

  // Like ReplicaReader::read().
  PendingRead read(std::uint64_t first_record, std::uint64_t record_count, Buffer buffer, ReadMode mode);

 private:
  class Read;

  void finish_index_read(PendingRead index_read);

  const ReplicaReader stored_reader_;
  const record::FramedFileShape shape_;
  Mutex mutex_;
  std::shared_ptr<const record::FrameIndex> index_ GUARDED_BY(mutex_);
  // Not empty while the index is being read. Weak, so that a read whose caller has given up releases its buffer.
  std::vector<std::weak_ptr<Read>> waiting_reads_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::storage
