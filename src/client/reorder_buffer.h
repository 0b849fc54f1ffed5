#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <stop_token>

#include "util/concurrency/memory_arena.h"
#include "util/concurrency/mutex.h"

namespace pipesort::client {

// Passes the pieces of a byte stream, which threads supply in any order, to a consumer in order. The thread that
// supplies the next piece calls the consumer, also for the stored pieces that follow it. Thread-safe.
class ReorderBuffer {
 public:
  // Called by one thread at a time.
  using Consumer = std::function<void(std::uint64_t offset, Bytes bytes)>;

  // Holds up to `capacity` bytes of pieces that arrive early.
  ReorderBuffer(std::size_t capacity, Consumer consume)
      : arena_(std::make_shared<MemoryArena>(capacity)), consume_(std::move(consume)) {}

  // Consumes or copies the piece at `offset`, waiting until it is the next one or memory is free. That goes to the
  // lowest offset first. Pieces must not overlap. Throws CancelledError and the errors of the consumer. After one of
  // those, nothing more is consumed.
  void write(std::uint64_t offset, Bytes bytes, const std::stop_token& stop);

  // Waits until the consumer has received the first `size` bytes. Throws CancelledError.
  void wait_until_consumed(std::uint64_t size, const std::stop_token& stop);

 private:
  Buffer wait_for_memory(std::uint64_t offset, std::size_t size, MutexLock& lock, const std::stop_token& stop)
      REQUIRES(mutex_);
  void consume_piece(Bytes bytes, Buffer owner, MutexLock& lock) REQUIRES(mutex_);
  void notify_first_waiter() REQUIRES(mutex_);

  const std::shared_ptr<MemoryArena> arena_;
  const Consumer consume_;
  Mutex mutex_;
  // It grows only after the consumer has returned, so no other thread finds a piece at this offset meanwhile.
  std::uint64_t consumed_size_ GUARDED_BY(mutex_) = 0;
  // Both by offset. One condition for all waiters would wake dozens of threads for each piece.
  std::map<std::uint64_t, Buffer> stored_pieces_ GUARDED_BY(mutex_);
  std::map<std::uint64_t, std::condition_variable_any*> waiters_ GUARDED_BY(mutex_);
  // The callers of wait_until_consumed(), by size.
  std::multimap<std::uint64_t, std::condition_variable_any*> progress_waiters_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::client
