#include <gtest/gtest-spi.h>

#include "coordinator/leader/job_identity.h"
#include "coordinator/simulation/cluster_test.h"
#include "coordinator/store/catalog.h"
#include "coordinator/store/stored_manifest.h"

namespace pipesort::coordinator::simulation {
namespace {

TEST(StoredAttemptTest, DatasetOfRelease041IsReplacedOnlyIfAnAttemptHasWrittenIt) {
  pb::JobRecord retry;
  retry.mutable_status()->set_job_id("night");
  retry.mutable_status()->mutable_request()->set_retry_failed(true);
  pb::DatasetHeader header;
  header.set_dataset_id(1);
  header.set_job_id("night");
  EXPECT_TRUE(is_own_output(header, retry));
  header.set_job_id("night.2");
  EXPECT_FALSE(is_own_output(header, retry));
  retry.set_succeeded_dataset_id(1);
  EXPECT_TRUE(is_own_output(header, retry));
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

class StoredMergeTest : public ClusterTest {
 protected:
  StoredMergeTest() {
    generate_input(/*replica_count=*/1);
    cluster_.run_job(make_generate_request("feed", /*record_count=*/4, /*replica_count=*/1));
  }

  static pb::JobRequest make_merge_request(const std::string& job_id) {
    pb::JobRequest request = make_sort_request(job_id, "input", "input");
    request.mutable_sort()->clear_input();
    request.mutable_sort()->add_inputs("input");
    request.mutable_sort()->add_inputs("feed");
    request.mutable_sort()->set_replace(true);
    return request;
  }

  pb::JobStatus run_merge(const std::string& job_id) { return cluster_.run_job(make_merge_request(job_id)); }

  void start_leader() {
    cluster_.run_until("a leader is elected", [this] { return cluster_.has_leader(); });
  }

  // Makes the next leader find what release 0.5.0 stores if the job "merge.2" is an attempt of "merge".
  void store_record_as_release_050() {
    cluster_.stop_leader(0);
    auto& entry = *cluster_.store.entries.find(make_catalog_key(kJobPrefix, "merge.2"));
    auto record = parse_catalog_entry<pb::JobRecord>(entry);
    record.clear_key();
    record.set_base_job_id("merge");
    record.mutable_status()->clear_attempt();
    record.mutable_status()->mutable_request()->set_retry_failed(true);
    entry.second = record.SerializeAsString();
    start_leader();
  }

  void store_manifest_and_forget_job(const pb::Manifest& manifest) {
    cluster_.stop_leader(0);
    cluster_.store.entries.at(make_catalog_key(kDatasetPrefix, manifest.header().dataset_id())) =
        pack_manifest(manifest).SerializeAsString();
    cluster_.store.forget_job("merge.2");
    start_leader();
  }

  // Makes the next leader find what release 0.4.1 stores if "merge.2" is an attempt of "merge", and has been forgotten.
  void store_as_release_041() {
    pb::Manifest manifest = get_leader().get_manifest("input");
    manifest.mutable_header()->clear_requested_job_id();
    std::ranges::replace(*manifest.mutable_contained_job_ids(), std::string("merge.2"), std::string("merge"));
    store_manifest_and_forget_job(manifest);
  }
};

TEST_F(StoredMergeTest, LatestOfRelease041IsRefusedUnderTheIdOfItsAttempt) {
  ASSERT_EQ(run_merge("merge.2").state(), pb::JobStatus::succeeded);
  store_as_release_041();
  EXPECT_THROW(run_merge("merge.2"), RefusedError);
  ASSERT_EQ(run_merge("later").state(), pb::JobStatus::succeeded);
  EXPECT_THROW(run_merge("merge.2"), RefusedError);
}

// An expected failure: nothing that release 0.4.1 has stored shows the ID.
TEST_F(StoredMergeTest, EarlierOneOfRelease041IsRefusedUnderTheIdOfItsAttempt) {
  ASSERT_EQ(run_merge("merge.2").state(), pb::JobStatus::succeeded);
  ASSERT_EQ(run_merge("later").state(), pb::JobStatus::succeeded);
  store_as_release_041();
  const auto repeat_merge = [this] { EXPECT_THROW(run_merge("merge.2"), RefusedError); };
  EXPECT_NONFATAL_FAILURE(repeat_merge(), "it throws nothing");
}

TEST_F(StoredMergeTest, RememberedAttemptOfRelease050AnswersBothOfItsIds) {
  ASSERT_EQ(run_merge("merge.2").state(), pb::JobStatus::succeeded);
  const std::uint64_t dataset_id = get_leader().get_manifest("input").header().dataset_id();
  store_record_as_release_050();
  for (const char* job_id : {"merge", "merge.2"}) {
    for (const pb::JobStatus& status : {run_merge(job_id), get_leader().get_job_status(job_id)}) {
      EXPECT_EQ(std::tuple(status.job_id(), status.attempt(), status.state()),
                std::tuple("merge", 2, pb::JobStatus::succeeded));
    }
  }
  EXPECT_EQ(get_leader().get_manifest("input").header().dataset_id(), dataset_id);
}

TEST_F(StoredMergeTest, ForgottenAttemptOfRelease050IsRefusedUnderBothOfItsIds) {
  ASSERT_EQ(run_merge("merge.2").state(), pb::JobStatus::succeeded);
  pb::Manifest manifest = get_leader().get_manifest("input");
  manifest.mutable_header()->set_requested_job_id("merge");
  manifest.set_contained_job_ids(0, "merge");
  manifest.add_contained_job_ids(fmt::format("merge.2/{:016x}", manifest.header().command_fingerprint()));
  store_manifest_and_forget_job(manifest);
  ASSERT_EQ(run_merge("later").state(), pb::JobStatus::succeeded);
  EXPECT_THROW(run_merge("merge"), RefusedError);
  EXPECT_THROW(run_merge("merge.2"), RefusedError);
}

TEST_F(StoredMergeTest, UnfinishedAttemptOfRelease050IsContainedUnderBothOfItsIds) {
  get_leader().submit_job(make_merge_request("merge.2"));
  store_record_as_release_050();
  ASSERT_EQ(cluster_.wait_for_job("merge").state(), pb::JobStatus::succeeded);
  store_manifest_and_forget_job(get_leader().get_manifest("input"));
  EXPECT_THROW(run_merge("merge"), RefusedError);
  EXPECT_THROW(run_merge("merge.2"), RefusedError);
}

TEST_F(StoredMergeTest, RetryOfACancelledAttemptOfRelease050IsContainedUnderThatAttemptsId) {
  get_leader().submit_job(make_merge_request("merge.2"));
  get_leader().cancel_job("merge.2");
  ASSERT_EQ(cluster_.wait_for_job("merge.2").state(), pb::JobStatus::cancelled);
  store_record_as_release_050();
  pb::JobRequest retry = make_merge_request("merge");
  retry.set_retry_failed(true);
  const pb::JobStatus status = cluster_.run_job(retry);
  ASSERT_EQ(std::pair(status.attempt(), status.state()), std::pair(3U, pb::JobStatus::succeeded));
  store_manifest_and_forget_job(get_leader().get_manifest("input"));
  EXPECT_THROW(run_merge("merge.2"), RefusedError);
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
