#include "util/concurrency/memory_quarantine.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>

#include "util/concurrency/buffer_pool.h"
#include "util/numeric.h"

namespace pipesort {
namespace {

// Checks that a late write of the kernel to `quarantined` changes none of `buffers`.
void expect_no_aliasing(MutableBytes quarantined, const std::vector<Buffer>& buffers) {
  for (const Buffer& buffer : buffers) std::ranges::fill(buffer.get_bytes(), std::byte{1});
  std::ranges::fill(quarantined, std::byte{2});
  for (const Buffer& buffer : buffers) EXPECT_EQ(std::ranges::count(buffer.get_bytes(), std::byte{1}), buffer.size());
}

TEST(MemoryQuarantineTest, PoolAndArenaKeepTheirCapacityWithoutReusingTheMemory) {
  constexpr std::size_t kBufferSize = 64 * kKiB;
  auto arena = std::make_shared<MemoryArena>(4 * kBufferSize);
  auto pool = std::make_shared<BufferPool>(arena, kBufferSize, 4);
  Buffer buffer = pool->acquire();
  const MutableBytes span = buffer.get_bytes().subspan(kIoAlignment, kIoAlignment);
  const MemoryQuarantine quarantine({span});
  buffer = {};
  ASSERT_EQ(pool->get_free_count(), 4);
  expect_no_aliasing(span, pool->try_acquire_many(4, 0));
  pool.reset();
  ASSERT_EQ(arena->get_free_bytes(), arena->get_capacity());
  expect_no_aliasing(span, arena->allocate_multiple(kBufferSize, 4));
  arena.reset();
  arena = std::make_shared<MemoryArena>(4 * kBufferSize);
  expect_no_aliasing(span, arena->allocate_multiple(kBufferSize, 4));
}

TEST(MemoryQuarantineTest, MemoryIsFreedAfterItsLastQuarantine) {
  std::array<std::byte, 3> bytes{};
  const MutableBytes memory(bytes);
  std::optional<MemoryQuarantine> first(std::vector{memory.subspan(0, 1)});
  std::optional<MemoryQuarantine> second(std::vector{memory.subspan(2, 1)});
  EXPECT_FALSE(MemoryQuarantine::is_quarantined(memory.subspan(1, 1)));
  int free_count = 0;
  MemoryQuarantine::free_when_unused(memory, [&] { ++free_count; });
  first.reset();
  EXPECT_EQ(free_count, 0);
  second.reset();
  EXPECT_EQ(free_count, 1);
}

}  // namespace
}  // namespace pipesort
