#include "coordinator/leader/job_identity.h"
#include "coordinator/simulation/cluster_test.h"
#include "coordinator/store/catalog.h"

namespace pipesort::coordinator::simulation {
namespace {

pb::Manifest make_manifest_of_release_041(const std::string& job_id,
                                          const std::vector<std::string>& contained_job_ids) {
  pb::Manifest manifest;
  manifest.mutable_header()->set_job_id(job_id);
  manifest.mutable_contained_job_ids()->Assign(contained_job_ids.begin(), contained_job_ids.end());
  return manifest;
}

TEST(StoredAttemptTest, DatasetOfRelease041IsReplacedOnlyIfAnAttemptHasWrittenIt) {
  pb::JobRecord retry;
  retry.set_base_job_id("night");
  EXPECT_TRUE(is_replaced_by_retry(make_manifest_of_release_041("night", {}), retry));
  EXPECT_TRUE(is_replaced_by_retry(make_manifest_of_release_041("night.2", {"night"}), retry));
  EXPECT_FALSE(is_replaced_by_retry(make_manifest_of_release_041("night.2", {"night", "night.2"}), retry));
  EXPECT_FALSE(is_replaced_by_retry(make_manifest_of_release_041("night.2", {}), retry));
  retry.set_succeeded_attempt_id("night.2");
  EXPECT_TRUE(is_replaced_by_retry(make_manifest_of_release_041("night.2", {}), retry));
}

using StoredJobTest = ClusterTest;

TEST_F(StoredJobTest, UnfinishedPutOfRelease041ReplacesAnEarlierDataset) {
  generate_input(/*replica_count=*/1);
  pb::JobRequest request;
  request.set_job_id("load");
  request.mutable_put()->set_name("input");
  request.mutable_put()->set_record_size(kRecordSize);
  request.mutable_put()->set_replace(true);
  get_leader().submit_job(request);
  const pb::PutCommitRequest commit = cluster_.upload_files("load", {4});
  get_leader().commit_put("load", commit);
  cluster_.stop_leader(1);

  auto& entry = *cluster_.store.entries.find(make_catalog_key(kJobPrefix, "load"));
  auto record = parse_catalog_entry<pb::JobRecord>(entry);
  record.clear_has_current_bindings();
  record.clear_replaced_dataset_id();
  entry.second = record.SerializeAsString();
  EXPECT_EQ(cluster_.wait_for_job("load").state(), pb::JobStatus::succeeded);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
