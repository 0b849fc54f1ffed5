#pragma once

#include <list>
#include <string>

#include "proto/storage.pb.h"
#include "storage/replica_reader.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// Keeps the readers of recently requested files, so that each request does not reread its file's checksums.
// Thread-safe.
class ReaderCache {
 public:
  // `max_bytes` bounds the memory of all readers but the most recently used one.
  ReaderCache(FileStore& store, std::size_t max_bytes) : store_(store), max_bytes_(max_bytes) {}

  // Returns a reader of the replica that `request` names.
  ReplicaReader get_reader(pb::ReadFileRequest request);

  void clear();

 private:
  struct Entry {
    std::string key;
    ReplicaReader reader;
    std::size_t size = 0;
  };

  FileStore& store_;
  const std::size_t max_bytes_;
  Mutex mutex_;
  // Most recently used first.
  std::list<Entry> entries_ GUARDED_BY(mutex_);
  std::size_t total_size_ GUARDED_BY(mutex_) = 0;
};

}  // namespace pipesort::storage
