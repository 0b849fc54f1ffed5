#include "storage/transfer_memory.h"

#include <gtest/gtest.h>

#include "storage/peer_protocol.h"

namespace pipesort::storage {
namespace {

TEST(TransferMemoryTest, SmallRequestsShareTheReserveAndALargeOneKeepsItsTurn) {
  const auto memory = std::make_shared<TransferMemory>(std::make_shared<MemoryArena>(kPeerServiceReserveBytes));
  std::deque<Buffer> buffers;
  const auto request = [&](std::size_t size) {
    memory->request(size, [&](Buffer buffer) { buffers.push_back(std::move(buffer)); });
  };
  const auto release_oldest = [&] {
    const Buffer buffer = std::move(buffers.front());
    buffers.pop_front();
  };
  for (const std::size_t size : {kMiB, kMiB, kPeerServiceReserveBytes, kMiB}) request(size);
  ASSERT_EQ(buffers.size(), 2);
  release_oldest();
  ASSERT_EQ(buffers.size(), 1);
  release_oldest();
  ASSERT_EQ(buffers.size(), 1);
  EXPECT_EQ(buffers.front().size(), kPeerServiceReserveBytes);
  release_oldest();
  EXPECT_EQ(buffers.size(), 1);
  EXPECT_FALSE(memory->has_waiting_request());
}

}  // namespace
}  // namespace pipesort::storage
