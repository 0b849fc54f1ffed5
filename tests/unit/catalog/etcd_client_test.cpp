#include "catalog/etcd_client.h"

#include <gtest/gtest.h>

#include <future>

#include "catalog/compaction.h"
#include "catalog/database_size.h"
#include "catalog/etcd_process.h"
#include "catalog/etcd_proxy.h"
#include "util/error.h"

namespace pipesort::catalog {
namespace {

constexpr Seconds kTimeout{10};

class EtcdClientTest : public testing::Test {
 protected:
  EtcdEntry create_guard() { return client.create(options.prefix + "guard", "", client.create_lease(kLeaseTtl)); }

  static constexpr std::chrono::seconds kLeaseTtl{60};
  CatalogOptions options = EtcdProcess::get_shared().make_options();
  EtcdClient client{options.etcd, kTimeout};
  const std::string key = options.prefix + "key";
};

TEST_F(EtcdClientTest, RepeatedTransactionHasNoEffect) {
  const EtcdEntry guard = create_guard();
  const EtcdEntry next_guard = client.write_if_unchanged(guard, {EtcdOperation::make_put(key, "first")}).value();
  EXPECT_EQ(next_guard.version, guard.version + 1);
  EXPECT_EQ(next_guard.lease_id, guard.lease_id);
  client.write_if_unchanged(next_guard, {EtcdOperation::make_put(key, "second")});
  EXPECT_EQ(client.write_if_unchanged(guard, {EtcdOperation::make_put(key, "first")})->version, guard.version + 2);
  EXPECT_EQ(client.get(key)->value, "second");
}

TEST_F(EtcdClientTest, RecreatedGuardWithEqualVersionRejectsTransaction) {
  const EtcdEntry old_guard = create_guard();
  client.revoke_lease(old_guard.lease_id);
  ASSERT_EQ(create_guard().version, old_guard.version);
  client.write_if_unchanged(old_guard, {EtcdOperation::make_put(key, "value")});
  EXPECT_FALSE(client.get(key));
}

TEST_F(EtcdClientTest, DatabaseSizeIsReportedWithoutAQuota) {
  // The proxy does not forward /metrics, which has the quota.
  const EtcdProxy proxy(options, [](const std::string&, httplib::Response&) {});
  std::promise<DatabaseSize> first_size;
  std::once_flag once;
  const std::jthread watcher([&](const std::stop_token& stop) {
    const auto on_size = [&](DatabaseSize size) { std::call_once(once, [&] { first_size.set_value(size); }); };
    watch_database_size(proxy.get_options().etcd, on_size, stop);
  });
  std::future<DatabaseSize> future = first_size.get_future();
  ASSERT_EQ(future.wait_for(3 * kTimeout), std::future_status::ready);
  const DatabaseSize size = future.get();
  EXPECT_GT(size.used_bytes, 0);
  EXPECT_FALSE(size.quota_bytes);
}

TEST_F(EtcdClientTest, RevokedLeaseCannotBeRenewed) {
  const std::int64_t lease_id = client.create_lease(kLeaseTtl);
  EXPECT_TRUE(client.renew_lease(lease_id));
  client.revoke_lease(lease_id);
  client.revoke_lease(lease_id);
  EXPECT_FALSE(client.renew_lease(lease_id));
}

TEST_F(EtcdClientTest, ScanReadsOneRevision) {
  EtcdEntry guard = create_guard();
  std::vector<EtcdOperation> puts;
  for (std::size_t index = 0; index < EtcdClient::kMaxOperationCount; ++index) {
    puts.push_back(EtcdOperation::make_put(key + std::to_string(index), "value"));
  }
  guard = client.write_if_unchanged(guard, puts).value();
  std::size_t entry_count = 0;
  client.scan(key, [&](const EtcdEntry&) {
    if (++entry_count == 1) client.write_if_unchanged(guard, {EtcdOperation::make_delete_range(key, key + "z")});
  });
  EXPECT_EQ(entry_count, puts.size());
  EXPECT_FALSE(client.get(key + "99"));
}

TEST_F(EtcdClientTest, OversizedRequestIsRefused) {
  EXPECT_THROW(client.write_if_unchanged(create_guard(), {EtcdOperation::make_put(key, std::string(3'000'000, 'x'))}),
               RefusedError);
}

TEST_F(EtcdClientTest, UnreachableEndpointIsSkipped) {
  const EtcdEntry guard = create_guard();
  const EtcdOptions two_endpoints{{reserve_loopback_address(), options.etcd.endpoints[0]}, options.etcd.credentials};
  EXPECT_TRUE(EtcdClient(two_endpoints, kTimeout).get(guard.key));
  EXPECT_EQ(*two_endpoints.last_answering_index, 1);
}

TEST_F(EtcdClientTest, CredentialsOfAnotherClusterAreRejectedInBothDirections) {
  const TemporaryDirectory directory;
  const net::Credentials other = net::create_credentials(directory.get_path() / "credentials");
  EtcdOptions with_other_ca = options.etcd;
  with_other_ca.credentials.ca_path = other.ca_path;
  EXPECT_THROW(EtcdClient(with_other_ca, kTimeout).get(key), UnavailableError);
  EtcdOptions with_other_certificate{options.etcd.endpoints, other};
  with_other_certificate.credentials.ca_path = options.etcd.credentials.ca_path;
  EXPECT_THROW(EtcdClient(with_other_certificate, kTimeout).get(key), UnavailableError);
}

TEST_F(EtcdClientTest, CompactionDiscardsHistoryAndKeepsValues) {
  const EtcdEntry guard = create_guard();
  client.write_if_unchanged(guard, {EtcdOperation::make_put(key, "value")});
  const std::jthread compaction(
      [&](const std::stop_token& stop) { run_compaction(options.etcd, Seconds(0.05), stop); });
  EtcdGateway gateway(options.etcd, kTimeout);
  EXPECT_TRUE(poll_until([&] {
    try {
      gateway.post("kv/range", {{"key", "AA=="}, {"revision", guard.create_revision}});
      return false;
    } catch (const RefusedError&) {
      return true;
    }
  }));
  EXPECT_EQ(client.get(key)->value, "value");
}

TEST_F(EtcdClientTest, MemberThatCannotReturnALargeCatalogIsNotUsed) {
  for (const auto& test_case : std::map<std::string, bool>{
           {"3.3.27", false}, {"3.4.3", false}, {"3.4.16", false}, {"3.4.17", true}, {"3.10.0-rc.1", true}}) {
    const EtcdProxy proxy(options, [&](const std::string& method, httplib::Response& response) {
      if (method == "maintenance/status") response.body = Json{{"version", test_case.first}}.dump();
    });
    const EtcdOptions both{{proxy.get_options().etcd.endpoints[0], options.etcd.endpoints[0]},
                           options.etcd.credentials};
    EtcdClient(both, kTimeout).get(key);
    EXPECT_EQ(*both.last_answering_index, test_case.second ? 0 : 1) << test_case.first;
    if (test_case.second) continue;
    EXPECT_THROW(EtcdClient(proxy.get_options().etcd, kTimeout).get(key), InvalidInputError) << test_case.first;
  }
}

TEST_F(EtcdClientTest, RequestsContinueWhenTheConnectionIsReplaced) {
  const EtcdEntry guard = create_guard();
  for (int index = 0; index < 1001; ++index) ASSERT_TRUE(client.get(guard.key));
}

}  // namespace
}  // namespace pipesort::catalog
