#include "exchange/exchange_router.h"
#include "exchange_fixture.h"
#include "net/tcp_proxy.h"
#include "util/error.h"

namespace pipesort::exchange {
namespace {

using testing::IsEmpty;

class ExchangeRelayTest : public ExchangeTest {
 protected:
  void set_groups(const std::vector<std::uint32_t>& group_indexes) {
    options.relay = {.topology = RelayTopology(group_indexes), .receive_page_count = 6, .held_page_count = 5};
    options.held_page_count = 7;
  }

  // With {0, 0, 1, 1}, the first hops connect member 0 with 2, and 1 with 3.
  void add_groups(const std::vector<std::uint32_t>& group_indexes,
                  const net::TransportOptions& transport_options = {}) {
    add_members(group_indexes.size(), transport_options);
    set_groups(group_indexes);
  }

  // Routes the connections that `client_index` opens to `server_index` through a proxy.
  std::unique_ptr<net::TcpProxy> create_proxy(std::uint32_t client_index, std::uint32_t server_index) {
    ExchangeMember& server = options.members[server_index];
    const auto is_only_client = [&] {
      return std::ranges::all_of(options.members, [&](const ExchangeMember& member) {
        const bool is_client = MemberPair{member.incarnation, server.incarnation}.is_local_client();
        return &member == &server || is_client == (&member == &options.members[client_index]);
      });
    };
    for (ExchangeMember& member : options.members) member.incarnation = mix_bits(member.incarnation);
    while (!is_only_client()) server.incarnation = mix_bits(server.incarnation);
    auto proxy = std::make_unique<net::TcpProxy>(transports[server_index]->get_listen_address().port);
    server.address = proxy->get_address();
    return proxy;
  }
};

TEST_F(ExchangeRelayTest, DeliversEveryPageOnceWithUnequalGroups) {
  add_groups({1, 0, 2, 0, 1, 0}, {.force_tls = true});
  start_round();
  check_all_to_all(/*page_count=*/40);
}

TEST_F(ExchangeRelayTest, RoundsMayChangeTheirRoute) {
  add_members(6);
  for (const std::vector<std::uint32_t>& group_indexes :
       std::vector<std::vector<std::uint32_t>>{{0, 0, 0, 1, 1, 1}, {}, {0, 1, 2, 0, 1, 2}, {0, 0, 0, 0, 0, 0}, {}}) {
    set_groups(group_indexes);
    if (group_indexes.empty()) options.relay.reset();
    start_round();
    check_all_to_all(/*page_count=*/3);
  }
}

TEST_F(ExchangeRelayTest, ClosesTheConnectionsThatTheRoundDoesNotUse) {
  add_members(4);
  const std::unique_ptr<net::TcpProxy> proxy = create_proxy(/*client_index=*/0, /*server_index=*/3);
  for (const bool is_direct : {true, false, true}) {
    set_groups({0, 0, 1, 1});
    if (is_direct) options.relay.reset();
    start_round();
    check_all_to_all(/*page_count=*/3);
  }
  EXPECT_EQ(proxy->connection_count, 2);
}

TEST_F(ExchangeRelayTest, StalledReceiverBoundsItsRelaysAndStillRelays) {
  add_groups({0, 0, 1, 1});
  start_round();
  // Member 2 does not receive yet. It is the relay from 0 to 3, and the relay on member 3 fills with pages for it.
  Pages expected_pages = send_pages(1, 2, 100);
  const Pages relayed_pages = send_pages(0, 3, 50);
  finish_sending();
  Pages pages;
  while (pages.size() < relayed_pages.size()) pages.insert(net::convert_to_string(exchanges[3]->receive(1, {}).at(0)));
  EXPECT_TRUE(pages == relayed_pages);
  EXPECT_FALSE(exchanges[1]->get_status().is_delivered());
  EXPECT_TRUE(start_receiving(2).get() == expected_pages);
  EXPECT_THAT(exchanges[3]->receive(1, {}), IsEmpty());
}

TEST_F(ExchangeRelayTest, NoMemberSealsWithoutALostRelay) {
  add_groups({0, 0, 1, 1});
  start_round();
  exchanges[3].reset();
  finish_sending();
  for (const std::uint32_t index : {0, 2}) exchanges[index]->wait_until_delivered({});
  for (const std::uint32_t index : {0, 1, 2}) EXPECT_EQ(exchanges[index]->get_status().completed_step_count, 0);
}

TEST_F(ExchangeRelayTest, CorruptPageOnEitherHopIsReportedAndPreventsTheSeal) {
  add_groups({0, 0, 1, 1});
  const std::vector<ExchangeMember> members = options.members;
  for (const auto& [client_index, server_index] : {std::pair(0U, 2U), std::pair(2U, 3U)}) {
    for (std::size_t index = 0; index < members.size(); ++index)
      options.members[index].address = members[index].address;
    const std::unique_ptr<net::TcpProxy> proxy = create_proxy(client_index, server_index);
    proxy->corrupt_offset = kPageSize / 2;
    start_round();
    exchanges[0]->send(3, create_random_buffer(kPageSize, 1));
    finish_sending();
    const Exchange& reporter = *exchanges[server_index];
    const std::vector expected_indexes{client_index};
    EXPECT_TRUE(net::poll_until([&] { return reporter.get_status().unreachable_member_indexes == expected_indexes; }));
    EXPECT_FALSE(exchanges[3]->get_status().is_sealed());
  }
}

TEST_F(ExchangeRelayTest, PageForAReceiverOutsideTheGroupIsCorrupt) {
  add_groups({0, 1, 1});
  exchanges.push_back(create_exchange(0));
  // Member 2 is the relay of member 0, but believes that it is alone in its group.
  set_groups({0, 1, 2});
  exchanges.push_back(create_exchange(2));
  exchanges[0]->send(2, create_random_buffer(kPageSize, 1));
  exchanges[0]->flush();
  EXPECT_TRUE(net::poll_until(
      [&] { return std::ranges::count(exchanges[1]->get_status().unreachable_member_indexes, 0) == 1; }));
}

TEST_F(ExchangeRelayTest, DestroyedExchangeHoldsNoMemory) {
  add_groups({0, 0, 1, 1});
  start_round();
  send_pages(0, 3, 100);
  exchanges[3]->receive(1, {});
  exchanges.clear();
  EXPECT_TRUE(net::poll_until([&] { return arena->get_free_bytes() == arena->get_capacity(); }));
}

TEST_F(ExchangeRelayTest, RejectsATopologyOfAnotherSize) {
  add_members(3);
  set_groups({0, 0});
  EXPECT_THROW(create_exchange(0), InvalidInputError);
}

}  // namespace
}  // namespace pipesort::exchange
