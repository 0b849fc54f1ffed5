#include "net/transport/address.h"

#include <gtest/gtest.h>

#include "util/error.h"

namespace pipesort::net {
namespace {

TEST(AddressTest, FormatInvertsParse) {
  for (const char* const text : {"node-7.example.com:7001", "10.0.0.1:0", "[fd00::1]:65535"}) {
    EXPECT_EQ(format_address(parse_address(text)), text);
  }
  EXPECT_EQ(parse_address("[::1]:80").host, "::1");
}

TEST(AddressTest, RejectsMalformedText) {
  for (const char* const text :
       {"", "host", "host:", ":80", "[]:80", "[[]]:80", "[a:80", "host:65536", "host:-1", "host:8o", "::1:80"}) {
    EXPECT_THROW(parse_address(text), InvalidInputError) << text;
  }
}

TEST(AddressTest, OnlyLoopbackMayOmitTls) {
  for (const char* const host : {"localhost", "127.0.0.1", "127.9.8.7", "::1"}) {
    EXPECT_FALSE(is_tls_required(host, /*force_tls=*/false)) << host;
    EXPECT_TRUE(is_tls_required(host, /*force_tls=*/true)) << host;
  }
  for (const char* const host : {"0.0.0.0", "::", "128.0.0.1", "127.example.com", "localhost.example.com"}) {
    EXPECT_TRUE(is_tls_required(host, /*force_tls=*/false)) << host;
  }
}

}  // namespace
}  // namespace pipesort::net
