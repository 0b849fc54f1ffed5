#include <future>

#include "net/network_fixture.h"
#include "net/rpc/rpc_client.h"

namespace pipesort::net {
namespace {

using namespace std::chrono_literals;

class UplinkTest : public NetworkTest {
 protected:
  std::unique_ptr<Transport> create_rack_member(double uplink_bytes_per_second) const {
    std::unique_ptr<Transport> transport =
        create_transport({.rack = "rack", .uplink_state_file = directory.get_path() / "rack"});
    transport->set_uplink_rate(uplink_bytes_per_second);
    return transport;
  }

  void send_mebibyte(Transport& sender, const Transport& receiver, std::chrono::milliseconds timeout = 60s) const {
    RpcClient(sender).call({.address = get_address(receiver),
                            .method_id = kDiscardMethodId,
                            .payload = std::make_shared<Buffer>(create_random_buffer(kMiB, /*seed=*/1)),
                            .timeout = timeout});
  }
};

TEST_F(UplinkTest, MembersShareEachDirectionAndBankNoIdleTime) {
  constexpr double kRate = 10e6;
  // The queue time, and two turns of each member.
  constexpr double kMaxEarlySeconds = 0.014;
  const std::array members = {create_rack_member(kRate), create_rack_member(kRate), create_rack_member(kRate)};
  const std::unique_ptr<Transport> outsider = create_transport();
  for (const bool is_sending : {true, false}) {
    const Stopwatch stopwatch;
    std::vector<std::future<void>> calls;
    calls.reserve(members.size());
    for (const std::unique_ptr<Transport>& member : members) {
      calls.push_back(std::async(std::launch::async, [&] {
        send_mebibyte(is_sending ? *member : *outsider, is_sending ? *outsider : *member);
      }));
    }
    for (std::future<void>& call : calls) call.get();
    EXPECT_LE(members.size() * kMiB, kRate * (stopwatch.get_seconds() + kMaxEarlySeconds));
  }
}

TEST_F(UplinkTest, TrafficInsideTheRackDoesNotPassTheUplink) {
  const std::array members = {create_rack_member(1000), create_rack_member(1000)};
  EXPECT_NO_THROW(send_mebibyte(*members[0], *members[1]));
  EXPECT_THROW(send_mebibyte(*members[0], *create_transport(), 200ms), UnavailableError);
}

TEST_F(UplinkTest, PeerThatStopsReadingDoesNotBlockTheWindowOfItsRack) {
  const std::unique_ptr<Transport> sender = create_rack_member(0);
  const std::unique_ptr<Transport> slow_peer = create_transport({.rack = "other"});
  const std::unique_ptr<Transport> fast_peer = create_transport({.rack = "other"});
  slow_peer->set_link_rate(1000);
  std::future<void> slow_call = std::async(std::launch::async, [&] { send_mebibyte(*sender, *slow_peer); });
  ASSERT_TRUE(poll_until([&] { return sender->get_link_usage().bytes_sent > 128 * kKiB; }));
  for (int count = 0; count < 4; ++count) send_mebibyte(*sender, *fast_peer);
  EXPECT_EQ(slow_call.wait_for(0s), std::future_status::timeout);
  slow_peer->set_link_rate(0);
  slow_call.get();
}

TEST_F(UplinkTest, NewRatesApplyToATransferInProgress) {
  const std::unique_ptr<Transport> member = create_rack_member(10);
  member->set_link_rate(10);
  const std::unique_ptr<Transport> outsider = create_transport();
  std::future<void> call = std::async(std::launch::async, [&] { send_mebibyte(*member, *outsider); });
  EXPECT_EQ(call.wait_for(100ms), std::future_status::timeout);
  member->set_uplink_rate(0);
  EXPECT_EQ(call.wait_for(100ms), std::future_status::timeout);
  member->set_link_rate(0);
  EXPECT_NO_THROW(call.get());
}

}  // namespace
}  // namespace pipesort::net
