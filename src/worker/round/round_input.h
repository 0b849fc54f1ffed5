#pragma once

#include <unordered_map>

#include "storage/replica_reader.h"
#include "worker/round/input_layout.h"

namespace pipesort::worker {

// Reads the input files that this member owns, from its disks. Thread-safe.
class RoundInput : public InputLayout {
 public:
  // `spec` must outlive this object. Throws as InputLayout does.
  RoundInput(storage::FileStore& store, const pb::RoundSpec& spec);

  storage::PendingRead read(const Chunk& chunk, Buffer buffer, storage::ReadMode mode) const;
  // Reads `range` of a file's stored bytes.
  storage::PendingRead read_bytes(std::size_t file_index, storage::StoredRange range, Buffer buffer,
                                  storage::ReadMode mode) const;

 private:
  storage::ReplicaReader get_reader(std::size_t file_index) const;
  storage::ReplicaReader create_reader(std::size_t file_index) const;

  storage::FileStore& store_;
  // By file index, for the files whose checksums are worth keeping between reads.
  std::unordered_map<std::size_t, storage::ReplicaReader> readers_;
};

}  // namespace pipesort::worker
