#include "util/concurrency/buffer_pool.h"

#include <algorithm>
#include <utility>

#include "util/concurrency/memory_quarantine.h"
#include "util/concurrency/wait.h"
#include "util/numeric.h"

namespace pipesort {

BufferPool::BufferPool(std::shared_ptr<MemoryArena> arena, std::size_t buffer_size, std::size_t buffer_count,
                       const std::stop_token& stop)
    : arena_(std::move(arena)), buffer_size_(round_up(buffer_size, kIoAlignment)) {
  grow(buffer_count, stop);
}

std::shared_ptr<BufferPool> BufferPool::create_sibling(std::size_t buffer_count, const std::stop_token& stop) const {
  auto sibling = std::make_shared<BufferPool>(arena_, buffer_size_, /*buffer_count=*/0);
  sibling->slabs_ = slabs_;
  sibling->grow(buffer_count, stop);
  return sibling;
}

bool BufferPool::try_swap_memory(Buffer& first, Buffer& second) {
  const auto* const first_pool = dynamic_cast<const BufferPool*>(first.owner_.get());
  const auto* const second_pool = dynamic_cast<const BufferPool*>(second.owner_.get());
  if (first_pool == nullptr || second_pool == nullptr || first_pool->slabs_ != second_pool->slabs_) return false;
  std::swap(first.memory_, second.memory_);
  std::swap(first.size_, second.size_);
  return true;
}

void BufferPool::grow(std::size_t buffer_count, const std::stop_token& stop) {
  std::vector<Buffer> slabs = arena_->allocate_multiple(buffer_size_, buffer_count, stop);
  std::vector<std::byte*> addresses;
  for (const Buffer& slab : slabs) {
    for (std::size_t offset = 0; offset < slab.size(); offset += buffer_size_)
      addresses.push_back(slab.data() + offset);
  }
  const MutexLock lock(mutex_);
  const MutexLock slabs_lock(slabs_->mutex);
  std::ranges::move(slabs, std::back_inserter(slabs_->buffers));
  buffer_count_ += buffer_count;
  free_addresses_.reserve(buffer_count_);
  free_addresses_.insert(free_addresses_.begin(), addresses.rbegin(), addresses.rend());
  released_.notify_all();
}

void BufferPool::close() {
  const MutexLock lock(mutex_);
  const MutexLock slabs_lock(slabs_->mutex);
  is_closed_ = true;
  std::vector<std::byte*> free_addresses = std::exchange(free_addresses_, {});
  if (free_addresses.size() == buffer_count_) return slabs_->buffers.clear();
  std::ranges::sort(free_addresses);
  for (Buffer& slab : std::exchange(slabs_->buffers, {})) {
    // Only the arena takes back parts of what it has handed out.
    if (slab.owner_ != arena_) {
      slabs_->buffers.push_back(std::move(slab));
      continue;
    }
    slab.owner_.reset();
    for (std::size_t offset = 0; offset < slab.capacity(); offset += buffer_size_) {
      Buffer part(arena_, {slab.data() + offset, buffer_size_});
      if (!std::ranges::binary_search(free_addresses, part.data())) slabs_->buffers.push_back(std::move(part));
    }
  }
}

Buffer BufferPool::acquire(const std::stop_token& stop) {
  MutexLock lock(mutex_);
  wait_until(released_, lock, stop, [&]() REQUIRES(mutex_) { return !free_addresses_.empty(); });
  return take_free_buffer();
}

Buffer BufferPool::try_acquire() {
  const MutexLock lock(mutex_);
  return free_addresses_.empty() ? Buffer() : take_free_buffer();
}

std::vector<Buffer> BufferPool::try_acquire_many(std::size_t count, std::size_t reserved_count) {
  const MutexLock lock(mutex_);
  std::vector<Buffer> buffers(free_addresses_.size() >= count + reserved_count ? count : 0);
  for (Buffer& buffer : buffers) buffer = take_free_buffer();
  return buffers;
}

std::size_t BufferPool::get_buffer_count() const {
  const MutexLock lock(mutex_);
  return buffer_count_;
}

std::size_t BufferPool::get_free_count() const {
  const MutexLock lock(mutex_);
  return free_addresses_.size();
}

Buffer BufferPool::take_free_buffer() {
  std::byte* address = free_addresses_.back();
  free_addresses_.pop_back();
  return {shared_from_this(), {address, buffer_size_}};
}

void BufferPool::release(MutableBytes memory) noexcept {
  {
    const MutexLock lock(mutex_);
    if (is_closed_) {
      const MutexLock slabs_lock(slabs_->mutex);
      std::erase_if(slabs_->buffers, [&](const Buffer& slab) {
        return slab.data() == memory.data() && slab.capacity() == memory.size();
      });
      return;
    }
    if (MemoryQuarantine::is_quarantined(memory)) {
      const MutexLock slabs_lock(slabs_->mutex);
      memory = slabs_->buffers.emplace_back(replace_quarantined_memory(memory)).get_bytes();
    }
    free_addresses_.push_back(memory.data());
    released_.notify_all();
  }
  if (release_callback_) release_callback_();
}

}  // namespace pipesort
