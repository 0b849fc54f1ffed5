#include "coordinator/server/coordinator_config.h"

#include <gmock/gmock.h>

#include "io/small_file.h"
#include "temporary_directory.h"
#include "util/error.h"

namespace pipesort::coordinator {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class CoordinatorConfigTest : public testing::Test {
 protected:
  CoordinatorConfig load(const std::string& text) const {
    const std::filesystem::path path = directory.get_path() / "coordinator.toml";
    io::write_file_atomically(path, "credentials_directory = 'credentials'\n" + text);
    return load_coordinator_config(path);
  }

  const TemporaryDirectory directory;
  const net::Credentials credentials = net::create_credentials(directory.get_path() / "credentials");
  const std::string endpoints = "etcd_endpoints = ['127.0.0.1:1', '[::1]:2']\n";
};

TEST_F(CoordinatorConfigTest, ListenersDefaultToLoopback) {
  const CoordinatorConfig config = load(endpoints);
  EXPECT_EQ(net::format_address(config.listen_address), "127.0.0.1:7400");
  EXPECT_EQ(net::format_address(config.api_address), "127.0.0.1:7401");
  EXPECT_EQ(config.catalog.etcd.endpoints.size(), 2);
}

TEST_F(CoordinatorConfigTest, WildcardApiAddressIsAdvertisedUnderTheHostName) {
  EXPECT_EQ(load(endpoints + "api_address = '10.0.0.1:9'").advertised_api_address, (net::Address{"10.0.0.1", 9}));
  EXPECT_EQ(load(endpoints + "api_address = '[::]:9'").advertised_api_address, (net::Address{net::get_host_name(), 9}));
  EXPECT_THROW(load(endpoints + "advertised_api_address = '0.0.0.0:9'"), InvalidInputError);
}

TEST_F(CoordinatorConfigTest, DurationsTakeUnits) {
  const CoordinatorConfig config =
      load(endpoints + "election_timeout = '2500ms'\nrepair_delay = '2m'\ncompaction_interval = '0'\n");
  EXPECT_EQ(config.catalog.election_timeout.count(), 3);
  EXPECT_EQ(config.options.repair_delay_seconds, 120);
  EXPECT_EQ(config.compaction_interval.count(), 0);
}

TEST_F(CoordinatorConfigTest, InvalidValuesAreRefusedByKey) {
  EXPECT_THAT([&] { load(""); }, ThrowsMessage<InvalidInputError>(HasSubstr("etcd_endpoints")));
  for (const std::string line : {"election_timeout = '1s'", "failure_timeout = '0'", "catalog_prefix = '/a'",
                                 "api_address = 'localhost'", "max_round_count = 0", "failure_timout = '5s'"}) {
    EXPECT_THAT([&] { load(endpoints + line); },
                ThrowsMessage<InvalidInputError>(HasSubstr(line.substr(0, line.find(' ')))));
  }
}

}  // namespace
}  // namespace pipesort::coordinator
