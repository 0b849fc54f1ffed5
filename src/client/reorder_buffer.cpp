#include "client/reorder_buffer.h"

#include <cstring>

#include "util/concurrency/wait.h"

namespace pipesort::client {

void ReorderBuffer::write(std::uint64_t offset, Bytes bytes, const std::stop_token& stop) {
  if (bytes.empty()) return;
  MutexLock lock(mutex_);
  if (Buffer copy = wait_for_memory(offset, bytes.size(), lock, stop)) {
    lock.unlock();
    std::memcpy(copy.data(), bytes.data(), bytes.size());
    lock.lock();
    stored_pieces_.emplace(offset, std::move(copy));
  } else {
    consume_piece(bytes, {}, lock);
  }
  while (const auto piece = stored_pieces_.extract(consumed_size_)) {
    throw_if_cancelled(stop);
    const Bytes stored_bytes = piece.mapped().get_bytes();
    consume_piece(stored_bytes, std::move(piece.mapped()), lock);
  }
}

void ReorderBuffer::wait_until_consumed(std::uint64_t size, const std::stop_token& stop) {
  std::condition_variable_any condition;
  MutexLock lock(mutex_);
  const auto waiter = progress_waiters_.emplace(size, &condition);
  condition.wait(lock, stop, [&]() REQUIRES(mutex_) { return consumed_size_ >= size; });
  progress_waiters_.erase(waiter);
  throw_if_cancelled(stop);
}

// Returns an empty buffer if the piece is the next one, and so needs no memory.
Buffer ReorderBuffer::wait_for_memory(std::uint64_t offset, std::size_t size, MutexLock& lock,
                                      const std::stop_token& stop) {
  std::condition_variable_any condition;
  const auto waiter = waiters_.emplace(offset, &condition).first;
  Buffer memory;
  condition.wait(lock, stop, [&]() REQUIRES(mutex_) {
    if (offset != consumed_size_ && !memory && waiter == waiters_.begin()) memory = arena_->try_allocate(size);
    return offset == consumed_size_ || memory;
  });
  waiters_.erase(waiter);
  notify_first_waiter();
  throw_if_cancelled(stop);
  return memory;
}

// `owner` is released before the waiters are notified.
void ReorderBuffer::consume_piece(Bytes bytes, Buffer owner, MutexLock& lock) {
  const std::uint64_t offset = consumed_size_;
  run_unlocked(lock, [&] {
    consume_(offset, bytes);
    owner = {};
  });
  consumed_size_ += bytes.size();
  notify_first_waiter();
  for (const auto& [size, condition] : progress_waiters_) {
    if (size > consumed_size_) break;
    condition->notify_one();
  }
}

void ReorderBuffer::notify_first_waiter() {
  if (!waiters_.empty()) waiters_.begin()->second->notify_one();
}

}  // namespace pipesort::client
