#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

// The reserve has space for a few sorts of the dataset "small", but not for one of "input".
class JobSchedulerTest : public ClusterTest {
 protected:
  JobSchedulerTest() {
    cluster_.set_worker_memory(kReserveMemoryBytes);
    cluster_.run_job(make_generate_request("input", 1000, /*replica_count=*/1));
    cluster_.run_job(make_generate_request("small", 8, kWorkerCount));
  }

  pb::JobStatus submit_sort(const std::string& job_id, const std::string& input, int priority = 0,
                            double deadline_seconds = 0) {
    pb::JobRequest request = make_sort_request(job_id, input, job_id);
    request.set_priority(priority);
    request.set_deadline_seconds(deadline_seconds);
    request.mutable_sort()->set_replace(true);
    return get_leader().submit_job(request);
  }

  // Returns the number of small sorts that run. One more is queued.
  int fill_reserve() {
    int count = 0;
    while (submit_sort(fmt::format("small-{}", count), "small").state() == pb::JobStatus::running) ++count;
    return count;
  }

  pb::JobStatus::State get_state(const std::string& job_id) { return get_leader().get_job_status(job_id).state(); }

  void expect_success(const std::string& job_id, std::uint64_t preemption_count = 0) {
    const pb::JobStatus status = cluster_.wait_for_job(job_id);
    EXPECT_EQ(status.state(), pb::JobStatus::succeeded) << job_id << ": " << status.error().message();
    EXPECT_EQ(get_counter(status, "job_preempted"), preemption_count) << job_id;
  }

  void fail_over() {
    cluster_.stop_leader(0);
    cluster_.run_until("all workers have registered", [this] {
      return std::ranges::count(get_leader().list_nodes().nodes(), pb::NodeStatus::up, &pb::NodeStatus::state) ==
             kWorkerCount;
    });
  }
};

TEST_F(JobSchedulerTest, SmallSortsShareTheReserveBesideALargeOne) {
  start_sort_until(pb::RoundProgress::exchange);
  EXPECT_EQ(submit_sort("second", "input").state(), pb::JobStatus::queued);
  const int running_count = fill_reserve();
  EXPECT_GT(running_count, 1);
  EXPECT_LE(running_count * get_leader().get_job_status("small-0").reserve_bytes(), kReserveMemoryBytes / 100);
  fail_over();
  for (int index = 0; index <= running_count; ++index) expect_success(fmt::format("small-{}", index));
  EXPECT_FALSE(get_leader().is_job_finished("second"));
  expect_success("sort");
  expect_success("second");
}

TEST_F(JobSchedulerTest, SmallJobsOfHigherPriorityDoNotStarveALargeOne) {
  fill_reserve();
  ASSERT_EQ(submit_sort("large", "input").state(), pb::JobStatus::queued);
  int count = 0;
  cluster_.run_until("the large sort ends", [&] {
    for (int index = 0; index < 3; ++index)
      submit_sort(fmt::format("urgent-{}", count++), "small", 1, /*deadline_seconds=*/0.1);
    return get_leader().is_job_finished("large");
  });
  expect_success("large");
}

TEST_F(JobSchedulerTest, DeadlinePreemptsOnlyIfItWouldBeMissed) {
  start_sort_until(pb::RoundProgress::exchange);
  submit_sort("relaxed", "input", 1, /*deadline_seconds=*/1e5);
  expect_success("sort");
  submit_sort("urgent", "input", 2, /*deadline_seconds=*/0.1);
  expect_success("urgent");
  expect_success("relaxed", /*preemption_count=*/1);
}

TEST_F(JobSchedulerTest, DeadlinePreemptsForTheWriterOfItsInput) {
  expect_success(submit_sort("history", "input").job_id());
  start_sort_until(pb::RoundProgress::exchange);
  pb::JobRequest merge = make_sort_request("merge", "history", "history");
  merge.mutable_sort()->set_replace(true);
  get_leader().submit_job(merge);
  submit_sort("urgent", "history", 2, /*deadline_seconds=*/0.1);
  expect_success("urgent");
  expect_success("sort", /*preemption_count=*/1);
}

TEST_F(JobSchedulerTest, SortThatWaitsForInputHoldsNothing) {
  cluster_.run_job(make_generate_request("replicated", 1000, /*replica_count=*/2));
  start_sort_until(pb::RoundProgress::exchange);
  ASSERT_EQ(submit_sort("other", "replicated").state(), pb::JobStatus::queued);
  cluster_.stop_worker(0);
  cluster_.run_until("the other sort runs", [this] { return get_state("other") == pb::JobStatus::running; });
  EXPECT_EQ(get_leader().get_job_status("sort").phase(), "waiting_for_input");
  cluster_.restart_worker(0);
  fail_over();
  expect_success("other");
  expect_success("sort");
}

TEST_F(JobSchedulerTest, JobWaitsForTheSpaceOfASortThatANewLeaderHasResumed) {
  const pb::Prediction prediction = get_leader().predict_sort(make_sort_request("", "input", "output").sort());
  for (std::size_t index = 0; index < kWorkerCount; ++index) {
    set_available_bytes(index, prediction.reserved_bytes_per_node() / cluster_.get_worker(index).disks.size() + 1);
  }
  cluster_.run_for(2);
  start_sort_until(pb::RoundProgress::exchange);
  fail_over();
  EXPECT_GT(get_leader().predict_sort(make_sort_request("", "small", "other").sort()).seconds(), 0);
  EXPECT_EQ(submit_sort("other", "small").state(), pb::JobStatus::queued);
  expect_success("sort");
  expect_success("other");
}

// The job "urgent" fits only after the job "upload" has ended.
class SpaceWaitTest : public JobSchedulerTest {
 protected:
  SpaceWaitTest() {
    const std::uint64_t node_bytes =
        get_leader().predict_sort(make_sort_request("", "input", "output").sort()).reserved_bytes_per_node();
    for (std::size_t index = 0; index < kWorkerCount; ++index) {
      set_available_bytes(index, node_bytes / cluster_.get_worker(index).disks.size() + 1);
    }
    cluster_.run_for(2);
    pb::JobRequest request;
    request.set_job_id("upload");
    request.mutable_put()->set_name("feed");
    request.mutable_put()->set_record_size(kRecordSize);
    request.mutable_put()->set_expected_bytes(node_bytes / 2);
    EXPECT_EQ(get_leader().submit_job(request).state(), pb::JobStatus::running);
    EXPECT_EQ(get_counter(submit_sort("urgent", "input", 1, /*deadline_seconds=*/0.1), "space_wait"), 1);
  }
};

TEST_F(SpaceWaitTest, LaterJobDoesNotTakeTheAwaitedSpace) {
  const pb::JobStatus later = get_leader().submit_job(make_generate_request("later", 8, /*replica_count=*/1));
  EXPECT_EQ(later.state(), pb::JobStatus::queued);
  get_leader().cancel_job("upload");
  expect_success("urgent");
  expect_success(later.job_id());
}

TEST_F(SpaceWaitTest, DeadlinePreemptsALaterJobOnceTheSpaceIsFree) {
  pb::JobRequest request;
  request.set_job_id("later");
  request.mutable_verify()->set_name("input");
  ASSERT_EQ(get_leader().submit_job(request).state(), pb::JobStatus::running);
  get_leader().cancel_job("upload");
  expect_success("urgent");
  expect_success("later", /*preemption_count=*/1);
}

TEST_F(JobSchedulerTest, WriterInheritsThePriorityOfAJobThatWaitsForItsOutput) {
  expect_success(submit_sort("history", "input").job_id());
  submit_sort("running", "input");
  submit_sort("unrelated", "input", 1);
  pb::JobRequest merge = make_sort_request("merge", "history", "history");
  merge.mutable_sort()->set_replace(true);
  get_leader().submit_job(merge);
  submit_sort("nightly", "history", 2);
  cluster_.run_until("the merge runs", [this] { return get_state("merge") == pb::JobStatus::running; });
  submit_sort("late", "input", 1, /*deadline_seconds=*/0.1);
  expect_success("nightly");
  expect_success("merge");
  EXPECT_FALSE(get_leader().is_job_finished("unrelated"));
}

TEST_F(JobSchedulerTest, RepairsRunOneAtATimeBesideALargeSort) {
  start_sort_until(pb::RoundProgress::exchange);
  pb::JobRequest request;
  request.mutable_repair();
  EXPECT_EQ(get_leader().submit_job(request).state(), pb::JobStatus::running);
  const pb::JobStatus second = get_leader().submit_job(request);
  EXPECT_EQ(second.state(), pb::JobStatus::queued);
  expect_success(second.job_id());
  EXPECT_EQ(get_state("sort"), pb::JobStatus::running);
}

TEST_F(JobSchedulerTest, RepairHasTheMainPoolUntilALargeJobNeedsIt) {
  pb::JobRequest request;
  request.set_job_id("repair");
  request.mutable_repair();
  EXPECT_EQ(get_leader().submit_job(request).reserve_bytes(), 0);
  EXPECT_EQ(submit_sort("large", "input").state(), pb::JobStatus::running);
  EXPECT_GT(get_leader().get_job_status("repair").reserve_bytes(), 0);
  expect_success("repair");
  expect_success("large");
}

TEST_F(JobSchedulerTest, JobThatOutgrowsTheReserveStartsAgainInTheMainPool) {
  ASSERT_GT(submit_sort("other", "small").reserve_bytes(), 0);
  cluster_.run_until("a task has failed", [this] {
    for (const auto& worker : cluster_.world.workers) worker->fail_task(pb::TaskFailure::needs_main_pool);
    return get_leader().get_job_status("other").reserve_bytes() == 0;
  });
  expect_success("other");
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
