#include "exchange/exchange_router.h"
#include "exchange_fixture.h"
#include "net/tcp_proxy.h"

namespace pipesort::exchange {
namespace {

constexpr std::size_t kLargeSize = 256 * kKiB;

// The parameter is force_tls.
class ShardedExchangeTest : public ExchangeTest, public testing::WithParamInterface<bool> {
 protected:
  ShardedExchangeTest() {
    options.page_size = kLargeSize;
    options.receive_page_count = 32;
  }

  void add_sharded_members(std::size_t member_count, double link_bytes_per_second = 0) {
    add_members(member_count,
                {.force_tls = GetParam(), .link_bytes_per_second = link_bytes_per_second, .cpu_count = 8});
  }
};

INSTANTIATE_TEST_SUITE_P(PlainAndTls, ShardedExchangeTest, testing::Bool());

TEST_P(ShardedExchangeTest, DeliversEveryPage) {
  add_sharded_members(4);
  start_round();
  check_all_to_all(/*page_count=*/20);
}

TEST_P(ShardedExchangeTest, DeliversEveryPageOverEmulatedLinks) {
  add_sharded_members(3, /*link_bytes_per_second=*/50e6);
  start_round();
  check_all_to_all(/*page_count=*/10);
}

TEST_P(ShardedExchangeTest, DeliversEveryPageWhileConnectionsChangeShards) {
  constexpr std::size_t kShardCount = 4;
  add_sharded_members(3, /*link_bytes_per_second=*/100e6);
  std::atomic<std::size_t> sample_count = 0;
  for (const auto& transport : transports) {
    // The shards appear saturated for two samples, and then idle for two.
    const auto get_cpu_seconds = [&sample_count, own_count = std::size_t{0}, seconds = 0.0](std::size_t index) mutable {
      if (index != 0) return 0.0;
      ++sample_count;
      return seconds += own_count++ % 4 < 2 ? 1e12 : 0;
    };
    net::TransportCore& core = transport->get_core();
    core.loop.run_and_wait([&] { core.context.shard_selector = {kShardCount, /*max_load=*/0.8, get_cpu_seconds}; });
  }
  while (sample_count < 8 * transports.size() && !HasFailure()) {
    start_round();
    check_all_to_all(/*page_count=*/10);
    exchanges.clear();
  }
  transports.clear();
}

TEST_P(ShardedExchangeTest, RoundThatIsAbandonedDuringTransfersReturnsAllPages) {
  add_sharded_members(3);
  const std::size_t free_bytes = arena->get_free_bytes();
  for (int round = 0; round < 5; ++round) {
    start_round();
    std::vector<Buffer> pages;
    for (std::size_t index = 0; index < 180; ++index) pages.push_back(arena->allocate(kLargeSize));
    for (std::size_t index = 0; index < pages.size(); ++index) {
      exchanges[index % 3]->send(index / 3 % 3, std::move(pages[index]));
    }
    exchanges[0]->receive(1 + round, {});
    exchanges.clear();
    EXPECT_TRUE(net::poll_until([&] { return arena->get_free_bytes() == free_bytes; }));
  }
}

TEST_P(ShardedExchangeTest, CorruptPageIsReportedAndNeverDelivered) {
  add_sharded_members(2);
  const std::uint32_t receiver_index = MemberPair{1, 2}.is_local_client() ? 1 : 0;
  const std::uint32_t sender_index = 1 - receiver_index;
  net::TcpProxy proxy(transports[receiver_index]->get_listen_address().port);
  proxy.corrupt_offset = kLargeSize / 4;
  options.members[receiver_index].address = proxy.get_address();
  start_round();
  exchanges[sender_index]->send(receiver_index, create_random_buffer(kLargeSize, 1));
  finish_sending();
  Exchange& receiver = *exchanges[receiver_index];
  ASSERT_TRUE(
      net::poll_until([&] { return receiver.get_status().unreachable_member_indexes == std::vector{sender_index}; }));
  EXPECT_FALSE(receiver.get_status().is_sealed());
  EXPECT_TRUE(has_no_arrived_page(receiver_index));
}

}  // namespace
}  // namespace pipesort::exchange
