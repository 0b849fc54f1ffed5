#include "catalog/etcd_catalog_store.h"

#include <gtest/gtest.h>
#include <httplib.h>

#include <random>

#include "catalog/catalog_backup.h"
#include "catalog/catalog_format.h"
#include "catalog/etcd_process.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::catalog {
namespace {

std::string generate_bytes(std::size_t size, std::uint32_t seed) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, std::mt19937(seed));
  return bytes;
}

// Forwards requests to etcd. `intercept` runs after each transaction, and returns true to lose its response.
class EtcdProxy {
 public:
  EtcdProxy(const CatalogOptions& options, std::function<bool()> intercept)
      : options_(options),
        gateway_(options.etcd, Seconds(10)),
        server_(options.etcd.credentials.certificate_path.c_str(), options.etcd.credentials.key_path.c_str()) {
    server_.Post("/v3/(.*)", [this, intercept = std::move(intercept)](const auto& request, auto& response) {
      const std::lock_guard lock(mutex_);
      response.body = gateway_.post(request.matches[1], Json::parse(request.body)).dump();
      if (request.matches[1] == "kv/txn" && intercept()) response.status = 503;
    });
    server_.set_tcp_nodelay(true);
    options_.etcd.endpoints = {{"127.0.0.1", static_cast<std::uint16_t>(server_.bind_to_any_port("127.0.0.1"))}};
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
  }
  ~EtcdProxy() { server_.stop(); }

  const CatalogOptions& get_options() const { return options_; }

 private:
  CatalogOptions options_;
  std::mutex mutex_;
  EtcdGateway gateway_;
  httplib::SSLServer server_;
  std::jthread thread_;
};

class EtcdCatalogStoreTest : public testing::Test {
 protected:
  std::unique_ptr<Leadership> elect() { return LeaderElection(options, "a").try_campaign(); }

  void commit_in_new_term(const CatalogEntries& puts, const std::vector<std::string>& deletes = {}) {
    EtcdCatalogStore(options, *elect()).commit(puts, deletes);
  }

  CatalogEntries load_in_new_term() { return EtcdCatalogStore(options, *elect()).load(); }

  std::size_t count_stored_bytes() {
    std::size_t size = 0;
    client.scan(options.prefix, [&](const EtcdEntry& entry) { size += entry.value.size(); });
    return size;
  }

  // Deposes the leader after `transaction_count` transactions. Returns whether the commit had finished by then.
  bool commit_until_deposed(const CatalogEntries& puts, const std::vector<std::string>& deletes,
                            int transaction_count) {
    const std::unique_ptr<Leadership> leadership = elect();
    const EtcdProxy proxy(options, [&] {
      if (--transaction_count == 0) client.revoke_lease(leadership->get_leader_entry().lease_id);
      return false;
    });
    try {
      EtcdCatalogStore(proxy.get_options(), *leadership).commit(puts, deletes);
      return true;
    } catch (const LeadershipLost&) {
      return false;
    }
  }

  CatalogOptions options = EtcdProcess::get_shared().make_options();
  EtcdClient client{options.etcd, Seconds(10)};
};

TEST_F(EtcdCatalogStoreTest, RandomCommitsMatchAMap) {
  const std::vector<std::string> keys = {"a", "a/", "a/b", "a0", "jobs/é", std::string(1024, 'k')};
  const std::vector<std::size_t> sizes = {0, 1, 2, 3, 1000, 512 * kKiB, 512 * kKiB + 1};
  std::mt19937 random(7);
  CatalogEntries expected_entries;
  for (int term = 0; term < 4; ++term) {
    const std::unique_ptr<Leadership> leadership = elect();
    EtcdCatalogStore store(options, *leadership);
    for (int index = 0; index < 4; ++index) {
      const std::string& deleted_key = keys[random() % keys.size()];
      CatalogEntries puts;
      while (puts.size() < 2)
        puts[keys[random() % keys.size()]] = generate_bytes(sizes[random() % sizes.size()], index);
      store.commit(puts, {deleted_key, deleted_key});
      expected_entries.erase(deleted_key);
      for (const auto& [key, value] : puts) expected_entries[key] = value;
    }
    ASSERT_TRUE(store.load() == expected_entries) << "term=" << term;
  }
}

TEST_F(EtcdCatalogStoreTest, OverwritingOrDeletingLargeValueFreesItsPages) {
  commit_in_new_term({{"key", generate_bytes(3 * kMiB, 1)}});
  commit_in_new_term({{"key", generate_bytes(kMiB, 2)}});
  EXPECT_NEAR(count_stored_bytes(), kMiB, 100);
  commit_in_new_term({}, {"key"});
  EXPECT_EQ(count_stored_bytes(), 0);
}

TEST_F(EtcdCatalogStoreTest, CommitWithLostResponsesSucceeds) {
  const std::unique_ptr<Leadership> leadership = elect();
  int transaction_count = 0;
  const EtcdProxy proxy(options, [&] { return ++transaction_count % 2 == 1; });
  EtcdCatalogStore store(proxy.get_options(), *leadership);
  const CatalogEntries entries{{"large", generate_bytes(kMiB, 1)}, {"small", "value"}};
  store.commit(entries, {});
  EXPECT_TRUE(store.load() == entries);
  EXPECT_EQ(client.get(options.prefix + "leader")->version, 3) << "one increment for the pages, and one for the keys";
}

TEST_F(EtcdCatalogStoreTest, CommitInterruptedAfterAnyTransactionIsAtomicAndLeavesNoOrphans) {
  const CatalogEntries old_entries{{"deleted", "old"}, {"large", "old"}};
  CatalogEntries new_entries{{"large", generate_bytes(kMiB, 1)}};
  for (int index = 0; index < 130; ++index) new_entries["key-" + std::to_string(index)] = "new";
  int rolled_back_count = 0;
  int rolled_forward_count = 0;
  for (int transaction_count = 1;; ++transaction_count) {
    options = EtcdProcess::get_shared().make_options();
    commit_in_new_term(old_entries);
    if (commit_until_deposed(new_entries, {"deleted"}, transaction_count)) break;
    const CatalogEntries backup = read_catalog(options);
    ASSERT_TRUE(backup == old_entries || backup == new_entries) << "transaction_count=" << transaction_count;
    ++(backup == old_entries ? rolled_back_count : rolled_forward_count);
    EXPECT_TRUE(load_in_new_term() == backup);
    const CatalogSnapshot snapshot = read_catalog_snapshot(client, options.prefix);
    EXPECT_TRUE(snapshot.entries == backup);
    EXPECT_TRUE(snapshot.orphan_page_keys.empty());
  }
  EXPECT_GT(rolled_back_count, 0);
  EXPECT_GT(rolled_forward_count, 1);
}

TEST_F(EtcdCatalogStoreTest, MissingPageIsReportedAsCorruption) {
  commit_in_new_term({{"key", generate_bytes(kMiB, 1)}});
  std::string page_key;
  client.scan(options.prefix + "pages/", [&](const EtcdEntry& entry) { page_key = entry.key; });
  client.write_if_unchanged(elect()->get_leader_entry(), {EtcdOperation::make_delete(page_key)});
  EXPECT_THROW(load_in_new_term(), CorruptionError);
}

}  // namespace
}  // namespace pipesort::catalog
