#include "net/transport/socket_options.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "util/file_descriptor.h"

namespace pipesort::net {
namespace {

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
    std::array<char, 16> name{};
    socklen_t size = name.size();
    ASSERT_EQ(getsockopt(descriptor.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size), 0);
    EXPECT_EQ(name.data(), expected_name);
  }
}

}  // namespace
}  // namespace pipesort::net
