#pragma once

#include <condition_variable>
#include <map>
#include <stop_token>
#include <vector>

#include "util/buffer.h"
#include "util/concurrency/mutex.h"
#include "util/error.h"

namespace pipesort {

class InsufficientMemoryError : public RefusedError {
 public:
  using RefusedError::RefusedError;
};

// The kernel has refused a mapping, for example because of a limit of the process.
class MappingError : public RefusedError {
 public:
  using RefusedError::RefusedError;
};

// Returns the pages that lie entirely within `memory`. madvise() rounds a length up to the kernel's page size, which
// may exceed the alignment of buffers.
MutableBytes get_whole_pages(MutableBytes memory, std::size_t page_size);

// Returns the pages of `memory`, a released part of an arena that is in a MemoryQuarantine, to the kernel, and returns
// a new mapping of the same size.
Buffer replace_quarantined_memory(MutableBytes memory);

// The memory budget of a process: one mapping that all record buffers come from. Pages are touched on first use and
// then kept, because a first touch is expensive on virtual machines. Thread-safe.
class MemoryArena final : public BufferOwner, public std::enable_shared_from_this<MemoryArena> {
 public:
  // Use std::make_shared.
  explicit MemoryArena(std::size_t capacity);
  ~MemoryArena() override;

  // Returns a buffer of `size` bytes whose capacity is rounded up to kIoAlignment, waiting until that many bytes are
  // free, adjacent or not.
  // Throws RefusedError if `size` exceeds the arena's capacity, and CancelledError.
  Buffer allocate(std::size_t size, const std::stop_token& stop = {}) {
    return std::move(allocate_multiple(size, 1, stop).front());
  }

  // Like allocate(), but returns slabs that together have space for `count` aligned units of `size` bytes. It takes
  // nothing until it can take all, so callers that wait cannot block each other.
  std::vector<Buffer> allocate_multiple(std::size_t size, std::size_t count, const std::stop_token& stop = {});

  // Like allocate(), but returns the buffer's pages to the kernel. While the buffer exists and is not touched, the
  // process may use that much more memory outside the arena.
  Buffer withhold(std::size_t size, const std::stop_token& stop = {});

  // Returns an empty buffer if there is no space.
  Buffer try_allocate(std::size_t size);

  // Like try_allocate(), for a short-lived buffer that must not displace or fragment the others: it takes the highest
  // free addresses, and fails while any allocate() is waiting.
  Buffer try_borrow(std::size_t size);

  std::size_t get_capacity() const { return memory_.size(); }
  std::size_t get_free_bytes() const;
  bool has_waiting_allocation() const;

 private:
  Buffer take_first_fit(std::size_t size, std::size_t max_count) REQUIRES(mutex_);
  Buffer replace_fragments(std::size_t size) REQUIRES(mutex_);
  std::size_t sum_free_ranges() const REQUIRES(mutex_);
  void release(MutableBytes memory) noexcept override;

  MutableBytes memory_;
  mutable Mutex mutex_;
  std::condition_variable_any released_;
  // Sizes of the free ranges by address. Adjacent ranges are coalesced. Those that have replaced quarantined memory lie
  // outside memory_.
  std::map<std::byte*, std::size_t> free_ranges_ GUARDED_BY(mutex_);
  std::size_t waiter_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace pipesort
