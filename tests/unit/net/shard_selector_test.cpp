#include "net/transport/shard_selector.h"

#include <gtest/gtest.h>

#include <set>

namespace pipesort::net {
namespace {

class ShardSelectorTest : public testing::Test {
 protected:
  // Lets a second pass with these loads of the shards, and returns how many shards 12 connections then use.
  std::size_t count_used_shards(const std::array<double, 3>& loads) {
    now += std::chrono::seconds(1);
    for (std::size_t index = 0; index < loads.size(); ++index) cpu_seconds[index] += loads[index];
    std::set<std::size_t> indexes;
    for (std::size_t number = 0; number < 12; ++number) indexes.insert(selector.select_shard(number, now));
    return indexes.size();
  }

  Clock::time_point now;
  std::array<double, 3> cpu_seconds{};
  ShardSelector selector{cpu_seconds.size(), /*max_load=*/0.8,
                         [this](std::size_t index) { return cpu_seconds[index]; }};
};

TEST_F(ShardSelectorTest, AddsOneShardWhenAnyIsBusy) {
  EXPECT_EQ(count_used_shards({0.7, 0, 0}), 1);
  EXPECT_EQ(count_used_shards({0.9, 0, 0}), 2);
  EXPECT_EQ(count_used_shards({0.7, 0.7, 0}), 2);
  EXPECT_EQ(count_used_shards({0.2, 0.9, 0}), 3);
  EXPECT_EQ(count_used_shards({1, 1, 1}), 3);
}

TEST_F(ShardSelectorTest, GivesUpAShardWhenTheOthersHaveRoom) {
  ASSERT_EQ(count_used_shards({0.9, 0, 0}), 2);
  EXPECT_EQ(count_used_shards({0.35, 0.35, 0}), 2);
  EXPECT_EQ(count_used_shards({0.25, 0.25, 0}), 1);
  EXPECT_EQ(count_used_shards({0, 0, 0}), 1);
}

TEST_F(ShardSelectorTest, EachServiceRotatesOverAllShardsWithoutALoadLimit) {
  selector = ShardSelector(/*shard_count=*/3, /*max_load=*/0, [](std::size_t) { return 0.0; });
  for (const std::size_t expected_index : {1, 2, 0, 1}) {
    now += std::chrono::seconds(1);
    for (const Service service : {Service::kExchange, Service::kRpc}) {
      EXPECT_EQ(selector.select_shard(selector.take_connection_number(service), now), expected_index);
    }
  }
}

TEST(ShardSelectorGrowthTest, ManyShardsAreReachedInFewSamples) {
  double seconds = 0;
  ShardSelector selector(8, /*max_load=*/0.8, [&](std::size_t) { return seconds; });
  for (const std::size_t expected_count : {2, 3, 5, 8, 8}) {
    const Clock::time_point now = Clock::time_point() + std::chrono::seconds(static_cast<int>(++seconds));
    EXPECT_EQ(selector.select_shard(expected_count - 1, now), expected_count - 1);
    EXPECT_EQ(selector.select_shard(expected_count, now), 0);
  }
}

}  // namespace
}  // namespace pipesort::net
