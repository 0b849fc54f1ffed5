#pragma once

#include <vector>

#include "storage/replica_reader.h"
#include "worker/round/input_layout.h"

namespace pipesort::worker {

// Reads the input files of which this member holds a replica. Thread-safe.
class RoundInput : public InputLayout {
 public:
  // `spec` must outlive this object. Throws as InputLayout does.
  RoundInput(storage::FileStore& store, const pb::RoundSpec& spec);

  storage::PendingRead read(const Chunk& chunk, Buffer buffer, storage::ReadMode mode) const {
    return readers_[chunk.file_index].read(chunk.first_record, chunk.record_count, std::move(buffer), mode);
  }

 private:
  std::vector<storage::ReplicaReader> readers_;
};

}  // namespace pipesort::worker
