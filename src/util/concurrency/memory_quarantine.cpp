#include "util/concurrency/memory_quarantine.h"

#include <algorithm>
#include <atomic>

#include "util/concurrency/mutex.h"

namespace pipesort {
namespace {

struct QuarantineList {
  Mutex mutex;
  std::vector<MemoryQuarantine*> entries GUARDED_BY(mutex);
  // The size of `entries`, so that releases take no lock while nothing hangs.
  std::atomic<std::size_t> entry_count = 0;
};

QuarantineList& get_quarantine_list() {
  // Never destroyed, because the thread of a hung disk may outlive main().
  static auto* const list = new QuarantineList();
  return *list;
}

}  // namespace

MemoryQuarantine::MemoryQuarantine(std::vector<MutableBytes> spans) : spans_(std::move(spans)) {
  QuarantineList& list = get_quarantine_list();
  const MutexLock lock(list.mutex);
  list.entries.push_back(this);
  ++list.entry_count;
}

MemoryQuarantine::~MemoryQuarantine() {
  QuarantineList& list = get_quarantine_list();
  const MutexLock lock(list.mutex);
  std::erase(list.entries, this);
  --list.entry_count;
}

bool MemoryQuarantine::is_quarantined(Bytes memory) {
  QuarantineList& list = get_quarantine_list();
  if (list.entry_count == 0) return false;
  const MutexLock lock(list.mutex);
  return std::ranges::any_of(list.entries, [&](const MemoryQuarantine* entry) { return entry->has_overlap(memory); });
}

void MemoryQuarantine::free_when_unused(Bytes memory, const std::function<void()>& free_memory) {
  if (!is_quarantined(memory)) return free_memory();
  const std::shared_ptr<void> deferred_free(nullptr, [free_memory](void* /*address*/) { free_memory(); });
  QuarantineList& list = get_quarantine_list();
  const MutexLock lock(list.mutex);
  for (MemoryQuarantine* entry : list.entries) {
    if (entry->has_overlap(memory)) entry->deferred_frees_.push_back(deferred_free);
  }
}

bool MemoryQuarantine::has_overlap(Bytes memory) const {
  const std::less<const std::byte*> is_below;
  return std::ranges::any_of(spans_, [&](Bytes span) {
    return is_below(span.data(), memory.data() + memory.size()) && is_below(memory.data(), span.data() + span.size());
  });
}

}  // namespace pipesort
