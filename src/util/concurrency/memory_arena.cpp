#include "util/concurrency/memory_arena.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "util/concurrency/memory_quarantine.h"
#include "util/concurrency/wait.h"
#include "util/numeric.h"

namespace pipesort {

namespace {

MutableBytes map_memory(std::size_t size) {
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) throw MappingError("cannot map memory of size={}: {}", size, describe_errno());
  madvise(address, size, MADV_HUGEPAGE);
  // Records are payment data, and do not belong in core dumps.
  madvise(address, size, MADV_DONTDUMP);
  return {static_cast<std::byte*>(address), size};
}

void free_whole_pages(MutableBytes memory) {
  const MutableBytes pages = get_whole_pages(memory, sysconf(_SC_PAGESIZE));
  madvise(pages.data(), pages.size(), MADV_DONTNEED);
}

// The addresses of quarantined memory stay mapped, so that no later mapping gets them.
void unmap_memory(MutableBytes memory) {
  if (MemoryQuarantine::is_quarantined(memory)) free_whole_pages(memory);
  const MutableBytes pages = get_whole_pages(memory, sysconf(_SC_PAGESIZE));
  MemoryQuarantine::free_when_unused(memory, [pages] { munmap(pages.data(), pages.size()); });
}

std::size_t get_aligned_capacity(std::size_t size) { return round_up(std::max<std::size_t>(size, 1), kIoAlignment); }

// Owns a buffer whose pages are not resident. They must not be eligible for huge pages meanwhile: khugepaged, or a page
// fault in an adjacent buffer, would make them resident again.
struct DiscardedBuffer final : BufferOwner {
  void release(MutableBytes /*memory*/) noexcept override { madvise(pages.data(), pages.size(), MADV_HUGEPAGE); }

  Buffer buffer;
  MutableBytes pages;
};

Buffer discard_pages(Buffer buffer) {
  const auto owner = std::make_shared<DiscardedBuffer>();
  Buffer discarded(owner, {buffer.data(), buffer.capacity()});
  owner->pages = get_whole_pages(discarded.get_bytes(), sysconf(_SC_PAGESIZE));
  madvise(owner->pages.data(), owner->pages.size(), MADV_NOHUGEPAGE);
  madvise(owner->pages.data(), owner->pages.size(), MADV_DONTNEED);
  discarded.resize(buffer.size());
  owner->buffer = std::move(buffer);
  return discarded;
}

// Owns a mapping outside the arena, and the unused parts of the arena that pay for it.
struct SeparateMapping final : BufferOwner {
  void release(MutableBytes memory) noexcept override { unmap_memory(memory); }

  std::vector<Buffer> fragments;
};

}  // namespace

MutableBytes get_whole_pages(MutableBytes memory, std::size_t page_size) {
  const auto address = reinterpret_cast<std::uintptr_t>(memory.data());
  const std::size_t offset = std::min(round_up(address, page_size) - address, memory.size());
  return memory.subspan(offset, round_down(memory.size() - offset, page_size));
}

Buffer replace_quarantined_memory(MutableBytes memory) {
  free_whole_pages(memory);
  return {std::make_shared<SeparateMapping>(), map_memory(memory.size())};
}

MemoryArena::MemoryArena(std::size_t capacity) : memory_(map_memory(round_up(capacity, kIoAlignment))) {
  free_ranges_.emplace(memory_.data(), memory_.size());
}

MemoryArena::~MemoryArena() {
  for (const auto& [address, size] : free_ranges_) unmap_memory({address, size});
}

std::vector<Buffer> MemoryArena::allocate_multiple(std::size_t size, std::size_t count, const std::stop_token& stop) {
  const std::size_t unit = get_aligned_capacity(size);
  if (count > get_capacity() / unit) {
    throw InsufficientMemoryError("count={} buffers of size={} exceed the memory budget={}", count, size,
                                  get_capacity());
  }
  // Declared before the lock: after an exception, the slabs must be released after the mutex.
  std::vector<Buffer> slabs;
  MutexLock lock(mutex_);
  ++waiter_count_;
  released_.wait(lock, stop, [&]() REQUIRES(mutex_) { return sum_free_ranges() >= count * unit; });
  --waiter_count_;
  throw_if_cancelled(stop);
  for (; count > 0; count -= slabs.back().capacity() / unit) {
    Buffer& slab = slabs.emplace_back();
    slab = take_first_fit(size, count);
    if (!slab) slab = replace_fragments(size);
  }
  return slabs;
}

Buffer MemoryArena::try_borrow(std::size_t size) {
  const std::size_t capacity = get_aligned_capacity(size);
  const MutexLock lock(mutex_);
  const auto range = std::find_if(free_ranges_.rbegin(), free_ranges_.rend(),
                                  [&](const auto& entry) { return entry.second >= capacity; });
  if (waiter_count_ > 0 || range == free_ranges_.rend()) return {};
  range->second -= capacity;
  Buffer buffer(shared_from_this(), {range->first + range->second, capacity});
  if (range->second == 0) free_ranges_.erase(std::next(range).base());
  buffer.resize(size);
  return buffer;
}

Buffer MemoryArena::withhold(std::size_t size, const std::stop_token& stop) {
  return discard_pages(allocate(size, stop));
}

Buffer MemoryArena::try_allocate(std::size_t size) {
  const MutexLock lock(mutex_);
  return take_first_fit(size, 1);
}

std::size_t MemoryArena::get_free_bytes() const {
  const MutexLock lock(mutex_);
  return sum_free_ranges();
}

bool MemoryArena::has_waiting_allocation() const {
  const MutexLock lock(mutex_);
  return waiter_count_ > 0;
}

std::size_t MemoryArena::sum_free_ranges() const {
  std::size_t free_bytes = 0;
  for (const auto& [address, size] : free_ranges_) free_bytes += size;
  return free_bytes;
}

Buffer MemoryArena::take_first_fit(std::size_t size, std::size_t max_count) {
  const std::size_t unit = get_aligned_capacity(size);
  const auto range = std::ranges::find_if(free_ranges_, [&](const auto& entry) { return entry.second >= unit; });
  if (range == free_ranges_.end()) return {};
  const auto [address, range_size] = *range;
  const std::size_t count = std::min(max_count, range_size / unit);
  const std::size_t capacity = count * unit;
  free_ranges_.erase(range);
  if (range_size > capacity) free_ranges_.emplace(address + capacity, range_size - capacity);
  Buffer buffer(shared_from_this(), {address, capacity});
  buffer.resize(count * size);
  return buffer;
}

// Free ranges that are large enough only together are traded for one new mapping. Without this, a caller that has
// budgeted exactly could wait forever.
Buffer MemoryArena::replace_fragments(std::size_t size) {
  const std::size_t capacity = get_aligned_capacity(size);
  const auto mapping = std::make_shared<SeparateMapping>();
  Buffer buffer(mapping, map_memory(capacity));
  for (std::size_t missing_bytes = capacity; missing_bytes > 0; missing_bytes -= mapping->fragments.back().size()) {
    mapping->fragments.push_back(discard_pages(take_first_fit(kIoAlignment, missing_bytes / kIoAlignment)));
  }
  buffer.resize(size);
  return buffer;
}

void MemoryArena::release(MutableBytes memory) noexcept {
  if (MemoryQuarantine::is_quarantined(memory)) unmap_memory(std::exchange(memory, map_memory(memory.size())));
  const MutexLock lock(mutex_);
  const auto range = free_ranges_.emplace(memory.data(), memory.size()).first;
  const auto coalesce_with_next = [&](auto first) REQUIRES(mutex_) {
    const auto next = std::next(first);
    if (next == free_ranges_.end() || first->first + first->second != next->first) return;
    first->second += next->second;
    free_ranges_.erase(next);
  };
  coalesce_with_next(range);
  if (range != free_ranges_.begin()) coalesce_with_next(std::prev(range));
  released_.notify_all();
}

}  // namespace pipesort
