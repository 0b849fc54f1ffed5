#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

using testing::AllOf;
using testing::HasSubstr;

// The checked catalog compares every published output with the stable sort of its input.
class SortRecoveryTest : public ClusterTest {
 protected:
  pb::JobStatus expect_success() {
    pb::JobStatus status = cluster_.wait_for_job("sort");
    EXPECT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
    return status;
  }

  void expect_failure(const testing::Matcher<std::string>& message_matcher) {
    const pb::JobStatus status = cluster_.wait_for_job("sort");
    EXPECT_EQ(status.state(), pb::JobStatus::failed);
    EXPECT_THAT(status.error().message(), message_matcher);
    EXPECT_THROW(get_leader().get_manifest("output"), NotFoundError);
  }
};

TEST_F(SortRecoveryTest, FaultFreeSortReportsPhasesAndNodes) {
  generate_input(2);
  get_leader().submit_job(make_sort_request("sort", "input", "output"));
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(status.recovery_round_count(), 0);
  EXPECT_EQ(status.checksum(), get_leader().list_datasets().datasets(0).checksum());
  std::uint64_t output_record_count = 0;
  for (const pb::JobNodeStatus& node : status.nodes()) output_record_count += node.output_record_count();
  EXPECT_EQ(output_record_count, kRecordCount);
  double phase_seconds = 0;
  for (const auto& [phase, seconds] : status.phases()) phase_seconds += seconds;
  EXPECT_DOUBLE_EQ(phase_seconds, status.elapsed_seconds());
  for (const char* phase : {"sample", "exchange", "commit"}) EXPECT_TRUE(status.phases().contains(phase)) << phase;
}

TEST_F(SortRecoveryTest, FailoverInMidRoundRedoesNothing) {
  generate_input(1);
  start_sort_until(pb::RoundProgress::exchange);
  cluster_.stop_leader(/*outage_seconds=*/3 * kFailureTimeoutSeconds);
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(get_counter(status, "round_resumed"), 1);
  EXPECT_EQ(status.recovery_round_count(), 0);
}

TEST_F(SortRecoveryTest, LossOfAMemberCostsOneRound) {
  generate_input(2);
  cluster_.world.broken_links = {{1, 2}};
  start_sort_until(pb::RoundProgress::exchange);
  cluster_.stop_worker(2);
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(get_counter(status, "round_truncated"), 1);
  EXPECT_EQ(status.recovery_round_count(), 1);
}

TEST_F(SortRecoveryTest, PersistentPairPartitionEvictsOneMemberOnce) {
  generate_input(2);
  cluster_.world.broken_links = {{0, 3}};
  pb::JobRequest request = make_sort_request("sort", "input", "output");
  request.mutable_sort()->set_replica_count(1);
  get_leader().submit_job(request);
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(get_counter(status, "member_evicted"), 1);
  EXPECT_EQ(status.recovery_round_count(), 1);
}

TEST_F(SortRecoveryTest, IsolatedWorkerCostsAReplicaButNotTheJob) {
  generate_input(kWorkerCount);
  cluster_.world.broken_links = {{0, 3}, {1, 3}, {2, 3}};
  get_leader().submit_job(make_sort_request("sort", "input", "output"));
  EXPECT_EQ(get_counter(expect_success(), "dataset_degraded"), 1);
}

TEST_F(SortRecoveryTest, OnlyHolderThatReturnsInTimeJoinsTheNextRound) {
  generate_input(1);
  start_sort_until(pb::RoundProgress::sample);
  cluster_.stop_worker(2);
  cluster_.run_until("the job waits",
                     [&] { return get_leader().get_job_status("sort").phase() == "waiting_for_input"; });
  cluster_.restart_worker(2);
  expect_success();
}

TEST_F(SortRecoveryTest, MissingInputFailsNamingWorkerAndFiles) {
  generate_input(1);
  start_sort_until(pb::RoundProgress::sample);
  cluster_.stop_worker(2);
  expect_failure(AllOf(HasSubstr("input_wait"), HasSubstr("worker w2 is down"), HasSubstr(".dat")));
}

TEST_F(SortRecoveryTest, WorkerWithManyCorruptReplicasCostsOneAttempt) {
  generate_input(2);
  for (ModelDisk& disk : cluster_.get_worker(1).disks) disk.corrupt_file_ids = disk.datasets.begin()->second.file_ids;
  get_leader().submit_job(make_sort_request("sort", "input", "output"));
  EXPECT_EQ(get_counter(expect_success(), "bad_replica"), 1);
}

TEST_F(SortRecoveryTest, WorkerThatCannotMergeStillServesItsInput) {
  generate_input(1);
  pb::JobRequest request = make_sort_request("sort", "input", "output");
  request.mutable_sort()->set_replica_count(1);
  get_leader().submit_job(request);
  ModelWorker& worker = cluster_.get_worker(1);
  worker.are_writes_failing = true;
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(status.nodes(1).output_record_count(), 0);
  EXPECT_LE(status.recovery_round_count(), 2);
}

TEST_F(SortRecoveryTest, WorkerThatCannotMergeStillServesTheInputOfAProtectedSort) {
  generate_input(1);
  get_leader().submit_job(make_sort_request("sort", "input", "output"));
  cluster_.get_worker(1).are_writes_failing = true;
  EXPECT_LE(expect_success().recovery_round_count(), 2);
  const pb::Manifest manifest = get_leader().get_manifest("output");
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const auto& file : partition.files()) {
      EXPECT_EQ(file.replicas_size(), 2);
      for (const auto& replica : file.replicas()) EXPECT_NE(replica.worker(), "w1");
    }
  }
}

TEST_F(SortRecoveryTest, DrainingWorkerGetsNoOutput) {
  generate_input(1);
  get_leader().set_node_draining("w0", true);
  const std::size_t file_count = cluster_.get_worker(0).count_files();
  pb::JobRequest request = make_sort_request("sort", "input", "output");
  request.mutable_sort()->set_replica_count(2);
  get_leader().submit_job(request);
  expect_success();
  EXPECT_EQ(cluster_.get_worker(0).count_files(), file_count);
}

TEST_F(SortRecoveryTest, FaultInEveryRoundReachesTheRoundLimit) {
  generate_input(1);
  for (const auto& worker : cluster_.world.workers) worker->are_writes_failing = true;
  get_leader().submit_job(make_sort_request("sort", "input", "output"));
  expect_failure(AllOf(HasSubstr("round_count=16"), HasSubstr("no replica could be written")));
}

TEST_F(SortRecoveryTest, HungTaskReachesTheNoProgressTimeout) {
  generate_input(1);
  cluster_.get_worker(3).is_hung = true;
  get_leader().submit_job(make_sort_request("sort", "input", "output"));
  expect_failure(HasSubstr("no_progress_timeout"));
}

TEST_F(SortRecoveryTest, DroppedRecordFailsTheProof) {
  generate_input(1);
  cluster_.get_worker(3).drops_record = true;
  get_leader().submit_job(make_sort_request("sort", "input", "output"));
  expect_failure(AllOf(HasSubstr("proof failed"), HasSubstr("record_count=95")));
}

TEST_F(SortRecoveryTest, RangesThatHaveLostADividedKeyAreRedone) {
  generate_input(1);
  cluster_.get_worker(1).loses_divided_key = true;
  const pb::JobStatus status = cluster_.run_job(make_sort_request("sort", "input", "output"));
  EXPECT_EQ(status.state(), pb::JobStatus::succeeded);
  EXPECT_EQ(status.recovery_round_count(), 1);
  EXPECT_EQ(get_counter(status, "divided_key_lost"), 1);
}

TEST_F(SortRecoveryTest, StripedOutputIsAValidInput) {
  generate_input(2);
  cluster_.run_job(make_sort_request("first", "input", "sorted"));
  get_leader().submit_job(make_sort_request("sort", "sorted", "output"));
  expect_success();
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
