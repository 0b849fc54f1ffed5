#pragma once

#include <memory>
#include <stop_token>
#include <vector>

#include "storage/storage_context.h"

namespace pipesort {

// Writes one managed file to several replicas, local or remote. A replica that fails is dropped. A writer that is
// destroyed before finish() leaves no complete file. Writing a file that a target already has replaces it atomically.
// Not thread-safe.
class FileWriter {
 public:
  // Does not block. The record count of `file` is the expected one, for preallocation, or 0 if unknown.
  FileWriter(const StorageContext& context, const DataFileInfo& file, const std::vector<ReplicaTarget>& targets);
  ~FileWriter();

  // Checksums buffer.size() bytes and queues them for all replicas, without waiting: the caller's buffer pool bounds
  // the bytes in flight. Any size is allowed. Nothing is copied while all sizes so far are multiples of kIoAlignment.
  // Throws the last replica's error (IoError, UnavailableError) once all replicas have failed.
  void append(Buffer buffer);

  // Starts to sync all replicas, without waiting. Optional; it lets several files sync in parallel.
  void start_finish();

  // Waits until every replica is synced or has failed, and returns the file with the synced ones, at least one.
  // Throws like append(), and CancelledError.
  pb::DataFile finish(const std::stop_token& stop);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace pipesort
