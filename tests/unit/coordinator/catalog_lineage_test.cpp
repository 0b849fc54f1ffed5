#include "coordinator/core/catalog_lineage.h"
#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

// An identity of an etcd process is its member's letter and the number of its start.
class CatalogLineageTest : public ClusterTest {
 protected:
  CatalogLineageTest() {
    generate_input(/*replica_count=*/2);
    const std::uint64_t catalog_id = read_catalog_header(cluster_.store.entries).catalog_id();
    for (std::size_t index = 0; index < kWorkerCount; ++index)
      cluster_.get_worker(index).known_leaders.emplace_back().set_catalog_id(catalog_id);
    observe_etcd({"a1", "b1", "c1"});
  }

  void observe_etcd(std::set<std::string> identities) {
    get_leader().get_lineage().observe_etcd_processes({std::move(identities), /*member_count=*/3});
  }

  void replace_leader() {
    cluster_.stop_leader(/*outage_seconds=*/0);
    cluster_.run_until("a leader is elected", [this] { return cluster_.has_leader(); });
  }

  void lose_leader_and_most_workers() {
    for (std::size_t index = 1; index < kWorkerCount; ++index) cluster_.stop_worker(index);
    replace_leader();
  }

  void wait_for_failure_timeout() { cluster_.run_for(2 * make_short_timeouts().failure_timeout_seconds); }

  bool has_current_tokens() {
    try {
      get_leader().get_lineage().require_current_tokens();
      return true;
    } catch (const UnavailableError&) {
      return false;
    }
  }
};

TEST_F(CatalogLineageTest, OneWorkerSufficesAfterTheFailureTimeoutIfMostEtcdMembersHaveKeptRunning) {
  lose_leader_and_most_workers();
  observe_etcd({"a1", "b1"});
  cluster_.run_for(make_short_timeouts().failure_timeout_seconds / 2);
  EXPECT_FALSE(has_current_tokens());
  wait_for_failure_timeout();
  EXPECT_TRUE(has_current_tokens());
}

TEST_F(CatalogLineageTest, NoLeaderServesTokensAfterARestartOfMostEtcdMembers) {
  for (int term_index = 0; term_index < 2; ++term_index) {
    term_index == 0 ? lose_leader_and_most_workers() : replace_leader();
    observe_etcd({"a1"});
    observe_etcd({"a1", "b2", "c2"});
    wait_for_failure_timeout();
    EXPECT_FALSE(has_current_tokens()) << term_index;
  }
}

TEST_F(CatalogLineageTest, WorkerThatWasDownUnderThePreviousLeaderSufficesForNoLaterOne) {
  cluster_.stop_worker(0);
  wait_for_failure_timeout();
  lose_leader_and_most_workers();
  cluster_.restart_worker(0);
  for (int term_index = 0; term_index < 2; ++term_index) {
    observe_etcd({"a1", "b1", "c1"});
    wait_for_failure_timeout();
    ASSERT_EQ(get_leader().list_nodes().nodes(0).state(), pb::NodeStatus::up);
    EXPECT_FALSE(has_current_tokens()) << term_index;
    replace_leader();
  }
}

TEST_F(CatalogLineageTest, WorkerThatKnowsNoLeaderDoesNotSuffice) {
  cluster_.get_worker(0).known_leaders.clear();
  lose_leader_and_most_workers();
  observe_etcd({"a1", "b1", "c1"});
  wait_for_failure_timeout();
  EXPECT_FALSE(has_current_tokens());
}

TEST_F(CatalogLineageTest, LeadersFollowARollingRestartOfEtcd) {
  observe_etcd({"a2", "b1", "c1"});
  observe_etcd({"a2"});
  lose_leader_and_most_workers();
  observe_etcd({"a2", "b2", "c1"});
  wait_for_failure_timeout();
  replace_leader();
  observe_etcd({"a2", "b2", "c2"});
  wait_for_failure_timeout();
  EXPECT_TRUE(has_current_tokens());
}

TEST_F(CatalogLineageTest, HalfOfTheWorkersConfirmARestartedEtcdForLaterLeaders) {
  replace_leader();
  observe_etcd({"a2", "b2", "c2"});
  wait_for_failure_timeout();
  lose_leader_and_most_workers();
  observe_etcd({"a2", "b2", "c2"});
  wait_for_failure_timeout();
  EXPECT_TRUE(has_current_tokens());
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
