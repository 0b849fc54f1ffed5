#include "net/transport/shard_selector.h"

#include "network_fixture.h"

namespace pipesort::net {
namespace {

TEST(ShardSelectorTest, EachServiceRotatesOverAllShards) {
  ShardSelector selector(/*shard_count=*/3, /*activation_load=*/0);
  for (const std::size_t expected_index : {1, 2, 0, 1}) {
    EXPECT_EQ(selector.select_shard(Service::kExchange), expected_index);
    EXPECT_EQ(selector.select_shard(Service::kRpc), expected_index);
  }
}

TEST(ShardSelectorTest, SelectsOnlyWhileTheThreadIsBusy) {
  ShardSelector selector(/*shard_count=*/3, /*activation_load=*/0.1);
  EXPECT_TRUE(poll_until([&] {
    for (const Stopwatch stopwatch; stopwatch.get_seconds() < 0.02;) {
    }
    return selector.select_shard(Service::kRpc).has_value();
  }));
  EXPECT_TRUE(poll_until([&] { return !selector.select_shard(Service::kRpc); }));
}

}  // namespace
}  // namespace pipesort::net
