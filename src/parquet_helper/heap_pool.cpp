#include "parquet_helper/heap_pool.h"

#include <algorithm>
#include <cstdlib>
#include <cstring>

namespace pipesort::parquet_helper {
namespace {

// The address of the block from malloc() precedes each buffer.
class HeapPool final : public arrow::MemoryPool {
 public:
  arrow::Status Allocate(std::int64_t size, std::int64_t alignment, std::uint8_t** bytes) override {
    auto* block = size < 0 ? nullptr : static_cast<std::uint8_t*>(std::malloc(size + alignment + sizeof(void*)));
    if (block == nullptr) return arrow::Status::OutOfMemory("cannot allocate size=", size);
    *bytes = block + sizeof block;
    *bytes += -reinterpret_cast<std::uintptr_t>(*bytes) % alignment;
    std::memcpy(*bytes - sizeof block, &block, sizeof block);
    statistics_.DidAllocateBytes(size);
    return arrow::Status::OK();
  }

  arrow::Status Reallocate(std::int64_t old_size, std::int64_t size, std::int64_t alignment,
                           std::uint8_t** bytes) override {
    std::uint8_t* const old_bytes = *bytes;
    ARROW_RETURN_NOT_OK(Allocate(size, alignment, bytes));
    std::memcpy(*bytes, old_bytes, std::min(old_size, size));
    Free(old_bytes, old_size, alignment);
    return arrow::Status::OK();
  }

  void Free(std::uint8_t* bytes, std::int64_t size, std::int64_t /*alignment*/) override {
    void* block = nullptr;
    std::memcpy(&block, bytes - sizeof block, sizeof block);
    std::free(block);
    statistics_.DidFreeBytes(size);
  }

  std::int64_t bytes_allocated() const override { return statistics_.bytes_allocated(); }
  std::int64_t total_bytes_allocated() const override { return statistics_.total_bytes_allocated(); }
  std::int64_t num_allocations() const override { return statistics_.num_allocations(); }
  std::string backend_name() const override { return "malloc"; }

 private:
  arrow::internal::MemoryPoolStats statistics_;
};

}  // namespace

arrow::MemoryPool& get_heap_pool() {
  static HeapPool pool;
  return pool;
}

}  // namespace pipesort::parquet_helper
