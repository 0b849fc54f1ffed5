#include "coordinator/leader/job_descriptor.h"
#include "coordinator/simulation/cluster_test.h"
#include "util/name.h"

namespace pipesort::coordinator::simulation {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class JobQueueTest : public ClusterTest {
 protected:
  JobQueueTest() : ClusterTest(make_options()) { generate_input(/*replica_count=*/1); }

  static CoordinatorOptions make_options() {
    CoordinatorOptions options = make_short_timeouts();
    options.max_finished_job_count = 5;
    options.max_tombstone_count = 3;
    return options;
  }

  std::string submit_put(const std::string& name) {
    pb::JobRequest request;
    request.mutable_put()->set_name(name);
    request.mutable_put()->set_record_size(kRecordSize);
    return get_leader().submit_job(request).job_id();
  }
};

TEST_F(JobQueueTest, SameJobIdReturnsTheEarlierResultAfterFailover) {
  const pb::JobRequest request = make_sort_request("nightly", "input", "output");
  const pb::JobStatus first = cluster_.run_job(request);
  cluster_.stop_leader(0);
  cluster_.step();
  const pb::JobStatus second = get_leader().submit_job(request);
  EXPECT_EQ(second.state(), pb::JobStatus::succeeded);
  EXPECT_EQ(second.checksum(), first.checksum());
  EXPECT_EQ(second.nodes_size(), kWorkerCount);
  EXPECT_THROW(get_leader().submit_job(make_sort_request("nightly", "input", "other")), RefusedError);
}

TEST_F(JobQueueTest, InvalidRequestsCreateNothing) {
  const catalog::CatalogEntries entries = cluster_.store.entries;
  EXPECT_THROW(get_leader().submit_job({}), InvalidInputError);
  EXPECT_THROW(get_leader().submit_job(make_sort_request("a", "missing", "output")), NotFoundError);
  EXPECT_THROW(get_leader().submit_job(make_sort_request("a", "input", "input")), RefusedError);
  EXPECT_THROW(get_leader().submit_job(make_sort_request("a/b", "input", "output")), InvalidInputError);
  for (const std::string& name : {std::string(), std::string("../x"), std::string("<b>"), std::string("a\nb"),
                                  std::string("-x"), std::string(kMaxNameSize + 1, 'x')}) {
    EXPECT_THROW(get_leader().submit_job(make_sort_request("a", "input", name)), InvalidInputError) << name;
  }
  pb::JobRequest request = make_sort_request("a", "input", "output");
  request.mutable_sort()->set_replica_count(kWorkerCount + 1);
  EXPECT_THROW(get_leader().submit_job(request), InvalidInputError);
  request.mutable_sort()->clear_replica_count();
  request.mutable_sort()->add_key()->set_length(kRecordSize + 1);
  EXPECT_THROW(get_leader().submit_job(request), InvalidInputError);
  EXPECT_EQ(cluster_.store.entries, entries);
}

TEST_F(JobQueueTest, HigherPriorityRunsFirst) {
  for (const auto& [job_id, priority] : {std::pair("running", 0), {"low", 0}, {"high", 5}, {"last", 0}}) {
    pb::JobRequest request = make_sort_request(job_id, "input", job_id);
    request.set_priority(priority);
    get_leader().submit_job(request);
  }
  cluster_.wait_for_job("last");
  std::map<std::int64_t, std::string> names_by_time;
  for (const pb::DatasetList list = get_leader().list_datasets(); const pb::DatasetStatus& dataset : list.datasets()) {
    names_by_time[dataset.created_unix_ms()] = dataset.name();
  }
  std::vector<std::string> names;
  names.reserve(names_by_time.size());
  for (const auto& entry : names_by_time) names.push_back(entry.second);
  EXPECT_THAT(names, ElementsAre("input", "running", "high", "low", "last"));
}

TEST_F(JobQueueTest, OnlyOneOfTwoJobsGetsAName) {
  get_leader().submit_job(make_sort_request("first", "input", "output"));
  EXPECT_THROW(get_leader().submit_job(make_sort_request("second", "input", "output")), RefusedError);

  const std::array put_ids = {submit_put("upload"), submit_put("upload")};
  const std::array commits = {cluster_.upload_files(put_ids[0], {4}), cluster_.upload_files(put_ids[1], {4})};
  get_leader().commit_put(put_ids[0], commits[0]);
  cluster_.wait_for_job(put_ids[0]);
  EXPECT_THROW(get_leader().commit_put(put_ids[1], commits[1]), Error);
  EXPECT_EQ(get_leader().get_manifest("upload").header().job_id(), put_ids[0]);
  EXPECT_EQ(get_leader().get_job_status(put_ids[1]).error().code(), static_cast<int>(ErrorCode::kRefused));
}

TEST_F(JobQueueTest, NewLeaderFinishesTheCommitOfAPut) {
  const std::string job_id = submit_put("upload");
  const pb::PutCommitRequest commit = cluster_.upload_files(job_id, {4, 4});
  get_leader().commit_put(job_id, commit);
  cluster_.stop_leader(1);
  EXPECT_EQ(cluster_.wait_for_job(job_id).state(), pb::JobStatus::succeeded);
}

TEST_F(JobQueueTest, CancelDeletesOutputOnlyBeforeTheCommit) {
  const std::size_t input_file_count = count_files();
  start_sort_until(pb::RoundProgress::sync);
  ASSERT_GT(count_files(), input_file_count);
  EXPECT_EQ(get_leader().cancel_job("sort").state(), pb::JobStatus::cancelled);
  cluster_.run_for(1);
  EXPECT_EQ(count_files(), input_file_count);

  cluster_.run_job(make_sort_request("again", "input", "output"));
  EXPECT_EQ(get_leader().cancel_job("again").state(), pb::JobStatus::succeeded);
  EXPECT_EQ(get_leader().get_manifest("output").header().job_id(), "again");
}

TEST_F(JobQueueTest, RefusalListsEachShortDiskAndStartsNothing) {
  // The output needs two failure domains, and only w0 has space.
  for (std::size_t index = 1; index < kWorkerCount; ++index) set_available_bytes(index, 1000 * index);
  cluster_.run_for(5);
  pb::JobRequest request = make_sort_request("sort", "input", "output");
  request.mutable_sort()->set_replica_count(2);
  EXPECT_THROW(get_leader().predict_sort(request.sort()), Error);
  const pb::JobStatus status = get_leader().submit_job(request);
  EXPECT_EQ(status.error().code(), static_cast<int>(ErrorCode::kRefused));
  EXPECT_THAT(status.error().message(),
              AllOf(HasSubstr("w1 disk 0"), HasSubstr("available_bytes=1000"), HasSubstr("w3 disk 1"),
                    HasSubstr("available_bytes=3000"), HasSubstr("required_bytes="), Not(HasSubstr("w0"))));
  EXPECT_TRUE(status.nodes().empty());
}

TEST_F(JobQueueTest, JobWaitsForSpaceThatIsBeingReclaimed) {
  cluster_.run_job(make_generate_request("old", 8, 1));
  for (std::size_t index = 0; index < kWorkerCount; ++index) set_available_bytes(index, 1000);
  cluster_.run_for(5);
  get_leader().remove_dataset("old");
  EXPECT_EQ(get_leader().submit_job(make_sort_request("sort", "input", "output")).state(), pb::JobStatus::queued);
  for (std::size_t index = 0; index < kWorkerCount; ++index) set_available_bytes(index, ModelDisk().available_bytes);
  EXPECT_EQ(cluster_.wait_for_job("sort").state(), pb::JobStatus::succeeded);
}

TEST_F(JobQueueTest, JobThatLacksSpaceIsRefusedAlthoughDeletionsContinue) {
  for (std::size_t index = 0; index < kWorkerCount; ++index) set_available_bytes(index, 1000);
  cluster_.run_for(5);
  get_leader().cancel_job(submit_put("upload"));
  ASSERT_EQ(get_leader().submit_job(make_sort_request("sort", "input", "output")).state(), pb::JobStatus::queued);
  for (int seconds = 0; seconds < 65 && !get_leader().is_job_finished("sort"); ++seconds) {
    get_leader().cancel_job(submit_put("upload"));
    cluster_.run_for(1);
  }
  EXPECT_EQ(get_leader().get_job_status("sort").error().code(), static_cast<int>(ErrorCode::kRefused));
}

TEST_F(JobQueueTest, DryRunChangesNothing) {
  const catalog::CatalogEntries entries = cluster_.store.entries;
  const pb::Prediction prediction = get_leader().predict_sort(make_sort_request("", "input", "output").sort());
  EXPECT_GT(prediction.seconds(), 0);
  EXPECT_EQ(prediction.node_count(), kWorkerCount);
  EXPECT_GE(prediction.reserved_bytes_per_node(), kRecordCount * kRecordSize / kWorkerCount);
  EXPECT_EQ(cluster_.store.entries, entries);
}

TEST_F(JobQueueTest, MissedDeadlineIsReportedAndDoesNotEndTheJob) {
  pb::JobRequest request = make_sort_request("late", "input", "late");
  request.set_deadline_seconds(0.01);
  EXPECT_TRUE(get_leader().submit_job(request).deadline_at_risk());
  EXPECT_EQ(cluster_.wait_for_job("late").state(), pb::JobStatus::succeeded);
  request = make_sort_request("early", "input", "early");
  request.set_deadline_seconds(1000);
  EXPECT_FALSE(get_leader().submit_job(request).deadline_at_risk());
}

TEST_F(JobQueueTest, DeadlineOfAQueuedJobCountsTheRunningJob) {
  pb::JobRequest request = make_sort_request("queued", "input", "queued");
  request.set_deadline_seconds(1.5 * get_leader().predict_sort(request.sort()).seconds());
  get_leader().submit_job(make_sort_request("running", "input", "running"));
  EXPECT_TRUE(get_leader().submit_job(request).deadline_at_risk());
  get_leader().cancel_job("running");
  EXPECT_FALSE(get_leader().get_job_status("queued").deadline_at_risk());
}

TEST_F(JobQueueTest, LargeJobsDoNotEvictJobIds) {
  const auto make_request = [](int index, char path_character) {
    pb::JobRequest request;
    request.set_job_id(fmt::format("put-{}", index));
    request.mutable_put()->set_name("upload");
    request.mutable_put()->set_record_size(kRecordSize);
    for (int count = 0; count < 1000; ++count)
      request.mutable_put()->add_source_paths(std::string(4000, path_character));
    return request;
  };
  for (int index = 0; index < 5; ++index)
    get_leader().cancel_job(get_leader().submit_job(make_request(index, 'a')).job_id());
  cluster_.stop_leader(0);
  cluster_.step();
  EXPECT_EQ(get_leader().submit_job(make_request(0, 'a')).state(), pb::JobStatus::cancelled);
  EXPECT_THROW(get_leader().submit_job(make_request(0, 'b')), RefusedError);
  std::size_t catalog_bytes = 0;
  for (const auto& [key, value] : cluster_.store.entries) catalog_bytes += value.size();
  EXPECT_LT(catalog_bytes, 9 * kMiB);
}

TEST_F(JobQueueTest, RetryFindsTheLatestAttemptAfterTheFirstIsForgotten) {
  pb::JobRequest request = make_sort_request("nightly", "input", "output");
  request.set_retry_failed(true);
  for (int count = 0; count < 6; ++count) get_leader().cancel_job(get_leader().submit_job(request).job_id());
  ASSERT_THROW(get_leader().get_job_status("~nightly~1"), NotFoundError);
  EXPECT_EQ(cluster_.run_job(request).attempt(), 7);
  EXPECT_EQ(get_leader().submit_job(request).attempt(), 7);
}

TEST_F(JobQueueTest, RequestThatIsSentAgainGetsItsOwnJob) {
  pb::JobRequest request = make_sort_request("nightly", "input", "output");
  request.set_retry_failed(true);
  request.set_submission_id(1);
  cluster_.run_job(request);
  get_leader().remove_dataset("output");
  EXPECT_EQ(get_leader().submit_job(request).attempt(), 1);
  request.set_submission_id(2);
  EXPECT_EQ(get_leader().submit_job(request).attempt(), 2);
}

TEST_F(JobQueueTest, CatalogStopsGrowing) {
  const auto replace_output = [this] {
    pb::JobRequest request = make_sort_request("", "input", "output");
    request.mutable_sort()->set_replace(true);
    for (int count = 0; count < 8; ++count) ASSERT_EQ(cluster_.run_job(request).state(), pb::JobStatus::succeeded);
    cluster_.run_for(1);
  };
  replace_output();
  const std::size_t key_count = cluster_.store.entries.size();
  replace_output();
  EXPECT_EQ(cluster_.store.entries.size(), key_count);
  EXPECT_EQ(get_leader().list_jobs().jobs_size(), 5);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
