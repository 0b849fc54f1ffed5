#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <utility>

namespace pipesort {

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

// Takes back the memory of a destroyed Buffer, on any thread.
class BufferOwner {
 public:
  virtual ~BufferOwner() = default;
  virtual void release(MutableBytes memory) noexcept = 0;
};

// Move-only handle to memory aligned to kIoAlignment. size() is the used part, and starts at capacity().
// The handle keeps its owner alive, so a buffer in an I/O queue may outlive the stage that allocated it.
class Buffer {
 public:
  Buffer() = default;
  Buffer(std::shared_ptr<BufferOwner> owner, MutableBytes memory)
      : owner_(std::move(owner)), memory_(memory), size_(memory.size()) {}
  Buffer(Buffer&& other) noexcept { swap(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    Buffer(std::move(other)).swap(*this);
    return *this;
  }
  ~Buffer() {
    if (owner_) owner_->release(memory_);
  }

  explicit operator bool() const { return owner_ != nullptr; }
  std::byte* data() const { return memory_.data(); }
  std::size_t size() const { return size_; }
  std::size_t capacity() const { return memory_.size(); }
  // `size` must not exceed capacity().
  void resize(std::size_t size) { size_ = size; }
  MutableBytes get_bytes() const { return memory_.first(size_); }

  void swap(Buffer& other) noexcept {
    std::swap(owner_, other.owner_);
    std::swap(memory_, other.memory_);
    std::swap(size_, other.size_);
  }

 private:
  // For try_swap_memory().
  friend class BufferPool;

  std::shared_ptr<BufferOwner> owner_;
  MutableBytes memory_;
  std::size_t size_ = 0;
};

}  // namespace pipesort
