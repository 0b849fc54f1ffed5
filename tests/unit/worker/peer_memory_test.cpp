#include "worker/peer_memory.h"

#include <gtest/gtest.h>

#include "util/numeric.h"

namespace pipesort::worker {
namespace {

TEST(PeerMemoryTest, KeepsTheLatestSizeOutOfTheArena) {
  const auto arena = std::make_shared<MemoryArena>(4 * kMiB);
  PeerMemory memory(arena);
  memory.resize(3 * kMiB, {});
  EXPECT_EQ(arena->get_free_bytes(), kMiB);
  memory.resize(2 * kMiB, {});
  EXPECT_EQ(arena->get_free_bytes(), 2 * kMiB);
}

}  // namespace
}  // namespace pipesort::worker
