#include "storage/reader_cache.h"

#include <algorithm>

namespace pipesort::storage {
namespace {

// Entries are searched linearly.
constexpr std::size_t kMaxEntryCount = 128;

}  // namespace

ReplicaReader ReaderCache::get_reader(pb::ReadFileRequest request) {
  request.clear_offset();
  request.clear_size();
  request.clear_work_class();
  request.clear_is_urgent();
  const std::string key = request.SerializeAsString();
  const MutexLock lock(mutex_);
  if (const auto entry = std::ranges::find(entries_, key, &Entry::key); entry != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, entry);
    if (!entry->reader.is_outdated()) return entry->reader;
    total_size_ -= entry->size;
    entries_.erase(entry);
  }
  while (entries_.size() >= kMaxEntryCount || total_size_ > max_bytes_) {
    total_size_ -= entries_.back().size;
    entries_.pop_back();
  }
  const DataFileInfo file{.dataset_id = request.dataset_id(),
                          .file_id = request.file_id(),
                          .record_size = request.record_size(),
                          .stored_size = request.file_size()};
  const std::size_t size = request.file_size() / kChecksumBlockSize * sizeof(std::uint32_t);
  total_size_ += size;
  entries_.push_front({key, ReplicaReader(store_, file, request.replica()), size});
  return entries_.front().reader;
}

void ReaderCache::clear() {
  const MutexLock lock(mutex_);
  entries_.clear();
  total_size_ = 0;
}

}  // namespace pipesort::storage
