#include "catalog/catalog_backup.h"

#include <gtest/gtest.h>

#include <fstream>

#include "catalog/etcd_catalog_store.h"
#include "catalog/etcd_process.h"
#include "catalog/etcd_proxy.h"
#include "io/small_file.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::catalog {
namespace {

const CatalogEntries kEntries{{"a", std::string("\0\xff", 2)}, {"b", "value"}};
const CatalogCipher kBackupCipher({.token = std::string(64, 'a')});

TEST(CatalogBackupTest, FileIsPrivateAndEncryptedAndPreservesEntries) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "backup";
  write_backup_file(path, kBackupCipher, kEntries);
  EXPECT_EQ(read_backup_file(path, kBackupCipher), kEntries);
  EXPECT_EQ(io::read_small_file(path).find("value"), std::string::npos);
  EXPECT_THROW(read_backup_file(path, CatalogCipher({.token = std::string(64, 'b')})), InvalidInputError);
  EXPECT_EQ(static_cast<mode_t>(std::filesystem::status(path).permissions()), io::kPrivateFileMode);
}

TEST(CatalogBackupTest, EveryTruncationAndBitFlipIsRefused) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "backup";
  write_backup_file(path, kBackupCipher, kEntries);
  const std::string original = io::read_small_file(path);
  for (std::size_t offset = 0; offset < original.size(); ++offset) {
    std::ofstream(path) << original.substr(0, offset);
    EXPECT_THROW(read_backup_file(path, kBackupCipher), InvalidInputError) << "size=" << offset;
    std::string altered = original;
    altered[offset] ^= 2;
    std::ofstream(path) << altered;
    EXPECT_THROW(read_backup_file(path, kBackupCipher), InvalidInputError) << "offset=" << offset;
  }
}

TEST(CatalogBackupTest, OnlyAnEmptyCatalogWithoutLeaderIsFilled) {
  const CatalogOptions options = EtcdProcess::get_shared().make_options();
  std::unique_ptr<Leadership> leadership = LeaderElection(options, "a").try_campaign();
  EXPECT_THROW(fill_empty_catalog(options, kEntries), RefusedError);
  leadership.reset();
  fill_empty_catalog(options, kEntries);
  EXPECT_THROW(fill_empty_catalog(options, {{"c", "value"}}), RefusedError);
  EXPECT_EQ(read_catalog(options), kEntries);
}

TEST(CatalogBackupTest, FileOfSeveralPartsIsRefusedWithoutItsLastPart) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "backup";
  // NOLINTNEXTLINE(bugprone-string-constructor): the value is meant to be large.
  const CatalogEntries entries{{"a", std::string(17 * kMiB, 'a')}, {"b", "value"}};
  write_backup_file(path, kBackupCipher, entries);
  EXPECT_TRUE(read_backup_file(path, kBackupCipher) == entries);
  std::ifstream file(path);
  std::string line;
  std::getline(std::getline(file, line), line);
  std::filesystem::resize_file(path, static_cast<std::size_t>(file.tellg()) + std::stoul(line));
  EXPECT_THROW(read_backup_file(path, kBackupCipher), InvalidInputError);
}

TEST(CatalogBackupTest, InterruptedRestoreIsRefusedByLeadersAndCanBeRepeated) {
  const CatalogOptions options = EtcdProcess::get_shared().make_options();
  CatalogEntries entries;
  for (int index = 0; index < 300; ++index) entries[std::to_string(index)] = "value";
  int transaction_count = 0;
  const EtcdProxy proxy(options, [&](const std::string& method, httplib::Response& response) {
    if (method == "kv/txn" && ++transaction_count == 4) response.status = 400;
  });
  EXPECT_THROW(fill_empty_catalog(proxy.get_options(), entries), UnavailableError);
  EXPECT_THROW(EtcdCatalogStore(options, *LeaderElection(options, "a").try_campaign()).load(), InvalidInputError);
  EXPECT_THROW(read_catalog(options), InvalidInputError);
  fill_empty_catalog(options, kEntries);
  EXPECT_EQ(read_catalog(options), kEntries);
}

TEST(CatalogBackupTest, RestoreWaitsForTheLeaseOfAKilledRestore) {
  const CatalogOptions options = EtcdProcess::get_shared().make_options();
  EtcdClient client(options.etcd, options.election_timeout);
  client.create(options.prefix + "leader", "restore-killed", client.create_lease(std::chrono::seconds(2)));
  CatalogOptions restore_options = options;
  restore_options.election_timeout = std::chrono::seconds(30);
  fill_empty_catalog(restore_options, kEntries);
  EXPECT_EQ(read_catalog(options), kEntries);
}

}  // namespace
}  // namespace pipesort::catalog
