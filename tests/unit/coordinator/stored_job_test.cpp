#include <gtest/gtest-spi.h>

#include "coordinator/leader/job_identity.h"
#include "coordinator/simulation/cluster_test.h"
#include "coordinator/store/catalog.h"
#include "coordinator/store/stored_manifest.h"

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

class MergeOfRelease041Test : public ClusterTest {
 protected:
  MergeOfRelease041Test() {
    generate_input(/*replica_count=*/1);
    cluster_.run_job(make_generate_request("feed", /*record_count=*/4, /*replica_count=*/1));
  }

  pb::JobStatus run_merge(const std::string& job_id) {
    pb::JobRequest request = make_sort_request(job_id, "input", "input");
    request.mutable_sort()->clear_input();
    request.mutable_sort()->add_inputs("input");
    request.mutable_sort()->add_inputs("feed");
    request.mutable_sort()->set_replace(true);
    return cluster_.run_job(request);
  }

  // Makes the next leader find what release 0.4.1 stores if "merge.2" is an attempt of "merge", and has been forgotten.
  void store_as_release_041() {
    pb::Manifest manifest = get_leader().get_manifest("input");
    manifest.mutable_header()->clear_requested_job_id();
    std::ranges::replace(*manifest.mutable_contained_job_ids(), std::string("merge.2"), std::string("merge"));
    cluster_.stop_leader(0);
    cluster_.store.entries.at(make_catalog_key(kDatasetPrefix, manifest.header().dataset_id())) =
        pack_manifest(manifest).SerializeAsString();
    cluster_.store.forget_job("merge.2");
    cluster_.run_until("a leader is elected", [this] { return cluster_.has_leader(); });
  }
};

TEST_F(MergeOfRelease041Test, LatestIsRefusedUnderTheIdOfItsAttempt) {
  ASSERT_EQ(run_merge("merge.2").state(), pb::JobStatus::succeeded);
  store_as_release_041();
  EXPECT_THROW(run_merge("merge.2"), RefusedError);
  ASSERT_EQ(run_merge("later").state(), pb::JobStatus::succeeded);
  EXPECT_THROW(run_merge("merge.2"), RefusedError);
}

// An expected failure: nothing that release 0.4.1 has stored shows the ID.
TEST_F(MergeOfRelease041Test, EarlierOneIsRefusedUnderTheIdOfItsAttempt) {
  ASSERT_EQ(run_merge("merge.2").state(), pb::JobStatus::succeeded);
  ASSERT_EQ(run_merge("later").state(), pb::JobStatus::succeeded);
  store_as_release_041();
  const auto repeat_merge = [this] { EXPECT_THROW(run_merge("merge.2"), RefusedError); };
  EXPECT_NONFATAL_FAILURE(repeat_merge(), "it throws nothing");
}

class QueuedMergeTest : public ClusterTest {
 protected:
  static constexpr int kMergeCount = 12;

  QueuedMergeTest() {
    generate_input(/*replica_count=*/1);
    for (int index = 0; index < kMergeCount; ++index) {
      pb::JobRequest request = make_sort_request(get_merge_id(index), "input", "input");
      request.mutable_sort()->set_replace(true);
      get_leader().submit_job(request);
    }
  }

  static std::string get_merge_id(int index) { return fmt::format("merge-{}", index); }
  auto& get_entry(int index) { return *cluster_.store.entries.find(make_catalog_key(kJobPrefix, get_merge_id(index))); }

  void restart_leader() {
    cluster_.stop_leader(0);
    cluster_.run_until("a leader is elected", [this] { return cluster_.has_leader(); });
  }
};

TEST_F(QueuedMergeTest, PublicationDoesNotRewriteTheWholeQueue) {
  cluster_.wait_for_job(get_merge_id(0));
  const std::string stored_record = get_entry(kMergeCount - 1).second;
  cluster_.wait_for_job(get_merge_id(3));
  EXPECT_EQ(get_entry(kMergeCount - 1).second, stored_record);
}

TEST_F(QueuedMergeTest, NewLeadersLoseNoMergeBesideCancelledOnes) {
  std::vector<std::string> expected_job_ids;
  for (int index = 0; index < kMergeCount; ++index) {
    if (index == 2 || index == 3 || index == 7) continue;
    ASSERT_EQ(cluster_.wait_for_job(get_merge_id(index)).state(), pb::JobStatus::succeeded);
    expected_job_ids.push_back(get_merge_id(index));
    if (index == 1) {
      for (const int cancelled_index : {7, 3, 2}) get_leader().cancel_job(get_merge_id(cancelled_index));
    }
    restart_leader();
  }
  EXPECT_THAT(get_leader().get_manifest("input").contained_job_ids(),
              testing::UnorderedElementsAreArray(expected_job_ids));
}

TEST_F(QueuedMergeTest, MergeOfRelease041OutlastsTwoLeaders) {
  // Release 0.4.1 keeps the generation of the submission pinned until the wait ends.
  const std::uint64_t lease_id = get_leader().acquire_lease("input", "").lease_id();
  auto record = parse_catalog_entry<pb::JobRecord>(get_entry(kMergeCount - 1));
  record.clear_has_current_bindings();
  cluster_.wait_for_job(get_merge_id(0));
  get_entry(kMergeCount - 1).second = record.SerializeAsString();
  restart_leader();
  get_leader().release_lease(lease_id);
  const std::string dataset_key = make_catalog_key(kDatasetPrefix, record.input_dataset_ids().at("input"));
  cluster_.run_until("the generation is deleted", [&] { return !cluster_.store.entries.contains(dataset_key); });
  restart_leader();
  EXPECT_EQ(cluster_.wait_for_job(get_merge_id(kMergeCount - 1)).state(), pb::JobStatus::succeeded);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
