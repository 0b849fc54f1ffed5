#include "coordinator/core/client_table.h"
#include "coordinator/simulation/cluster_test.h"
#include "coordinator/store/catalog.h"

namespace pipesort::coordinator::simulation {
namespace {

class DamagedCatalogTest : public ClusterTest {
 protected:
  DamagedCatalogTest() { generate_input(/*replica_count=*/2); }
};

TEST_F(DamagedCatalogTest, EntryWithInvalidUtf8IsLoaded) {
  pb::ClientStatus client;
  client.set_name("analyst");
  client.set_revoked_unix_ms(7);
  client.add_read_prefixes("\xe9quipe-");
  cluster_.stop_leader(0);
  cluster_.store.entries[make_catalog_key(kClientPrefix, client.name())] = client.SerializeAsString();
  cluster_.run_for(1);
  const pb::ClientStatus loaded = get_leader().get_clients().list_clients().clients(0);
  EXPECT_EQ(loaded.read_prefixes(0), "\uFFFDquipe-");
  EXPECT_EQ(loaded.revoked_unix_ms(), 7);
}

TEST_F(DamagedCatalogTest, TruncatedEntryIsRejected) {
  EXPECT_THROW(parse_catalog_entry<pb::ClientStatus>({"client/analyst", "\x0a\x07xyz"}), CorruptionError);
}

TEST_F(DamagedCatalogTest, ResumedSortThatThrowsALogicErrorFailsAlone) {
  start_sort_until(pb::RoundProgress::exchange);
  cluster_.stop_leader(0);
  auto& entry = *cluster_.store.entries.find(make_catalog_key(kJobPrefix, "sort"));
  auto record = parse_catalog_entry<pb::JobRecord>(entry);
  record.clear_input_dataset_ids();
  entry.second = record.SerializeAsString();
  const pb::JobStatus status = cluster_.wait_for_job("sort");
  EXPECT_EQ(status.state(), pb::JobStatus::failed);
  EXPECT_TRUE(status.error().message().starts_with("internal error")) << status.error().message();
  EXPECT_EQ(cluster_.run_job(make_sort_request("next", "input", "output")).state(), pb::JobStatus::succeeded);
}

TEST_F(DamagedCatalogTest, IncompleteChangeEndsTheTerm) {
  CatalogWriter writer(cluster_.store);
  const auto stage_changes = [&] {
    writer.erase(kCatalogHeaderKey);
    throw CorruptionError("the manifest is invalid");
  };
  EXPECT_THROW(writer.stage_and_commit(stage_changes), catalog::LeadershipLost);
  EXPECT_TRUE(cluster_.store.entries.contains(kCatalogHeaderKey));
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
