#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "record/frames/frame_index.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// The slices of frame indexes that the short readers of one client have read. It forgets all of them when they exceed
// a few megabytes. Thread-safe.
class FrameIndexCache {
 public:
  // Returns null unless one added slice contains `slice`.
  std::shared_ptr<const record::FrameIndex> find_index(std::uint64_t file_id, const record::IndexSlice& slice) const;
  void add_index(std::uint64_t file_id, const record::IndexSlice& slice,
                 std::shared_ptr<const record::FrameIndex> index);

 private:
  struct Entry {
    std::uint64_t end_offset = 0;
    std::shared_ptr<const record::FrameIndex> index;
  };

  mutable Mutex mutex_;
  // By file ID and offset.
  std::map<std::pair<std::uint64_t, std::uint64_t>, Entry> entries_ GUARDED_BY(mutex_);
  std::uint64_t total_bytes_ GUARDED_BY(mutex_) = 0;
};

}  // namespace pipesort::storage
