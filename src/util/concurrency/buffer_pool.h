#pragma once

#include <functional>
#include <vector>

#include "util/concurrency/memory_arena.h"
#include "util/concurrency/mutex.h"

namespace pipesort {

// One stage's reserve of equally sized buffers. The memory returns to the arena when the pool and all its buffers have
// been destroyed. Thread-safe.
class BufferPool final : public BufferOwner, public std::enable_shared_from_this<BufferPool> {
 public:
  // Use std::make_shared. `buffer_size` is rounded up to kIoAlignment. Waits until the arena has space.
  BufferPool(std::shared_ptr<MemoryArena> arena, std::size_t buffer_size, std::size_t buffer_count,
             const std::stop_token& stop = {});

  // Returns another pool with buffers of the same size, for try_swap_memory(). The memory of both returns to the arena
  // together. Waits until the arena has space.
  std::shared_ptr<BufferPool> create_sibling(std::size_t buffer_count, const std::stop_token& stop = {}) const;

  // Swaps the memory and the sizes of two buffers, if they are from one pool or from siblings. Each still returns to
  // its own pool, so contents pass between the pools without a copy, and neither pool lacks a buffer meanwhile.
  static bool try_swap_memory(Buffer& first, Buffer& second);

  // Adds `buffer_count` buffers, waiting until the arena has space.
  void grow(std::size_t buffer_count, const std::stop_token& stop = {});

  // Returns the memory of the free buffers to the arena now, and that of each other buffer when it is released. A
  // request on a hung disk would otherwise keep the whole pool. No buffer may be acquired afterwards, and the pool must
  // have no sibling.
  void close();

  // Waits for a free buffer. Throws CancelledError.
  Buffer acquire(const std::stop_token& stop = {});

  // Returns an empty buffer if none is free.
  Buffer try_acquire();

  // Returns `count` buffers if `reserved_count` more are free, and otherwise none.
  std::vector<Buffer> try_acquire_many(std::size_t count, std::size_t reserved_count);

  // `callback` runs after each release, on the releasing thread, with no lock of the pool held.
  // It must be set before the first buffer is acquired, and may run as long as any buffer exists.
  void set_release_callback(std::function<void()> callback) { release_callback_ = std::move(callback); }

  std::size_t get_buffer_count() const;
  std::size_t get_free_count() const;

 private:
  struct Slabs {
    Mutex mutex;
    std::vector<Buffer> buffers GUARDED_BY(mutex);
  };

  Buffer take_free_buffer() REQUIRES(mutex_);
  void release(MutableBytes memory) noexcept override;

  const std::shared_ptr<MemoryArena> arena_;
  const std::size_t buffer_size_;
  // Shared with the siblings.
  std::shared_ptr<Slabs> slabs_ = std::make_shared<Slabs>();
  std::function<void()> release_callback_;
  mutable Mutex mutex_;
  std::condition_variable_any released_;
  std::size_t buffer_count_ GUARDED_BY(mutex_) = 0;
  bool is_closed_ GUARDED_BY(mutex_) = false;
  // Used as a stack, so that a lightly loaded stage touches few pages.
  std::vector<std::byte*> free_addresses_ GUARDED_BY(mutex_);
};

}  // namespace pipesort
