#include "catalog/etcd_catalog_store.h"

#include <gtest/gtest.h>

#include <random>

#include "catalog/catalog_backup.h"
#include "catalog/catalog_format.h"
#include "catalog/etcd_process.h"
#include "catalog/etcd_proxy.h"
#include "proto/catalog_store.pb.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::catalog {
namespace {

std::string generate_bytes(std::size_t size, std::uint32_t seed) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, std::mt19937(seed));
  return bytes;
}

class EtcdCatalogStoreTest : public testing::Test {
 protected:
  std::unique_ptr<Leadership> elect() { return LeaderElection(options, "a").try_campaign(); }

  void commit_in_new_term(const CatalogEntries& puts, const std::vector<std::string>& deletes = {}) {
    EtcdCatalogStore(options, *elect()).commit(puts, deletes);
  }

  CatalogEntries load_in_new_term() { return EtcdCatalogStore(options, *elect()).load(); }

  CatalogSnapshot read_snapshot() {
    return read_catalog_snapshot(client, CatalogCipher(options.etcd.credentials), options.prefix);
  }

  bool is_stored_in_plain_text(const std::string& text) {
    bool is_found = false;
    client.scan(options.prefix,
                [&](const EtcdEntry& entry) { is_found |= entry.value.find(text) != std::string::npos; });
    return is_found;
  }

  // Stores `value` in format version 1. A value above 1 KiB becomes one page.
  void put_plain_text(const std::string& key, const std::string& value) {
    pb::StoredValue stored;
    stored.set_format_version(1);
    stored.set_crc32(compute_crc32(value));
    std::vector<EtcdOperation> puts;
    if (value.size() <= kKiB) {
      stored.set_content(value);
    } else {
      stored.set_page_generation("0000000000000001-0000000000000001");
      puts.push_back(EtcdOperation::make_put(
          options.prefix + "pages/" + key + '\0' + stored.page_generation() + "/00000000", value));
    }
    puts.push_back(EtcdOperation::make_put(options.prefix + "entries/" + key, stored.SerializeAsString()));
    client.write_if_unchanged(elect()->get_leader_entry(), puts);
  }

  std::size_t count_stored_bytes() {
    std::size_t size = 0;
    client.scan(options.prefix, [&](const EtcdEntry& entry) { size += entry.value.size(); });
    return size;
  }

  // Deposes the leader after `transaction_count` transactions. Returns whether the commit had finished by then.
  bool commit_until_deposed(const CatalogEntries& puts, const std::vector<std::string>& deletes,
                            int transaction_count) {
    const std::unique_ptr<Leadership> leadership = elect();
    const EtcdProxy proxy(options, [&](const std::string& method, httplib::Response&) {
      if (method == "kv/txn" && --transaction_count == 0) client.revoke_lease(leadership->get_leader_entry().lease_id);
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
  const EtcdProxy proxy(options, [&](const std::string& method, httplib::Response& response) {
    if (method == "kv/txn" && ++transaction_count % 2 == 1) response.status = 503;
  });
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
    const CatalogSnapshot snapshot = read_snapshot();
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

TEST_F(EtcdCatalogStoreTest, TooManyRequestsIsRetriedButAFullDatabaseEndsTheTerm) {
  const std::unique_ptr<Leadership> leadership = elect();
  std::atomic<const char*> next_error = R"({"error":"etcdserver: too many requests","code":8})";
  const EtcdProxy proxy(options, [&](const std::string& method, httplib::Response& response) {
    if (method != "kv/txn" || next_error == nullptr) return;
    response.status = 429;
    response.body = next_error.exchange(nullptr);
  });
  EtcdCatalogStore store(proxy.get_options(), *leadership);
  store.commit({{"key", "value"}}, {});
  EXPECT_EQ(store.load().at("key"), "value");
  next_error = R"({"error":"etcdserver: mvcc: database space exceeded","code":8})";
  EXPECT_THROW(store.commit({{"key", "value"}}, {}), LeadershipLost);
}

TEST_F(EtcdCatalogStoreTest, InlineValuesPagesAndPendingChangesAreEncrypted) {
  const std::string secret = "4111111111111111";
  CatalogEntries entries{{"large", generate_bytes(kMiB, 1) + secret}};
  for (int index = 0; index < 100; ++index) entries[std::to_string(index)] = secret;
  const std::unique_ptr<Leadership> leadership = elect();
  const EtcdProxy proxy(options,
                        [&](const std::string&, httplib::Response&) { EXPECT_FALSE(is_stored_in_plain_text(secret)); });
  EtcdCatalogStore(proxy.get_options(), *leadership).commit(entries, {});
  EXPECT_TRUE(read_catalog(options) == entries);
}

TEST_F(EtcdCatalogStoreTest, PlainTextCatalogOpensWholeAndIsEncryptedByTheLoad) {
  const std::string secret = "4111111111111111";
  CatalogEntries entries{{"paged", generate_bytes(2 * kKiB, 1) + secret}, {"empty", ""}, {"deleted", secret}};
  for (int index = 0; index < 70; ++index) entries[std::to_string(index)] = secret;
  for (const auto& [key, value] : entries) put_plain_text(key, value);
  put_plain_text(kPendingChangeKey, serialize_change({{"0", "new " + secret}}, {"deleted"}));
  entries.erase("deleted");
  entries["0"] = "new " + secret;
  ASSERT_TRUE(is_stored_in_plain_text(secret));

  EXPECT_TRUE(read_catalog(options) == entries);
  EXPECT_TRUE(load_in_new_term() == entries);
  EXPECT_FALSE(is_stored_in_plain_text(secret));
  EXPECT_TRUE(read_snapshot().entries == entries);
  EXPECT_TRUE(read_snapshot().outdated_keys.empty());
}

TEST_F(EtcdCatalogStoreTest, LoadAfterARotationMakesTheOldTokenUseless) {
  const CatalogEntries entries{{"key", "value"}};
  commit_in_new_term(entries);
  const CatalogOptions old_options = options;
  net::Credentials& credentials = options.etcd.credentials;
  credentials.accepted_tokens = {credentials.token = std::string(64, 'a')};
  EXPECT_THROW(load_in_new_term(), InvalidInputError);
  credentials.retired_tokens = {old_options.etcd.credentials.token};
  EXPECT_EQ(load_in_new_term(), entries);
  credentials.retired_tokens.clear();
  EXPECT_EQ(load_in_new_term(), entries);
  EXPECT_THROW(read_catalog(old_options), InvalidInputError);
}

}  // namespace
}  // namespace pipesort::catalog
