#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "util/concurrency/blocking_queue.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/thread_group.h"
#include "util/numeric.h"

namespace pipesort {
namespace {

std::size_t count_resident_pages(MutableBytes memory) {
  const std::size_t page_size = sysconf(_SC_PAGESIZE);
  std::vector<unsigned char> flags(memory.size() / page_size);
  EXPECT_EQ(mincore(memory.data(), memory.size(), flags.data()), 0);
  return std::ranges::count_if(flags, [](unsigned char flag) { return (flag & 1) != 0; });
}

TEST(MemoryArenaTest, CoalescesReleasedBuffers) {
  const auto arena = std::make_shared<MemoryArena>(3 * kMiB);
  std::vector<Buffer> buffers(3);
  for (Buffer& buffer : buffers) buffer = arena->allocate(kMiB);
  EXPECT_FALSE(arena->try_allocate(1));
  buffers[0] = {};
  buffers[2] = {};
  EXPECT_FALSE(arena->try_allocate(2 * kMiB));
  buffers[1] = {};
  EXPECT_TRUE(arena->try_allocate(3 * kMiB));
}

TEST(MemoryArenaTest, AllocatesFromScatteredFreeRangesWithinItsBudget) {
  const auto arena = std::make_shared<MemoryArena>(3 * kMiB);
  std::vector<Buffer> buffers(3);
  for (Buffer& buffer : buffers) buffer = arena->allocate(kMiB);
  std::ranges::fill(buffers[1].get_bytes(), std::byte{1});
  buffers[0] = {};
  buffers[2] = {};
  buffers[0] = arena->allocate(2 * kMiB - kIoAlignment);
  std::ranges::fill(buffers[0].get_bytes(), std::byte{2});
  EXPECT_EQ(std::ranges::count(buffers[1].get_bytes(), std::byte{1}), kMiB);
  EXPECT_EQ(arena->get_free_bytes(), kIoAlignment);
  buffers.clear();
  EXPECT_TRUE(arena->try_allocate(3 * kMiB));
}

TEST(MemoryArenaTest, WithheldPagesStayNonresidentWhenAdjacentBuffersAreWritten) {
  const auto arena = std::make_shared<MemoryArena>(8 * kMiB);
  std::vector<Buffer> withheld_buffers;
  std::vector<Buffer> buffers;
  while (arena->get_free_bytes() > 0) {
    withheld_buffers.push_back(arena->withhold(512 * kKiB));
    buffers.push_back(arena->allocate(512 * kKiB));
  }
  for (const Buffer& buffer : buffers) std::ranges::fill(buffer.get_bytes(), std::byte{1});
  for (const Buffer& buffer : withheld_buffers) EXPECT_EQ(count_resident_pages(buffer.get_bytes()), 0);
  withheld_buffers.clear();
  EXPECT_EQ(arena->get_free_bytes(), 4 * kMiB);
}

TEST(MemoryArenaTest, ReplacedFragmentsStayNonresidentWhenAdjacentBuffersAreWritten) {
  const auto arena = std::make_shared<MemoryArena>(8 * kMiB);
  std::vector<Buffer> buffers(16);
  for (Buffer& buffer : buffers) buffer = arena->allocate(512 * kKiB);
  std::vector<MutableBytes> fragments;
  for (std::size_t index = 0; index < buffers.size(); index += 2) {
    fragments.push_back(std::exchange(buffers[index], {}).get_bytes());
  }
  buffers.push_back(arena->allocate(4 * kMiB));
  for (const Buffer& buffer : buffers) std::ranges::fill(buffer.get_bytes(), std::byte{1});
  for (const MutableBytes fragment : fragments) EXPECT_EQ(count_resident_pages(fragment), 0);
}

TEST(MemoryArenaTest, RefusesMoreThanItsCapacity) {
  EXPECT_THROW(std::make_shared<MemoryArena>(kMiB)->allocate(kMiB + 1), RefusedError);
}

TEST(BufferPoolTest, ClosedPoolKeepsOnlyTheBuffersThatAreInUse) {
  const auto arena = std::make_shared<MemoryArena>(8 * kIoAlignment);
  const auto pool = std::make_shared<BufferPool>(arena, kIoAlignment, 8);
  Buffer first = pool->acquire();
  Buffer second = pool->acquire();
  std::ranges::fill(second.get_bytes(), std::byte{1});
  pool->close();
  EXPECT_EQ(arena->get_free_bytes(), 6 * kIoAlignment);
  first = {};
  EXPECT_EQ(arena->get_free_bytes(), 7 * kIoAlignment);
  for (const Buffer& slab : arena->allocate_multiple(kIoAlignment, 7))
    std::ranges::fill(slab.get_bytes(), std::byte{2});
  EXPECT_EQ(std::ranges::count(second.get_bytes(), std::byte{1}), kIoAlignment);
  second = {};
  EXPECT_TRUE(arena->try_allocate(8 * kIoAlignment));
}

TEST(BufferPoolTest, KeepsItsMemoryUntilTheLastBufferIsDestroyed) {
  const auto arena = std::make_shared<MemoryArena>(kMiB);
  Buffer buffer = std::make_shared<BufferPool>(arena, 64 * kKiB, 4)->acquire();
  EXPECT_EQ(arena->get_free_bytes(), kMiB - 256 * kKiB);
  buffer = {};
  EXPECT_EQ(arena->get_free_bytes(), kMiB);
}

TEST(BufferPoolTest, FillsEveryFreeRangeOfTheArena) {
  const auto arena = std::make_shared<MemoryArena>(kMiB);
  Buffer hole = arena->allocate(192 * kKiB);
  const Buffer obstacle = arena->allocate(64 * kKiB);
  hole = {};
  EXPECT_EQ(std::make_shared<BufferPool>(arena, 64 * kKiB, 15)->get_free_count(), 15);
}

TEST(BufferPoolTest, HoldsNoMemoryWhileItWaitsForMore) {
  const auto arena = std::make_shared<MemoryArena>(4 * kIoAlignment);
  Buffer obstacle = arena->allocate(kIoAlignment);
  ThreadGroup threads;
  threads.spawn("pool", [&](const std::stop_token& stop) { std::make_shared<BufferPool>(arena, 1, 4, stop); });
  while (arena->try_borrow(kIoAlignment)) std::this_thread::yield();
  EXPECT_EQ(arena->get_free_bytes(), 3 * kIoAlignment);
  obstacle = {};
  threads.join();
}

TEST(BufferPoolTest, ReleaseWakesAWaitingThread) {
  const auto pool = std::make_shared<BufferPool>(std::make_shared<MemoryArena>(kMiB), 1, 1);
  Buffer buffer = pool->acquire();
  const std::byte* const expected_address = buffer.data();
  ThreadGroup threads;
  threads.spawn("acquire",
                [&](const std::stop_token& stop) { EXPECT_EQ(pool->acquire(stop).data(), expected_address); });
  buffer = {};
  threads.join();
}

TEST(MemoryArenaTest, BorrowedMemoryComesFromTheTopAndYieldsToWaitingAllocations) {
  const auto arena = std::make_shared<MemoryArena>(4 * kIoAlignment);
  Buffer borrowed = arena->try_borrow(kIoAlignment);
  EXPECT_EQ(arena->allocate(3 * kIoAlignment).data() + 3 * kIoAlignment, borrowed.data());
  ThreadGroup threads;
  threads.spawn("allocate", [&](const std::stop_token& stop) { arena->allocate(4 * kIoAlignment, stop); });
  while (arena->try_borrow(kIoAlignment)) std::this_thread::yield();
  borrowed = {};
  threads.join();
  EXPECT_TRUE(arena->try_borrow(4 * kIoAlignment));
}

TEST(ThreadGroupTest, FirstExceptionCancelsTheOtherThreads) {
  BlockingQueue<int> queue;
  ThreadGroup threads;
  threads.spawn("wait", [&](const std::stop_token& stop) { queue.pop(stop); });
  threads.spawn("fail", [](const std::stop_token&) { throw IoError("injected"); });
  EXPECT_THROW(threads.join(), IoError);
}

TEST(ThreadGroupTest, FunctionOnTheCallingThreadFailsAndIsCancelledWithTheOthers) {
  BlockingQueue<int> queue;
  const ThreadGroup::Function wait = [&](const std::stop_token& stop) { queue.pop(stop); };
  const ThreadGroup::Function fail = [](const std::stop_token&) { throw IoError("injected"); };
  for (const auto& [spawned, called] : {std::pair(wait, fail), std::pair(fail, wait)}) {
    ThreadGroup threads;
    threads.spawn("spawned", spawned);
    EXPECT_THROW(threads.run_and_join(called), IoError);
  }
}

TEST(MemoryArenaTest, DiscardsOnlyPagesThatLieWithinTheBuffer) {
  constexpr std::size_t kPageSize = 64 * kKiB;
  const Buffer buffer = std::make_shared<MemoryArena>(kMiB)->allocate(kMiB);
  const MutableBytes memory = get_whole_pages(buffer.get_bytes(), kPageSize);
  ASSERT_EQ(reinterpret_cast<std::uintptr_t>(memory.data()) % kPageSize, 0);
  EXPECT_TRUE(get_whole_pages(memory.first(4 * kKiB), kPageSize).empty());
  EXPECT_TRUE(get_whole_pages(memory.subspan(4 * kKiB, 4 * kKiB), kPageSize).empty());
  EXPECT_EQ(get_whole_pages(memory.first(kPageSize), kPageSize).size(), kPageSize);
  const MutableBytes pages = get_whole_pages(memory.subspan(4 * kKiB, 3 * kPageSize), kPageSize);
  EXPECT_EQ(pages.data(), memory.data() + kPageSize);
  EXPECT_EQ(pages.size(), 2 * kPageSize);
}

}  // namespace
}  // namespace pipesort
