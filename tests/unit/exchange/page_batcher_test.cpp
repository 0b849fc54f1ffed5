#include "exchange/page_batcher.h"

#include <gtest/gtest.h>

#include <random>

namespace pipesort::exchange {
namespace {

TEST(PageBatcherTest, SendsEveryPageInBatchesWithinItsBudget) {
  constexpr std::size_t kQueueCount = 100;
  constexpr std::size_t kMaxHeldCount = 4 * kQueueCount;
  constexpr std::size_t kPageCount = 100'000;
  std::vector<std::size_t> held_counts(kQueueCount);
  std::size_t sent_count = 0;
  std::size_t batch_count = 0;
  PageBatcher batcher(kQueueCount, kMaxHeldCount, [&](std::uint32_t queue_index, const std::vector<Buffer>& pages) {
    EXPECT_EQ(pages.size(), std::exchange(held_counts[queue_index], 0));
    sent_count += pages.size();
    ++batch_count;
  });
  std::mt19937 random(1);
  for (std::size_t added_count = 1; added_count <= kPageCount; ++added_count) {
    const std::uint32_t queue_index = random() % kQueueCount;
    ++held_counts[queue_index];
    batcher.add(queue_index, {});
    ASSERT_LE(added_count - sent_count, kMaxHeldCount);
  }
  batcher.flush();
  EXPECT_EQ(sent_count, kPageCount);
  EXPECT_GE(kPageCount / batch_count, 7);
}

}  // namespace
}  // namespace pipesort::exchange
