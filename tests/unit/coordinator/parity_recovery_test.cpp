#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

// The checked catalog makes sure that each published file would survive the loss of its domain.
class ParityRecoveryTest : public ClusterTest {
 protected:
  using ClusterTest::ClusterTest;

  void submit_sort() {
    generate_input(2);
    pb::JobRequest request = make_sort_request("sort", "input", "output");
    request.mutable_sort()->set_parity(true);
    get_leader().submit_job(request);
  }

  pb::JobStatus expect_success(const std::string& job_id = "sort") {
    pb::JobStatus status = cluster_.wait_for_job(job_id);
    EXPECT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
    EXPECT_EQ(get_counter(status, "dataset_degraded"), 0);
    return status;
  }

  std::uint32_t get_tolerance(const std::string& name) {
    const pb::DatasetList list = get_leader().list_datasets();
    return std::ranges::find(list.datasets(), name, &pb::DatasetStatus::name)->tolerated_loss_count();
  }
};

TEST_F(ParityRecoveryTest, FaultFreeSortReadsNothingAgain) {
  submit_sort();
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(get_counter(status, "parity_encoded"), 0);
  EXPECT_EQ(get_counter(status, "parity_reduced"), 0);
  EXPECT_GE(get_counter(status, "parity_bytes"), kRecordCount * kRecordSize);
  EXPECT_EQ(get_tolerance("output"), 2);
}

TEST_F(ParityRecoveryTest, FailoverAtAnyStepKeepsTheParityOfTheMerge) {
  generate_input(2);
  for (int step_count = 0; step_count < 30; ++step_count) {
    const std::string name = fmt::format("sort{}", step_count);
    pb::JobRequest request = make_sort_request(name, "input", name);
    request.mutable_sort()->set_parity(true);
    get_leader().submit_job(request);
    cluster_.run_for(step_count * kStepSeconds);
    cluster_.stop_leader(/*outage_seconds=*/1);
    EXPECT_EQ(get_counter(expect_success(name), "parity_encoded"), 0) << name;
    EXPECT_EQ(get_tolerance(name), 2) << name;
  }
  EXPECT_GT(cluster_.counters["round_resumed"], 0);
}

TEST_F(ParityRecoveryTest, LostHolderCostsOnlyItsOwnRows) {
  cluster_.get_worker(0).is_merge_slow = true;
  cluster_.get_worker(3).is_merge_slow = true;
  submit_sort();
  cluster_.run_until("a column of holder 3 has been sent", [&] {
    return std::min(cluster_.get_worker(1).get_round_phase(), cluster_.get_worker(2).get_round_phase()) >=
           pb::RoundProgress::sync;
  });
  ASSERT_LT(cluster_.get_worker(3).get_round_phase(), pb::RoundProgress::sync);
  cluster_.stop_worker(3);
  cluster_.get_worker(0).is_merge_slow = false;
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(status.recovery_round_count(), 1);
  // The recovery round encodes these rows, and leaves nothing for the commit.
  EXPECT_EQ(get_counter(status, "parity_encoded"), 0);
  EXPECT_EQ(get_tolerance("output"), 2);
  ASSERT_EQ(get_counter(status, "encoding_overlapped"), 1);
  const std::string& message =
      std::ranges::find(status.events(), "encoding_overlapped", &pb::JobEvent::kind)->message();
  EXPECT_LT(std::stoull(message.substr(message.rfind('=') + 1)), kRecordCount * kRecordSize / 2) << message;
}

TEST_F(ParityRecoveryTest, RestartWithAnEmptyDiskAfterTheConfirmationDelaysTheCommit) {
  submit_sort();
  cluster_.run_until("the commit starts", [&] { return get_leader().get_job_status("sort").phase() == "commit"; });
  // Worker 1 delays the commit until worker 0 has confirmed its files, and its new process has been refused.
  cluster_.get_worker(1).is_hung = true;
  cluster_.run_for(2);
  ModelWorker& worker = cluster_.get_worker(0);
  worker.stop_process();
  cluster_.break_connection(0, /*is_reset=*/false);
  worker.disks.assign(worker.disks.size(), {});
  worker.start_process();
  cluster_.get_worker(1).is_hung = false;
  const pb::JobStatus status = expect_success();
  EXPECT_GT(cluster_.counters["connection_rejected"], 0);
  EXPECT_EQ(get_counter(status, "output_rebuilt"), 1);
}

TEST_F(ParityRecoveryTest, OutputOfAWorkerThatIsLostAfterItsRangeIsRebuiltWithoutItsInput) {
  generate_input(1);
  cluster_.get_worker(0).is_merge_slow = true;
  pb::JobRequest request = make_sort_request("sort", "input", "output");
  request.mutable_sort()->set_parity(true);
  get_leader().submit_job(request);
  cluster_.run_until("worker 3 has finished",
                     [&] { return cluster_.get_worker(3).get_round_phase() >= pb::RoundProgress::sync; });
  cluster_.run_for(10 * kStepSeconds);
  cluster_.stop_worker(3);
  cluster_.get_worker(0).is_merge_slow = false;
  cluster_.run_until("the output is rebuilt", [&] { return get_leader().get_job_status("sort").phase() == "rebuild"; });
  // The forecast includes no further round.
  const pb::JobStatus rebuilding = get_leader().get_job_status("sort");
  EXPECT_LT(rebuilding.remaining_seconds(), rebuilding.prediction().seconds());
  const pb::JobStatus status = expect_success();
  EXPECT_EQ(status.recovery_round_count(), 0);
  EXPECT_EQ(get_counter(status, "output_rebuilt"), 1);
}

class ParityInputTest : public ParityRecoveryTest {
 protected:
  ParityInputTest() {
    pb::JobRequest generate = make_generate_request("input", kRecordCount, 0);
    generate.mutable_generate()->set_parity(true);
    EXPECT_EQ(cluster_.run_job(generate).state(), pb::JobStatus::succeeded);
  }

  void submit_sort() {
    pb::JobRequest request = make_sort_request("sort", "input", "output");
    request.mutable_sort()->set_replica_count(1);
    get_leader().submit_job(request);
  }
};

TEST_F(ParityInputTest, EvictedMemberDoesNotRejoinForFilesThatParityCovers) {
  cluster_.world.broken_links = {{0, 3}};
  submit_sort();
  EXPECT_EQ(get_counter(expect_success(), "member_evicted"), 1);
}

TEST_F(ParityInputTest, WorkerThatKeepsCrashingDoesNotRejoinForFilesThatParityCovers) {
  submit_sort();
  int crash_count = 0;
  cluster_.run_until("the sort has ended", [&] {
    if (cluster_.get_worker(3).get_round_phase() >= pb::RoundProgress::exchange) {
      cluster_.restart_worker(3);
      ++crash_count;
    }
    return get_leader().is_job_finished("sort");
  });
  expect_success();
  EXPECT_EQ(crash_count, 2);
}

class DelayedRepairTest : public ParityRecoveryTest {
 protected:
  DelayedRepairTest() : ParityRecoveryTest(make_options()) {}

  static CoordinatorOptions make_options() {
    CoordinatorOptions options = make_short_timeouts();
    options.repair_delay_seconds = 1e6;
    return options;
  }
};

TEST_F(DelayedRepairTest, OutputHasBothParitiesWithoutARepair) {
  cluster_.get_worker(0).is_merge_slow = true;
  submit_sort();
  cluster_.run_until("worker 1 has merged",
                     [&] { return cluster_.get_worker(1).get_round_phase() >= pb::RoundProgress::sync; });
  cluster_.stop_worker(3);
  cluster_.get_worker(0).is_merge_slow = false;
  EXPECT_EQ(get_counter(expect_success(), "parity_reduced"), 0);
  EXPECT_EQ(get_tolerance("output"), 2);
  cluster_.run_for(10);
  EXPECT_EQ(cluster_.counters["repair_triggered"], 0);
  // Its holder may still return.
  EXPECT_EQ(get_tolerance("input"), 0);
}

TEST_F(DelayedRepairTest, RepairEncodesWhileItRebuilds) {
  pb::JobRequest generate = make_generate_request("data", kRecordCount, 0);
  generate.mutable_generate()->set_parity(true);
  cluster_.run_job(generate);
  cluster_.get_worker(3).disks.assign(2, {});
  cluster_.restart_worker(3);
  cluster_.run_until("the files are missed", [&] { return get_tolerance("data") == 1; });
  pb::JobRequest request;
  request.mutable_repair();
  const pb::JobStatus status = cluster_.run_job(request);
  EXPECT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
  const auto find_event = [&](const char* kind) {
    return std::ranges::find(status.events(), kind, &pb::JobEvent::kind);
  };
  EXPECT_EQ(get_counter(status, "replicas_restored"), 1);
  EXPECT_TRUE(find_event("parity_encoded") < find_event("replicas_restored"));
  EXPECT_EQ(get_tolerance("data"), 2);
}

TEST_F(DelayedRepairTest, RepairSkipsADatasetThatIsRemovedBeforeItsTurn) {
  for (const char* name : {"older", "newer"}) cluster_.run_job(make_generate_request(name, kRecordCount, 2));
  cluster_.stop_worker(3);
  cluster_.run_until("the worker is lost", [&] { return get_tolerance("newer") == 0; });
  pb::JobRequest request;
  request.set_job_id("repair");
  request.mutable_repair();
  get_leader().submit_job(request);
  cluster_.run_until("the repair runs",
                     [&] { return get_leader().get_job_status("repair").state() == pb::JobStatus::running; });
  get_leader().remove_dataset("older");
  EXPECT_EQ(get_counter(expect_success("repair"), "replicas_restored"), 1);
}

TEST_F(ParityRecoveryTest, AdmissionReservesParityInsteadOfAReplica) {
  generate_input(1);
  const auto get_reserved_bytes = [&](std::uint32_t replica_count, bool has_parity) {
    pb::SortRequest request = make_sort_request("sort", "input", "output").sort();
    request.set_replica_count(replica_count);
    request.set_parity(has_parity);
    return get_leader().predict_sort(request).reserved_bytes_per_node();
  };
  // Four domains have two columns and two parity files.
  EXPECT_EQ(get_reserved_bytes(0, true), get_reserved_bytes(2, false));
  EXPECT_GT(get_reserved_bytes(0, true), get_reserved_bytes(1, false));
}

TEST_F(ParityRecoveryTest, PutEncodesBetweenDataJobs) {
  cluster_.get_worker(0).is_hung = true;
  pb::JobRequest generate = make_generate_request("first", kRecordCount, 1);
  generate.set_job_id("first");
  get_leader().submit_job(generate);
  pb::JobRequest put;
  put.set_job_id("put");
  put.mutable_put()->set_name("uploaded");
  put.mutable_put()->set_record_size(kRecordSize);
  put.mutable_put()->set_parity(true);
  get_leader().submit_job(put);
  generate.set_job_id("second");
  generate.mutable_generate()->set_name("second");
  get_leader().submit_job(generate);
  cluster_.run_for(1);
  get_leader().commit_put("put", cluster_.upload_files("put", {3, 5, 2}));
  cluster_.run_for(5);
  EXPECT_EQ(get_leader().get_job_status("put").phase(), "waiting_to_encode");

  cluster_.get_worker(0).is_hung = false;
  cluster_.run_until("the put encodes", [&] { return get_leader().get_job_status("put").phase() == "encode"; });
  EXPECT_EQ(get_leader().get_job_status("first").state(), pb::JobStatus::succeeded);
  EXPECT_EQ(get_leader().get_job_status("second").state(), pb::JobStatus::queued);
  expect_success("put");
  expect_success("second");
  EXPECT_EQ(get_tolerance("uploaded"), 2);
}

TEST_F(ParityRecoveryTest, EncodingAvoidsAHolderWhoseWritesFail) {
  pb::JobRequest put;
  put.set_job_id("put");
  put.mutable_put()->set_name("uploaded");
  put.mutable_put()->set_record_size(kRecordSize);
  put.mutable_put()->set_parity(true);
  get_leader().submit_job(put);
  const pb::PutCommitRequest commit = cluster_.upload_files("put", {9, 9, 9, 9});
  cluster_.get_worker(1).are_writes_failing = true;
  cluster_.get_worker(2).are_writes_failing = true;
  get_leader().commit_put("put", commit);
  expect_success("put");
  EXPECT_GE(get_tolerance("uploaded"), 1);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
