#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

using testing::HasSubstr;

pb::JobRequest make_urgent_sort(int priority, double deadline_seconds) {
  pb::JobRequest request = make_sort_request("urgent", "input", "urgent");
  request.set_priority(priority);
  request.set_deadline_seconds(deadline_seconds);
  return request;
}

class JobForecastTest : public ClusterTest {
 protected:
  JobForecastTest() : ClusterTest(make_short_timeouts(), kSlowDiskBytesPerSecond) {
    generate_input(/*replica_count=*/1);
  }

  pb::JobStatus get_status(const std::string& job_id) { return get_leader().get_job_status(job_id); }

  void fail_over() {
    cluster_.stop_leader(0);
    cluster_.step();
  }

  // Starts job "sort", and runs until it waits for the input of the stopped worker 1.
  void start_waiting_sort(double deadline_seconds) {
    cluster_.stop_worker(1);
    pb::JobRequest request = make_sort_request("sort", "input", "output");
    request.set_deadline_seconds(deadline_seconds);
    get_leader().submit_job(request);
    cluster_.run_until("the job waits", [&] { return get_status("sort").phase() == "waiting_for_input"; });
  }
};

TEST_F(JobForecastTest, QueuedJobCountsAllJobsAheadOfIt) {
  double total_seconds = get_leader().submit_job(make_sort_request("running", "input", "running")).remaining_seconds();
  const double last_seconds =
      get_leader().submit_job(make_sort_request("last", "input", "last")).prediction().seconds();
  for (pb::JobRequest request : {make_sort_request("a", "input", "a"), make_generate_request("b", kRecordCount, 1)}) {
    request.set_priority(1);
    const pb::JobStatus status = get_leader().submit_job(request);
    ASSERT_GT(status.prediction().seconds(), 0);
    EXPECT_DOUBLE_EQ(status.remaining_seconds(), total_seconds += status.prediction().seconds());
  }
  EXPECT_DOUBLE_EQ(get_status("last").remaining_seconds(), total_seconds + last_seconds);
  EXPECT_FALSE(get_status("last").remaining_is_lower_bound());
  const pb::JobList list = get_leader().list_jobs();
  EXPECT_DOUBLE_EQ(std::ranges::find(list.jobs(), "last", &pb::JobStatus::job_id)->remaining_seconds(),
                   total_seconds + last_seconds);

  pb::JobRequest repair;
  repair.mutable_repair();
  repair.set_priority(1);
  get_leader().submit_job(repair);
  EXPECT_TRUE(get_status("last").remaining_is_lower_bound());
}

TEST_F(JobForecastTest, JobThatWaitsForInputHasNoSlack) {
  start_waiting_sort(/*deadline_seconds=*/1e6);
  EXPECT_TRUE(get_status("sort").deadline_at_risk());
  EXPECT_TRUE(get_status("sort").remaining_is_lower_bound());
  EXPECT_TRUE(get_leader().submit_job(make_sort_request("next", "input", "next")).remaining_is_lower_bound());
  cluster_.restart_worker(1);
  cluster_.run_until("the job goes on", [&] { return get_status("sort").phase() != "waiting_for_input"; });
  EXPECT_FALSE(get_status("sort").deadline_at_risk());
  EXPECT_FALSE(get_status("sort").remaining_is_lower_bound());
}

TEST_F(JobForecastTest, RemainingTimeOfAStalledJobIsALowerBound) {
  get_leader().submit_job(make_sort_request("sort", "input", "output"));
  cluster_.run_until("the job advances", [&] { return get_status("sort").progress() > 0.1; });
  EXPECT_FALSE(get_status("sort").remaining_is_lower_bound());
  for (std::size_t index = 0; index < kWorkerCount; ++index) cluster_.get_worker(index).is_hung = true;
  cluster_.run_for(make_short_timeouts().failure_timeout_seconds + 2);
  EXPECT_GT(get_status("sort").remaining_seconds(), 0);
  EXPECT_TRUE(get_status("sort").remaining_is_lower_bound());
}

TEST_F(JobForecastTest, ProgressOfASortDoesNotFallAfterALossOrGrowDuringAWait) {
  get_leader().submit_job(make_sort_request("sort", "input", "output"));
  double progress = 0;
  const auto run_until_phase = [&](const std::string& phase) {
    cluster_.run_until("the phase is reached", [&] {
      const pb::JobStatus status = get_status("sort");
      EXPECT_GE(status.progress(), std::exchange(progress, status.progress()));
      return status.phase() == phase;
    });
  };
  cluster_.run_until("the job advances", [&] { return get_status("sort").progress() > 0; });
  cluster_.stop_worker(1);
  run_until_phase("waiting_for_input");
  cluster_.run_for(3);
  EXPECT_EQ(get_status("sort").progress(), progress);
  cluster_.restart_worker(1);
  run_until_phase("commit");
  EXPECT_LT(progress, 1);
}

TEST_F(JobForecastTest, ProgressOfASortSurvivesAFailoverAndAPreemption) {
  get_leader().submit_job(make_sort_request("sort", "input", "output"));
  cluster_.run_until("progress is stored", [&] { return cluster_.store.find_job("sort")->status().progress() > 0; });
  const double stored_progress = cluster_.store.find_job("sort")->status().progress();
  fail_over();
  EXPECT_GE(get_status("sort").progress(), stored_progress);
  cluster_.run_until("progress grows", [&] { return get_status("sort").progress() > stored_progress; });
  get_leader().submit_job(make_urgent_sort(1, 0.001));
  cluster_.run_until("the sort is preempted", [&] { return get_status("sort").state() == pb::JobStatus::queued; });
  EXPECT_GT(get_status("sort").progress(), stored_progress);
}

TEST(GenerateProgressTest, EncodingOfParityIsMostOfTheProgress) {
  SimulatedCluster cluster(/*seed=*/1, /*worker_count=*/6);
  pb::JobRequest request = make_generate_request("input", 96, 0);
  request.mutable_generate()->set_parity(true);
  const std::string job_id = cluster.get_leader().submit_job(request).job_id();
  const auto get_progress_in_phase = [&](const std::string& phase) {
    cluster.run_until("the phase is reached",
                      [&] { return cluster.get_leader().get_job_status(job_id).phase() == phase; });
    return cluster.get_leader().get_job_status(job_id).progress();
  };
  EXPECT_LE(get_progress_in_phase("encode"), 0.4);
  EXPECT_GE(get_progress_in_phase("commit"), 0.6);
}

TEST_F(JobForecastTest, FailedJobKeepsItsAdviceAcrossAFailover) {
  start_waiting_sort(/*deadline_seconds=*/1e6);
  ASSERT_EQ(cluster_.wait_for_job("sort").state(), pb::JobStatus::failed);
  fail_over();
  EXPECT_THAT(get_status("sort").advice(), HasSubstr("bring back the workers"));
  EXPECT_FALSE(get_status("sort").deadline_at_risk());
}

TEST_F(JobForecastTest, LackOfSpaceHasItsOwnAdviceAndACancellationNone) {
  get_leader().submit_job(make_sort_request("cancelled", "input", "output"));
  EXPECT_EQ(get_leader().cancel_job("cancelled").advice(), "");
  for (std::size_t index = 0; index < kWorkerCount; ++index) set_available_bytes(index, 1000);
  cluster_.run_for(5);
  EXPECT_THAT(cluster_.run_job(make_sort_request("sort", "input", "output")).advice(), HasSubstr("free disk space"));
}

TEST_F(JobForecastTest, LatenessAndPredictionSurviveFailovers) {
  const double predicted_seconds = get_leader().submit_job(make_urgent_sort(0, 0.01)).prediction().seconds();
  ASSERT_GT(predicted_seconds, 0);
  fail_over();
  cluster_.wait_for_job("urgent");
  fail_over();
  const pb::JobStatus status = get_status("urgent");
  EXPECT_DOUBLE_EQ(status.lateness_seconds(), status.elapsed_seconds() - 0.01);
  EXPECT_EQ(status.prediction().seconds(), predicted_seconds);
  EXPECT_EQ(status.record_size(), kRecordSize);
}

class PreemptionTest : public JobForecastTest, public testing::WithParamInterface<pb::RoundProgress::Phase> {};

TEST_P(PreemptionTest, PreemptedSortIsQueuedUnlessItHasAllRecordsAndSucceeds) {
  const std::size_t input_file_count = count_files();
  start_sort_until(GetParam());
  get_leader().submit_job(make_urgent_sort(1, 0.001));
  cluster_.run_until("the urgent job runs", [&] { return get_status("urgent").state() == pb::JobStatus::running; });
  const bool was_sealed = GetParam() > pb::RoundProgress::exchange;
  EXPECT_EQ(get_status("sort").state(), was_sealed ? pb::JobStatus::succeeded : pb::JobStatus::queued);
  fail_over();
  EXPECT_EQ(cluster_.wait_for_job("urgent").state(), pb::JobStatus::succeeded);
  EXPECT_EQ(get_leader().is_job_finished("sort"), was_sealed);
  const pb::JobStatus status = cluster_.wait_for_job("sort");
  EXPECT_EQ(status.state(), pb::JobStatus::succeeded);
  EXPECT_EQ(get_counter(status, "job_preempted"), 1);
  get_leader().remove_dataset("output");
  get_leader().remove_dataset("urgent");
  cluster_.run_until("only the input is left", [&] { return count_files() == input_file_count; });
}

INSTANTIATE_TEST_SUITE_P(Phases, PreemptionTest,
                         testing::Values(pb::RoundProgress::exchange, pb::RoundProgress::merge,
                                         pb::RoundProgress::sync));

TEST_F(JobForecastTest, PreemptionNeedsADeadlineAtRiskAndAHigherPriority) {
  for (const auto& [priority, deadline_seconds] : {std::pair(0, 0.001), {1, 0}, {1, 1000}}) {
    pb::JobRequest request = make_urgent_sort(priority, deadline_seconds);
    request.set_job_id("");
    const std::string running_id = get_leader().submit_job(make_sort_request("", "input", "output")).job_id();
    const pb::JobStatus status = get_leader().submit_job(request);
    EXPECT_EQ(status.state(), pb::JobStatus::queued);
    get_leader().cancel_job(status.job_id());
    EXPECT_EQ(get_counter(get_leader().cancel_job(running_id), "job_preempted"), 0);
  }
}

TEST_F(JobForecastTest, PreemptedRepairAndGenerateSucceed) {
  pb::JobRequest repair;
  repair.mutable_repair()->set_scrub(true);
  for (const pb::JobRequest& request : {repair, make_generate_request("other", kRecordCount, 2)}) {
    const std::string job_id = get_leader().submit_job(request).job_id();
    pb::JobRequest urgent = make_urgent_sort(1, 0.001);
    urgent.set_job_id("");
    urgent.mutable_sort()->set_replace(true);
    EXPECT_EQ(cluster_.run_job(urgent).state(), pb::JobStatus::succeeded);
    const pb::JobStatus status = cluster_.wait_for_job(job_id);
    EXPECT_EQ(status.state(), pb::JobStatus::succeeded);
    EXPECT_EQ(get_counter(status, "job_preempted"), 1);
  }
}

TEST(PutPreemptionTest, PutKeepsItsUploadAndEncodesAfterTheJobWithADeadline) {
  SimulatedCluster cluster(/*seed=*/1, /*worker_count=*/6);
  cluster.run_job(make_generate_request("input", 96, 1));
  pb::JobRequest request;
  request.mutable_put()->set_name("upload");
  request.mutable_put()->set_record_size(kRecordSize);
  request.mutable_put()->set_parity(true);
  const std::string job_id = cluster.get_leader().submit_job(request).job_id();
  cluster.get_leader().commit_put(job_id, cluster.upload_files(job_id, {4, 4, 4, 4, 4, 4}));
  cluster.run_until("the put encodes", [&] { return cluster.get_leader().get_job_status(job_id).phase() == "encode"; });
  EXPECT_EQ(cluster.get_leader().submit_job(make_urgent_sort(1, 0.001)).state(), pb::JobStatus::running);
  EXPECT_EQ(cluster.get_leader().get_job_status(job_id).phase(), "waiting_to_encode");
  EXPECT_EQ(cluster.wait_for_job(job_id).state(), pb::JobStatus::succeeded);
  EXPECT_EQ(cluster.get_leader().get_job_status("urgent").state(), pb::JobStatus::succeeded);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
