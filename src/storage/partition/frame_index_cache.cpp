#include "storage/partition/frame_index_cache.h"

#include "util/numeric.h"

namespace pipesort::storage {
namespace {

constexpr std::uint64_t kMaxCachedIndexBytes = 16 * kMiB;
constexpr std::uint64_t kHeapBytesPerCachedSlice = 256;

}  // namespace

std::shared_ptr<const record::FrameIndex> FrameIndexCache::find_index(std::uint64_t file_id,
                                                                      const record::IndexSlice& slice) const {
  const MutexLock lock(mutex_);
  const auto next = entries_.upper_bound({file_id, slice.offset});
  if (next == entries_.begin()) return nullptr;
  const auto& [key, entry] = *std::prev(next);
  return key.first == file_id && slice.offset + slice.size <= entry.end_offset ? entry.index : nullptr;
}

void FrameIndexCache::add_index(std::uint64_t file_id, const record::IndexSlice& slice,
                                std::shared_ptr<const record::FrameIndex> index) {
  // A slice within another would hide that one from find_index().
  if (find_index(file_id, slice)) return;
  const std::uint64_t end_offset = slice.offset + slice.size;
  const MutexLock lock(mutex_);
  if (total_bytes_ > kMaxCachedIndexBytes) {
    entries_.clear();
    total_bytes_ = 0;
  }
  auto entry = entries_.lower_bound({file_id, slice.offset});
  while (entry != entries_.end() && entry->first.first == file_id && entry->second.end_offset <= end_offset)
    entry = entries_.erase(entry);
  entries_.try_emplace({file_id, slice.offset}, Entry{end_offset, std::move(index)});
  total_bytes_ += slice.size + kHeapBytesPerCachedSlice;
}

}  // namespace pipesort::storage
