#pragma once

#include <functional>
#include <map>
#include <memory>

#include "storage/files/storage_context.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// Gets records of compressed files from any source of their stored bytes, and keeps the frame indexes. Thread-safe.
class FrameFetcher {
 public:
  // Fills `bytes` with the verified stored bytes from `offset` on, or throws.
  using FetchBytes = std::function<void(std::uint64_t offset, const std::shared_ptr<const Buffer>& bytes)>;

  // Fills `records`. Their stored bytes pass through the heap. Throws like `fetch_bytes`, and CorruptionError.
  void fetch_records(const DataFileInfo& file, std::uint64_t first_record, MutableBytes records,
                     const FetchBytes& fetch_bytes);

 private:
  Mutex mutex_;
  // By file ID.
  std::map<std::uint64_t, std::shared_ptr<const record::FrameIndex>> indexes_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::storage
