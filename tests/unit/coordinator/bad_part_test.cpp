#include "coordinator/health/cluster_view.h"
#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

using testing::Contains;
using testing::Not;

// One full disk, full worker or crashing worker must not stop a job.
class BadPartTest : public ClusterTest {
 protected:
  void fill_disk(std::size_t worker_index, std::size_t disk_index) {
    cluster_.get_worker(worker_index).disks[disk_index].available_bytes = 0;
    cluster_.run_for(5);
  }

  DiskIdSet list_used_disks(const std::string& name) {
    DiskIdSet disks;
    const pb::Manifest manifest = get_leader().get_manifest(name);
    for (const pb::Partition& partition : manifest.partitions()) {
      for (const pb::DataFile& file : partition.files()) {
        EXPECT_EQ(file.replicas_size(), manifest.header().replica_count());
        for (const pb::Replica& replica : file.replicas()) disks.emplace(replica.worker(), replica.disk_index());
      }
    }
    return disks;
  }

  void submit_put(std::uint64_t expected_bytes) {
    pb::JobRequest request;
    request.set_job_id("put");
    request.mutable_put()->set_name("uploaded");
    request.mutable_put()->set_expected_bytes(expected_bytes);
    ASSERT_EQ(get_leader().submit_job(request).state(), pb::JobStatus::running);
  }

  void commit_put(const pb::PutCommitRequest& commit) {
    get_leader().commit_put("put", commit);
    expect_success("put");
  }

  pb::JobStatus expect_success(const std::string& job_id) {
    pb::JobStatus status = cluster_.wait_for_job(job_id);
    EXPECT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
    return status;
  }

  // Restarts worker 2 whenever its round task has reached the exchange. Returns the status of the finished sort.
  pb::JobStatus run_sort_with_crashing_worker() {
    get_leader().submit_job(make_sort_request("sort", "input", "output"));
    cluster_.run_until("the sort ends", [&] {
      if (cluster_.get_worker(2).get_round_phase() >= pb::RoundProgress::exchange) {
        cluster_.stop_worker(2);
        cluster_.restart_worker(2);
      }
      return get_leader().is_job_finished("sort");
    });
    return expect_success("sort");
  }
};

TEST_F(BadPartTest, SortLeavesOutAFullDiskAndAFullWorker) {
  generate_input(/*replica_count=*/1);
  set_available_bytes(3, 0);
  fill_disk(1, 0);
  pb::JobRequest request = make_sort_request("sort", "input", "output");
  request.mutable_sort()->set_replica_count(2);
  EXPECT_EQ(get_leader().predict_sort(request.sort()).node_count(), kWorkerCount - 1);
  get_leader().submit_job(request);
  EXPECT_EQ(expect_success("sort").recovery_round_count(), 0);
  const DiskIdSet disks = list_used_disks("output");
  EXPECT_THAT(disks, Contains(DiskId("w1", 1)));
  EXPECT_THAT(disks, Not(Contains(testing::AnyOf(DiskId("w1", 0), DiskId("w3", 0), DiskId("w3", 1)))));
}

TEST_F(BadPartTest, GenerateLeavesOutAFullDisk) {
  fill_disk(1, 0);
  generate_input(/*replica_count=*/2);
  EXPECT_THAT(list_used_disks("input"), Not(Contains(DiskId("w1", 0))));
}

TEST_F(BadPartTest, PutLeavesOutAFullDisk) {
  fill_disk(1, 0);
  submit_put(/*expected_bytes=*/100'000'000);
  commit_put(cluster_.upload_files("put", std::vector<std::uint64_t>(16, 4)));
  EXPECT_EQ(list_used_disks("uploaded").size(), 2 * kWorkerCount - 1);
  EXPECT_THAT(list_used_disks("uploaded"), Not(Contains(DiskId("w1", 0))));
}

TEST_F(BadPartTest, StreamStopsUsingADiskThatItsUnwrittenFilesWillFill) {
  constexpr std::uint64_t kFileRecordCount = 100'000;
  cluster_.get_worker(1).disks[0].available_bytes = 25'000'000;
  cluster_.run_for(5);
  submit_put(/*expected_bytes=*/0);
  pb::PutAllocationRequest request;
  request.add_record_counts(kFileRecordCount);
  std::size_t replica_count = 0;
  for (int index = 0; index < 64; ++index) {
    const pb::PutAllocation allocation = get_leader().allocate_put_files("put", request);
    for (const pb::Replica& replica : allocation.files(0).replicas()) {
      if (replica.worker() == "w1" && replica.disk_index() == 0) ++replica_count;
    }
  }
  EXPECT_EQ(replica_count, 2);
}

TEST_F(BadPartTest, AdmittedPutSurvivesAFailoverAfterItHasUsedItsSpace) {
  for (std::size_t index = 0; index < kWorkerCount; ++index) set_available_bytes(index, 30'000'000);
  cluster_.run_for(5);
  submit_put(/*expected_bytes=*/80'000'000);
  const pb::PutCommitRequest commit = cluster_.upload_files("put", {4, 4, 4, 4});
  for (std::size_t index = 0; index < kWorkerCount; ++index) set_available_bytes(index, 10'000'000);
  cluster_.stop_leader(/*outage_seconds=*/0);
  cluster_.run_for(kFailureTimeoutSeconds);
  commit_put(commit);
}

TEST_F(BadPartTest, RepairCopiesWhatFits) {
  generate_input(/*replica_count=*/2);
  // The files that w0 and w1 share can go to w3, but those that w0 and w3 share have no target.
  set_available_bytes(1, 0);
  set_available_bytes(2, 0);
  cluster_.stop_worker(0);
  cluster_.run_until("the repair fails", [&] { return cluster_.counters["job_failed"] > 0; });
  EXPECT_GT(cluster_.counters["replicas_restored"], 0);
}

TEST_F(BadPartTest, WorkerThatCrashesInEveryRoundIsLeftOutOfTheThird) {
  generate_input(/*replica_count=*/2);
  const pb::JobStatus status = run_sort_with_crashing_worker();
  EXPECT_EQ(get_counter(status, "member_lost"), 2);
  EXPECT_EQ(status.recovery_round_count(), 2);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
