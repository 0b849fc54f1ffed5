#include "net/transport/link_monitor.h"

#include <linux/filter.h>

#include <asio/ip/tcp.hpp>
#include <future>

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

// The socket drops all incoming packets while `is_lossy`.
void set_socket_loss(int descriptor, bool is_lossy) {
  sock_filter instruction{.code = BPF_RET | BPF_K, .k = is_lossy ? 0 : UINT32_MAX};
  const sock_fprog program{.len = 1, .filter = &instruction};
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
}

// The same for all sockets of this process with the local `port`.
void set_port_loss(std::uint16_t port, bool is_lossy) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    sockaddr_in address{};
    socklen_t size = sizeof(address);
    getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size);
    if (address.sin_family == AF_INET && ntohs(address.sin_port) == port) set_socket_loss(descriptor, is_lossy);
  }
}

TEST_F(LinkMonitorTest, EndedStallExtendsTheSendersTimeouts) {
  const std::unique_ptr<Transport> sender = create_transport({.link_bytes_per_second = 2e6});
  const std::unique_ptr<Transport> receiver = create_transport();
  const LinkMonitor monitor(*sender);
  const std::future<double> transfer = std::async(
      std::launch::async, [&] { return measure_link_rate(*sender, get_address(*receiver), std::chrono::seconds(3)); });
  ASSERT_TRUE(poll_until([&] { return receiver->get_link_usage().bytes_received > 64 * kKiB; }));
  set_port_loss(receiver->get_listen_address().port, true);
  std::this_thread::sleep_for(std::chrono::seconds(3));
  set_port_loss(receiver->get_listen_address().port, false);
  EXPECT_TRUE(poll_until([&] { return sender->get_delay_monitor().get_extended_timeout(Seconds(10)) > Seconds(15); }));
}

struct SocketPair {
  SocketPair() {
    asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
    sender.connect(acceptor.local_endpoint());
    acceptor.accept(receiver);
    sender.non_blocking(true);
  }

  void set_loss(bool is_lossy) { set_socket_loss(receiver.native_handle(), is_lossy); }

  bool is_in_backoff() {
    tcp_info info{};
    socklen_t size = sizeof(info);
    getsockopt(sender.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return info.tcpi_retransmits > 0;
  }

  asio::io_context context;
  asio::ip::tcp::socket sender{context};
  asio::ip::tcp::socket receiver{context};
};

TEST(TransferSamplerTest, StallIsReportedOnlyWhenThePeerEndsIt) {
  SocketPair sockets;
  sockets.set_loss(true);
  const std::size_t byte_count = sockets.sender.write_some(asio::buffer("lost"));
  TransferSampler sampler;
  const Clock::time_point start_time = Clock::now();
  const auto take_sample = [&](Clock::time_point time) {
    return sampler.complete_sample({}, sockets.sender.native_handle(), byte_count, time);
  };
  ASSERT_TRUE(poll_until([&] { return sockets.is_in_backoff(); }));
  take_sample(start_time);
  const Clock::time_point end_time = start_time + std::chrono::seconds(30);
  EXPECT_EQ(take_sample(end_time).ended_stall.count(), 0);
  sockets.set_loss(false);
  EXPECT_TRUE(poll_until([&] { return take_sample(end_time).ended_stall == end_time - start_time; }));
  EXPECT_EQ(take_sample(end_time).ended_stall.count(), 0);
}

TEST(TransferSamplerTest, ConnectionInBackoffIsNoTransfer) {
  SocketPair sockets;
  sockets.set_loss(true);
  const std::size_t byte_count = sockets.sender.write_some(asio::buffer(std::string(kMiB, 'x')));
  ASSERT_TRUE(poll_until([&] { return sockets.is_in_backoff(); }));
  TransferSampler sampler;
  const Clock::time_point start_time = Clock::now();
  EXPECT_TRUE(sampler.complete_sample({}, sockets.sender.native_handle(), byte_count, start_time).is_sending);
  const Clock::time_point end_time = start_time + std::chrono::seconds(2);
  EXPECT_FALSE(sampler.complete_sample({}, sockets.sender.native_handle(), byte_count, end_time).is_sending);
}

TEST(TransferSamplerTest, UnacknowledgedControlFramesAreNoTransfer) {
  SocketPair sockets;
  sockets.sender.set_option(asio::ip::tcp::no_delay(true));
  sockets.set_loss(true);
  TransferSampler sampler;
  std::uint64_t byte_count = 0;
  const auto is_sending = [&] {
    return sampler.complete_sample({}, sockets.sender.native_handle(), byte_count, Clock::now()).is_sending;
  };
  for (int index = 0; index < 5; ++index) byte_count += sockets.sender.write_some(asio::buffer("grant"));
  EXPECT_FALSE(is_sending());
  byte_count += sockets.sender.write_some(asio::buffer(std::string(16 * kKiB, 'x')));
  EXPECT_TRUE(is_sending());
}

TEST(TransferSamplerTest, BackPressureIsNoTransfer) {
  SocketPair sockets;
  asio::ip::tcp::socket& sender = sockets.sender;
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
