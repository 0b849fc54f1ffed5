#include "net/transport/socket_options.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "util/file_descriptor.h"

namespace pipesort::net {
namespace {

std::string get_congestion_control(int descriptor) {
  std::array<char, 16> name{};
  socklen_t size = name.size();
  EXPECT_EQ(getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size), 0);
  return name.data();
}

TEST(SocketOptionsTest, OnlyBbrIsReplacedByCubic) {
  using Names = std::pair<std::string, std::string>;
  for (const auto& [initial_name, expected_name] : {Names("reno", "reno"), Names("bbr", "cubic")}) {
    const FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM, 0));
    for (const std::string& name : {expected_name, initial_name}) {
      if (setsockopt(descriptor.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) != 0) {
        GTEST_SKIP() << "the kernel does not offer " << name;
      }
    }
    avoid_bbr(descriptor.get());
    EXPECT_EQ(get_congestion_control(descriptor.get()), expected_name);
  }
}

// Exits with 0 if a socket of an unprivileged user does not keep BBR.
[[noreturn]] void replace_bbr_without_privileges(int descriptor) {
  constexpr uid_t kNobody = 65534;
  if (getuid() == 0 && setuid(kNobody) != 0) _exit(2);
  avoid_bbr(descriptor);
  _exit(get_congestion_control(descriptor) == "bbr" ? 1 : 0);
}

TEST(SocketOptionsDeathTest, UnprivilegedUserDoesNotKeepBbr) {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM, 0));
  if (setsockopt(descriptor.get(), IPPROTO_TCP, TCP_CONGESTION, "bbr", 3) != 0) {
    GTEST_SKIP() << "the kernel does not offer bbr";
  }
  EXPECT_EXIT(replace_bbr_without_privileges(descriptor.get()), testing::ExitedWithCode(0), "");
}

template <typename Value>
void set_option(const FileDescriptor& descriptor, int level, int name, const Value& value) {
  ASSERT_EQ(setsockopt(descriptor.get(), level, name, &value, sizeof(value)), 0);
}

std::uint64_t get_max_pacing_rate(const FileDescriptor& descriptor) {
  std::uint64_t rate = 0;
  socklen_t size = sizeof(rate);
  getsockopt(descriptor.get(), SOL_SOCKET, SO_MAX_PACING_RATE, &rate, &size);
  return rate;
}

constexpr int kSegmentSize = 200;

void connect_sockets(FileDescriptor& sender, FileDescriptor& receiver) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(bind(listener.get(), generic_address, size), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  ASSERT_EQ(getsockname(listener.get(), generic_address, &size), 0);
  sender = FileDescriptor(socket(AF_INET, SOCK_STREAM, 0));
  set_option(sender, IPPROTO_TCP, TCP_MAXSEG, kSegmentSize);
  ASSERT_EQ(connect(sender.get(), generic_address, size), 0);
  receiver = FileDescriptor(accept(listener.get(), nullptr, nullptr));
}

TEST(SocketOptionsTest, ClientNoticesAConnectionWhoseResetWasLost) {
  FileDescriptor client;
  FileDescriptor server;
  ASSERT_NO_FATAL_FAILURE(connect_sockets(client, server));
  set_socket_options(client.get(), /*is_channel_client=*/false);
  detect_half_open_connection(client.get());
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  set_option(client, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &drop_all});
  set_option(server, SOL_SOCKET, SO_LINGER, linger{1, 0});
  server = {};
  const auto get_receive_error = [&](time_t timeout_seconds) {
    set_option(client, SOL_SOCKET, SO_RCVTIMEO, timeval{timeout_seconds, 0});
    char byte = 0;
    return recv(client.get(), &byte, 1, 0) < 0 ? errno : 0;
  };
  ASSERT_EQ(get_receive_error(1), EAGAIN);
  set_option(client, SOL_SOCKET, SO_DETACH_FILTER, 0);
  EXPECT_EQ(get_receive_error(60), ECONNRESET);
}

TEST(SocketOptionsTest, PacingStartsOnlyAfterLosses) {
  FileDescriptor sender;
  FileDescriptor receiver;
  ASSERT_NO_FATAL_FAILURE(connect_sockets(sender, receiver));
  EXPECT_FALSE(try_start_pacing(sender.get()));
  EXPECT_EQ(get_max_pacing_rate(sender), UINT64_MAX);

  // Each transfer loses its initial window.
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  std::string bytes(10 * kSegmentSize, 'x');
  for (int attempt = 0; attempt < 20 && !try_start_pacing(sender.get()); ++attempt) {
    set_option(receiver, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &drop_all});
    ASSERT_EQ(send(sender.get(), bytes.data(), bytes.size(), 0), bytes.size());
    set_option(receiver, SOL_SOCKET, SO_DETACH_FILTER, 0);
    ASSERT_EQ(recv(receiver.get(), bytes.data(), bytes.size(), MSG_WAITALL), bytes.size());
  }
  EXPECT_LT(get_max_pacing_rate(sender), UINT64_MAX);
}

}  // namespace
}  // namespace pipesort::net
