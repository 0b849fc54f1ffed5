#include "exchange/exchange_router.h"
#include "exchange_fixture.h"
#include "net/tcp_proxy.h"

namespace pipesort::exchange {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Three members. The connection between members 0 and 1 passes through a proxy.
class ExchangeFaultTest : public ExchangeTest {
 protected:
  ExchangeFaultTest() {
    add_members(3);
    while (!MemberPair{options.members[1].incarnation, options.members[0].incarnation}.is_local_client() ||
           !MemberPair{options.members[0].incarnation, options.members[2].incarnation}.is_local_client()) {
      options.members[1].incarnation += 2;
      options.members[2].incarnation += 4;
      options.members[0].incarnation = mix_bits(options.members[0].incarnation);
    }
    proxy = std::make_unique<net::TcpProxy>(transports[0]->get_listen_address().port);
    options.members[0].address = proxy->get_address();
    options.failure_timeout = 500ms;
  }

  // Passes one page each way through the proxy.
  void wait_until_connected() {
    for (const std::uint32_t sender_index : {0, 1}) {
      send_pages(sender_index, 1 - sender_index, 1);
      exchanges[1 - sender_index]->receive(1, {});
    }
  }

  bool wait_until_unreachable(std::uint32_t reporter_index, std::uint32_t member_index) {
    return net::poll_until([&] {
      return exchanges[reporter_index]->get_status().unreachable_member_indexes == std::vector{member_index};
    });
  }

  std::unique_ptr<net::TcpProxy> proxy;
};

TEST_F(ExchangeTest, CancelledRoundThatEndsLateLosesNoPageOfTheNextRound) {
  add_members(2, {.link_bytes_per_second = 4e6});
  start_round();
  send_pages(0, 1, 40);
  std::vector<std::unique_ptr<Exchange>> cancelled_exchanges = std::move(exchanges);
  start_round();
  const Pages expected_pages = send_pages(0, 1, 100);
  finish_sending();
  Pages pages{net::convert_to_string(exchanges[1]->receive(1, {}).at(0))};
  cancelled_exchanges.clear();
  std::future<Pages> other_pages = start_receiving(1);
  while (other_pages.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready) {
    if (!exchanges[1]->get_status().unreachable_member_indexes.empty()) exchanges[1]->close();
  }
  pages.merge(other_pages.get());
  EXPECT_TRUE(pages == expected_pages);
}

TEST_F(ExchangeFaultTest, ConnectionIsKeptAcrossRounds) {
  for (int round = 0; round < 3; ++round) {
    start_round();
    check_all_to_all(/*page_count=*/5);
  }
  EXPECT_EQ(proxy->connection_count, 1);
}

TEST_F(ExchangeFaultTest, ConnectionThatBreaksBetweenFramesResumes) {
  options.failure_timeout = 2s;
  start_round();
  wait_until_connected();
  proxy->should_disconnect = true;
  ASSERT_TRUE(net::poll_until([&] { return !proxy->should_disconnect; }));
  check_all_to_all(/*page_count=*/30);
  EXPECT_EQ(proxy->connection_count, 2);
}

TEST_F(ExchangeFaultTest, LostPagesAreReportedAndPreventTheSeal) {
  options.page_size = 4 * kMiB;
  options.receive_page_count = 2;
  proxy->disconnect_offset = 100 * kKiB;
  start_round();
  exchanges[1]->send(0, create_random_buffer(options.page_size, 1));
  finish_sending();
  EXPECT_TRUE(wait_until_unreachable(0, 1));
  EXPECT_THAT(exchanges[0]->get_status().page_loss_member_indexes, ElementsAre(1));
  EXPECT_FALSE(exchanges[0]->get_status().is_sealed());
  EXPECT_FALSE(exchanges[1]->get_status().is_delivered());
}

TEST_F(ExchangeFaultTest, CorruptPageIsReportedAndNeverDelivered) {
  proxy->corrupt_offset = kPageSize / 2;
  start_round();
  exchanges[1]->send(0, create_random_buffer(kPageSize, 1));
  finish_sending();
  EXPECT_TRUE(wait_until_unreachable(0, 1));
  EXPECT_FALSE(exchanges[0]->get_status().is_sealed());
  EXPECT_TRUE(has_no_arrived_page(0));
}

TEST_F(ExchangeFaultTest, PartitionIsReportedUntilItHeals) {
  start_round();
  wait_until_connected();
  proxy->is_paused = true;
  const Pages expected_pages = send_pages(1, 0, 5);
  finish_sending();
  EXPECT_TRUE(wait_until_unreachable(1, 0));
  EXPECT_TRUE(wait_until_unreachable(0, 1));
  EXPECT_THAT(exchanges[0]->get_status().stalled_member_indexes, ElementsAre(1));
  EXPECT_THAT(exchanges[0]->get_status().page_loss_member_indexes, IsEmpty());
  EXPECT_THAT(exchanges[2]->get_status().unreachable_member_indexes, IsEmpty());
  proxy->is_paused = false;
  EXPECT_TRUE(start_receiving(0).get() == expected_pages);
  EXPECT_TRUE(net::poll_until([&] { return exchanges[1]->get_status().unreachable_member_indexes.empty(); }));
}

TEST_F(ExchangeFaultTest, MemberThatNeverAnswersIsReported) {
  proxy->is_paused = true;
  start_round();
  EXPECT_TRUE(wait_until_unreachable(1, 0));
}

// Each attempt reaches handshake_timeout before failure_timeout, and its retry queues behind the other attempts.
TEST_F(ExchangeFaultTest, SilentMembersAreReportedIfTheyExceedTheHandshakeWindow) {
  proxy->is_paused = true;
  options.members.clear();
  transports.push_back(create_transport({.handshake_timeout = 100ms}));
  options.members.push_back({.address = get_address(*transports.back()), .incarnation = 1});
  constexpr std::size_t kSilentMemberCount = 2 * HandshakeWindow::kInitialSize;
  for (std::uint64_t incarnation = 2; options.members.size() <= kSilentMemberCount; ++incarnation) {
    if (!MemberPair{1, incarnation}.is_local_client()) continue;
    options.members.push_back({.address = proxy->get_address(), .incarnation = incarnation});
  }
  const Exchange exchange(*transports.back(), arena, options);
  EXPECT_TRUE(
      net::poll_until([&] { return exchange.get_status().unreachable_member_indexes.size() == kSilentMemberCount; }));
}

// The partition of members 0 and 1 shows when the failure timeout has passed.
TEST_F(ExchangeFaultTest, BackPressureIsNotReported) {
  start_round();
  wait_until_connected();
  send_pages(1, 2, 2 * options.receive_page_count);
  const std::vector<Buffer> held_pages = exchanges[2]->receive(options.receive_page_count, {});
  proxy->is_paused = true;
  send_pages(1, 0, 1);
  ASSERT_TRUE(net::poll_until([&] { return !exchanges[1]->get_status().unreachable_member_indexes.empty(); }));
  EXPECT_THAT(exchanges[1]->get_status().unreachable_member_indexes, ElementsAre(0));
}

TEST_F(ExchangeFaultTest, StalledGranteeDoesNotBlockOtherSenders) {
  options.max_grantee_count = 1;
  options.receive_page_count = 4;
  start_round();
  wait_until_connected();
  // Member 1 announces more pages than fit, and stalls before the grant for the rest reaches it.
  Pages expected_pages = send_pages(1, 0, 8);
  std::vector<Buffer> held_pages = exchanges[0]->receive(4, {});
  Pages pages;
  for (const Buffer& page : held_pages) pages.insert(net::convert_to_string(page));
  proxy->is_paused = true;
  held_pages.clear();

  expected_pages.merge(send_pages(2, 0, 4));
  held_pages = exchanges[0]->receive(4, {});
  for (const Buffer& page : held_pages) pages.insert(net::convert_to_string(page));

  // The frame of the expired grant arrives while no page is free.
  const std::uint64_t byte_count = transports[0]->get_link_usage().bytes_received;
  proxy->is_paused = false;
  ASSERT_TRUE(net::poll_until([&] { return transports[0]->get_link_usage().bytes_received > byte_count; }));
  held_pages.clear();
  finish_sending();
  pages.merge(start_receiving(0).get());
  EXPECT_TRUE(pages == expected_pages);
}

TEST_F(ExchangeFaultTest, SealedReceiverKeepsItsPagesWhenItIsClosed) {
  start_round();
  const Pages expected_pages = send_pages(2, 0, 3);
  finish_sending();
  for (const auto& exchange : exchanges)
    ASSERT_TRUE(net::poll_until([&] { return exchange->get_status().is_sealed(); }));
  exchanges[0]->close();
  EXPECT_TRUE(start_receiving(0).get() == expected_pages);
  EXPECT_TRUE(net::poll_until([&] { return arena->get_free_bytes() == arena->get_capacity(); }));
}

TEST_F(ExchangeFaultTest, ClosingReleasesThePagesForALostMember) {
  start_round();
  wait_until_connected();
  proxy->is_paused = true;
  send_pages(1, 0, 50);
  for (const auto& exchange : exchanges) exchange->close();
  send_pages(1, 0, 50);
  EXPECT_TRUE(net::poll_until([&] { return arena->get_free_bytes() == arena->get_capacity(); }));
}

}  // namespace
}  // namespace pipesort::exchange
