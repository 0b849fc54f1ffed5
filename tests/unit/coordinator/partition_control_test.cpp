#include "coordinator/sort/partition_control.h"

#include "coordinator/simulation/cluster_test.h"

namespace pipesort::coordinator::simulation {
namespace {

using testing::AllOf;
using testing::HasSubstr;

pb::Manifest make_manifest(const std::vector<std::pair<std::string, std::string>>& key_bounds) {
  pb::Manifest manifest;
  for (const auto& [first_key, last_key] : key_bounds) {
    pb::Partition& partition = *manifest.add_partitions();
    partition.set_first_key(first_key);
    partition.set_last_key(last_key);
  }
  return manifest;
}

TEST(PartitionProofTest, RejectsAGroupInTwoPartitions) {
  pb::Manifest manifest = make_manifest({{"a1", "b1"}, {"b2", "c1"}});
  EXPECT_THROW(prove_partitions({.group_fields = {{.offset = 0, .length = 1}}}, manifest), ProofError);
  EXPECT_NO_THROW(prove_partitions({.group_fields = {{.offset = 0, .length = 2}}}, manifest));
}

TEST(PartitionProofTest, RejectsOtherBoundsThanThePrescribedOnes) {
  const PartitionControl control{.group_fields = {{.offset = 0, .length = 1}}, .partitions = {{""}, {"m"}}};
  for (pb::Manifest manifest : {make_manifest({{"a", "m"}, {"n", "z"}}), make_manifest({{"a", "k"}, {"l", "z"}}),
                                make_manifest({{"m", "n"}, {"o", "z"}})}) {
    EXPECT_THROW(prove_partitions(control, manifest), ProofError);
  }
}

// The proof fails a job whose output has a group in two partitions.
class GroupedSortTest : public ClusterTest {
 protected:
  static constexpr std::size_t kFaultyIndex = 2;

  void SetUp() override {
    generate_input(/*replica_count=*/1);
    pb::JobRequest request = make_grouped_sort_request("sort", "input", "output");
    request.mutable_sort()->set_exchange_route(pb::ExchangeRoute::deferred);
    request.mutable_sort()->set_replica_count(1);
    get_leader().submit_job(request);
  }

  void run_until_step(std::uint32_t step) {
    cluster_.run_until("all members have completed the step", [&] {
      return std::ranges::all_of(cluster_.world.workers, [&](const auto& worker) {
        return worker->get_round_progress().completed_step_count() > step;
      });
    });
  }
};

TEST_F(GroupedSortTest, RangesThatEndAtACutAreContinued) {
  run_until_step(4);
  cluster_.restart_worker(kFaultyIndex);
  const pb::JobStatus status = cluster_.wait_for_job("sort");
  EXPECT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
  EXPECT_GT(cluster_.world.path_counts["range_truncated"], 0);
  EXPECT_EQ(get_counter(status, "finished_ranges_lost"), 0);
}

TEST_F(GroupedSortTest, RangeThatEndsAtACutIsRedoneIfItsWorkerCannotContinueIt) {
  run_until_step(8);
  get_leader().set_node_draining(cluster_.get_worker(1).name, true);
  cluster_.restart_worker(kFaultyIndex);
  const pb::JobStatus status = cluster_.wait_for_job("sort");
  EXPECT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
  EXPECT_EQ(get_counter(status, "finished_ranges_lost"), 1);
}

TEST_F(GroupedSortTest, SlowMemberKeepsItsPartition) {
  cluster_.get_worker(kFaultyIndex).is_merge_slow = true;
  const pb::JobStatus status = cluster_.wait_for_job("sort");
  EXPECT_EQ(status.state(), pb::JobStatus::succeeded);
  EXPECT_EQ(get_counter(status, "output_offloaded"), 0);
}

TEST_F(GroupedSortTest, OverflowInASecondRoundIsRefused) {
  cluster_.get_worker(kFaultyIndex).is_merge_slow = true;
  for (const std::uint32_t recovery_round_count : {0, 1}) {
    cluster_.run_until("the round has its ranges", [&] {
      const pb::JobStatus status = get_leader().get_job_status("sort");
      return status.recovery_round_count() == recovery_round_count && !status.phase().ends_with("sample") &&
             cluster_.get_worker(kFaultyIndex).get_round_phase() > pb::RoundProgress::sample;
    });
    cluster_.get_worker(kFaultyIndex).fail_task(pb::TaskFailure::range_overflow);
  }
  const pb::JobStatus status = cluster_.wait_for_job("sort");
  EXPECT_EQ(status.error().code(), static_cast<std::uint32_t>(ErrorCode::kRefused));
  EXPECT_THAT(status.error().message(),
              AllOf(HasSubstr("worker w2 has more than record_count="), HasSubstr("group_prefix does not allow")));
}

class PartitionPlacementTest : public ClusterTest {
 protected:
  void SetUp() override {
    generate_input(/*replica_count=*/2);
    const pb::JobStatus status = cluster_.run_job(make_grouped_sort_request("", "input", "reference"));
    ASSERT_EQ(status.state(), pb::JobStatus::succeeded);
    ASSERT_EQ(get_counter(status, "partitions_moved"), 0);
  }
};

TEST_F(PartitionPlacementTest, LossJustBeforeTheCommitIsReportedAsAMove) {
  for (const std::string partition_like : {"", "reference"}) {
    const std::string name = "output" + partition_like;
    pb::JobRequest request = make_grouped_sort_request(name, "input", name);
    request.mutable_sort()->set_partition_like(partition_like);
    get_leader().submit_job(request);
    cluster_.run_until("the commit has begun", [&] { return get_leader().get_job_status(name).phase() == "commit"; });
    // Worker 0 runs first in a step, so it cannot have confirmed its files yet.
    cluster_.stop_worker(0);
    const pb::JobStatus status = cluster_.wait_for_job(name);
    ASSERT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
    EXPECT_EQ(status.recovery_round_count(), 0);
    EXPECT_EQ(get_counter(status, "partitions_moved"), 1);
    cluster_.restart_worker(0);
    cluster_.run_for(5);
  }
}

TEST_F(PartitionPlacementTest, PartitionThatIsRebuiltOnSeveralWorkersIsSortedAgain) {
  ASSERT_EQ(cluster_.run_job(make_generate_request("large", 20 * kRecordCount, 2)).state(), pb::JobStatus::succeeded);
  pb::JobRequest request = make_grouped_sort_request("sort", "large", "output");
  request.mutable_sort()->set_parity(true);
  get_leader().submit_job(request);
  cluster_.run_until("the commit has begun", [&] { return get_leader().get_job_status("sort").phase() == "commit"; });
  cluster_.stop_worker(0);
  const pb::JobStatus status = cluster_.wait_for_job("sort");
  ASSERT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
  EXPECT_EQ(status.recovery_round_count(), 1);
  EXPECT_EQ(get_counter(status, "partitions_moved"), 0);
}

TEST(PrescribedPartitionTest, GoesToTheWorkerToWhichItsReferenceIsLocal) {
  const auto reference = std::make_shared<pb::Manifest>(make_manifest({{"a", "z"}}));
  reference->mutable_header()->add_key()->set_length(1);
  // A disk of "home" has failed, so "peer" has replicas of more records.
  for (const char* first_worker : {"home", "home", "other"}) {
    pb::DataFile& file = *reference->mutable_partitions(0)->add_files();
    file.set_record_count(1);
    for (const char* worker : {first_worker, "peer"}) file.add_replicas()->set_worker(worker);
  }
  pb::SortRequest request;
  request.set_partition_like("reference");
  const record::SortKeyFormat format(/*record_size=*/1, reference->header().key());
  const PartitionControl control =
      resolve_partition_control(request, format, [&](const std::string&) -> ManifestPointer { return reference; });
  EXPECT_THAT(control.partitions.at(0).workers, testing::ElementsAre("home", "peer", "other"));
}

class PartitionSpaceTest : public ClusterTest {
 protected:
  // Makes the dataset "reference", which has a single partition.
  void SetUp() override {
    cluster_.run_job(make_generate_request("small", /*record_count=*/1, /*replica_count=*/1));
    ASSERT_EQ(cluster_.run_job(make_grouped_sort_request("", "small", "reference")).state(), pb::JobStatus::succeeded);
    cluster_.run_job(make_generate_request("input", /*record_count=*/800, /*replica_count=*/1));
    for (std::size_t index = 0; index < kWorkerCount; ++index) set_available_bytes(index, 70 * kMiB);
    cluster_.run_for(2);
  }
};

TEST_F(PartitionSpaceTest, RangeThatExceedsItsWorkerIsRefusedWithItsSize) {
  pb::JobRequest request = make_grouped_sort_request("sort", "input", "output");
  request.mutable_sort()->set_replica_count(1);
  request.mutable_sort()->set_partition_like("reference");
  const pb::JobStatus status = cluster_.run_job(request);
  EXPECT_EQ(status.error().code(), static_cast<std::uint32_t>(ErrorCode::kRefused));
  EXPECT_THAT(status.error().message(), AllOf(HasSubstr("has about record_count="), HasSubstr("has space for"),
                                              HasSubstr("partition_like does not allow")));

  request.set_job_id("unconstrained");
  request.mutable_sort()->clear_partition_like();
  EXPECT_EQ(cluster_.run_job(request).state(), pb::JobStatus::succeeded);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
