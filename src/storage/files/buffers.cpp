#include "storage/files/buffers.h"

#include <algorithm>
#include <new>

#include "util/concurrency/memory_quarantine.h"
#include "util/numeric.h"

namespace pipesort::storage {
namespace {

// Calls a function instead of releasing the memory itself.
class CallbackOwner final : public BufferOwner {
 public:
  explicit CallbackOwner(std::function<void()> on_release) : on_release_(std::move(on_release)) {}
  void release(MutableBytes /*memory*/) noexcept override { on_release_(); }

 private:
  std::function<void()> on_release_;
};

Buffer make_buffer(MutableBytes memory, std::size_t size, std::function<void()> on_release) {
  Buffer buffer(std::make_shared<CallbackOwner>(std::move(on_release)), memory);
  buffer.resize(size);
  return buffer;
}

}  // namespace

Buffer allocate_heap_buffer(std::size_t size) {
  constexpr std::align_val_t kAlignment{kIoAlignment};
  const std::size_t capacity = round_up(size, kIoAlignment);
  auto* address = static_cast<std::byte*>(operator new(capacity, kAlignment));
  std::fill_n(address, capacity, std::byte{0});
  const MutableBytes memory(address, capacity);
  return make_buffer(memory, size, [memory] {
    MemoryQuarantine::free_when_unused(memory, [memory] { operator delete(memory.data(), kAlignment); });
  });
}

Buffer slice_buffer(std::shared_ptr<const Buffer> parent, MutableBytes bytes) {
  return make_buffer(bytes, bytes.size(), [parent = std::move(parent)]() mutable { parent.reset(); });
}

Buffer observe_release(Buffer buffer, std::function<void()> on_release) {
  auto parent = std::make_shared<Buffer>(std::move(buffer));
  return make_buffer({parent->data(), parent->capacity()}, parent->size(),
                     [parent, on_release = std::move(on_release)] {
                       *parent = {};
                       on_release();
                     });
}

}  // namespace pipesort::storage
