#include "net/transport/link_monitor.h"

#include <asio/ip/tcp.hpp>

#include "net/network_fixture.h"
#include "net/rpc/link_calibration.h"
#include "net/transport/transfer_sampler.h"

namespace pipesort::net {
namespace {

using LinkMonitorTest = NetworkTest;

TEST_F(LinkMonitorTest, TransferOverALimitedLinkKeepsBothEndsBusy) {
  const std::unique_ptr<Transport> sender = create_transport({.link_bytes_per_second = 2e6});
  const std::unique_ptr<Transport> receiver = create_transport();
  const LinkMonitor send_monitor(*sender);
  const LinkMonitor receive_monitor(*receiver);
  measure_link_rate(*sender, get_address(*receiver), std::chrono::milliseconds(1500));
  pb::NodeLoad sender_load;
  pb::NodeLoad receiver_load;
  send_monitor.fill_load(sender_load);
  receive_monitor.fill_load(receiver_load);
  EXPECT_GT(sender_load.send().busy_seconds(), sender_load.receive().busy_seconds());
  EXPECT_GT(receiver_load.receive().busy_seconds(), receiver_load.send().busy_seconds());
  EXPECT_GT(receiver_load.receive().bytes(), 0);
}

TEST(TransferSamplerTest, BackPressureIsNoTransfer) {
  using asio::ip::tcp;
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  tcp::socket sender(context);
  sender.connect(acceptor.local_endpoint());
  const tcp::socket receiver = acceptor.accept();
  sender.non_blocking(true);
  const std::string bytes(kMiB, 'x');
  std::uint64_t byte_count = 0;
  TransferSampler sampler;
  const Clock::time_point now = Clock::now();
  EXPECT_TRUE(poll_until([&] {
    std::error_code error;
    while (!error) byte_count += sender.write_some(asio::buffer(bytes), error);
    return !sampler.complete_sample({}, sender.native_handle(), byte_count, now).is_sending;
  }));
}

TEST(TransferSamplerTest, ConnectionToADeadPeerStopsCounting) {
  TransferSampler sampler;
  const TransferSample pending{.is_sending = true, .is_receiving = true};
  const Clock::time_point now = Clock::now();
  EXPECT_TRUE(sampler.complete_sample(pending, /*descriptor=*/-1, 100, now).is_receiving);
  EXPECT_FALSE(sampler.complete_sample(pending, /*descriptor=*/-1, 100, now + std::chrono::minutes(1)).is_receiving);
}

}  // namespace
}  // namespace pipesort::net
