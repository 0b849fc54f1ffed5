#include "catalog/leadership.h"

#include <gtest/gtest.h>

#include <csignal>

#include "catalog/etcd_catalog_store.h"
#include "catalog/etcd_process.h"

namespace pipesort::catalog {
namespace {

TEST(LeadershipTest, StandbyTakesOverAfterResignation) {
  const CatalogOptions options = EtcdProcess::get_shared().make_options();
  LeaderElection standby(options, "b");
  std::unique_ptr<Leadership> first = LeaderElection(options, "a").try_campaign();
  ASSERT_TRUE(first);
  const std::int64_t first_revision = first->get_leader_entry().create_revision;
  EXPECT_FALSE(standby.try_campaign());
  first.reset();
  const std::unique_ptr<Leadership> second = standby.try_campaign();
  ASSERT_TRUE(second);
  EXPECT_GT(second->get_leader_entry().create_revision, first_revision);
}

TEST(LeadershipTest, RestartedProcessReplacesAndFencesItsPredecessor) {
  const CatalogOptions options = EtcdProcess::get_shared().make_options();
  LeaderElection predecessor(options, "a");
  const std::unique_ptr<Leadership> first = predecessor.try_campaign();
  const std::unique_ptr<Leadership> second = LeaderElection(options, "a").try_campaign();
  ASSERT_TRUE(second);
  EXPECT_THROW(EtcdCatalogStore(options, *first).commit({{"key", "value"}}, {}), LeadershipLost);
  EXPECT_TRUE(EtcdCatalogStore(options, *second).load().empty());
  EXPECT_TRUE(poll_until([&] { return !first->is_valid(); }));
  EXPECT_FALSE(predecessor.try_campaign());
}

TEST(LeadershipTest, UnresponsiveEtcdEndsTermAndInterruptedCommitCannotFollowNextLoad) {
  const EtcdProcess etcd;
  CatalogOptions options = etcd.make_options();
  options.election_timeout = std::chrono::seconds(2);
  const std::unique_ptr<Leadership> first = LeaderElection(options, "a").try_campaign();
  EtcdCatalogStore first_store(options, *first);
  first_store.commit({{"a", "1"}, {"b", "1"}}, {});
  etcd.send_signal(SIGSTOP);
  EXPECT_THROW(first_store.commit({{"a", "2"}, {"b", "2"}}, {}), LeadershipLost);
  EXPECT_FALSE(first->is_valid());
  etcd.send_signal(SIGCONT);

  options.election_timeout = std::chrono::seconds(10);
  LeaderElection standby(options, "b");
  std::unique_ptr<Leadership> second;
  ASSERT_TRUE(poll_until([&] { return (second = standby.try_campaign()) != nullptr; }));
  EtcdCatalogStore second_store(options, *second);
  const CatalogEntries entries = second_store.load();
  EXPECT_EQ(entries.at("a"), entries.at("b"));
  EXPECT_THROW(first_store.commit({{"a", "3"}}, {}), LeadershipLost);
  EXPECT_EQ(second_store.load(), entries);
}

}  // namespace
}  // namespace pipesort::catalog
