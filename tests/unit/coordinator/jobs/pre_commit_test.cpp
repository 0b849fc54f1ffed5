#include "coordinator/protection/pre_commit.h"

#include "coordinator/jobs/fake_job_context.h"
#include "coordinator/protection/replica_tasks.h"

namespace pipesort::coordinator {
namespace {

class PreCommitTest : public testing::Test {
 protected:
  void start(std::uint32_t replica_count) {
    pb::Manifest manifest = context_.dataset;
    manifest.mutable_header()->set_replica_count(replica_count);
    pre_commit_.start(manifest, [this](PreCommitResult result) {
      result_ = std::move(result);
      is_done_ = true;
    });
  }

  void expect_success(int replica_count) {
    context_.run_all_tasks();
    ASSERT_TRUE(is_done_);
    EXPECT_THAT(result_.lost_file_ids, testing::IsEmpty());
    expect_replicated(context_, result_.manifest, replica_count);
  }

  static constexpr std::uint64_t kRecordCount = 1'000'000;
  FakeJobContext context_{4};
  PreCommit pre_commit_{context_};
  PreCommitResult result_;
  bool is_done_ = false;
};

TEST_F(PreCommitTest, CompleteDatasetTakesOneRoundTrip) {
  context_.generate_dataset(kRecordCount, 2);
  start(2);
  expect_success(2);
  EXPECT_THAT(context_.executed_task_counts, testing::ElementsAre(testing::Pair(pb::DatasetTaskSpec::kConfirm, 4)));
}

TEST_F(PreCommitTest, CopiesMissingReplicasAndReservesTheirSpace) {
  context_.generate_dataset(kRecordCount, 1);
  start(3);
  expect_success(3);
  std::uint64_t reserved_bytes = 0;
  for (const auto& [worker, disks] : context_.reservation) {
    for (const std::uint64_t bytes : disks) reserved_bytes += bytes;
  }
  EXPECT_EQ(reserved_bytes, 2 * kRecordCount * 100);
}

TEST_F(PreCommitTest, FirstCopiesOfAllTargetDisksReadDistinctSourceDisks) {
  pb::Manifest manifest = context_.generate_dataset(100 * kRecordCount, 2);
  for (pb::Partition& partition : *manifest.mutable_partitions()) {
    for (pb::DataFile& file : *partition.mutable_files()) file.mutable_replicas()->RemoveLast();
    // As in an import, the files of one disk are consecutive.
    std::stable_sort(partition.mutable_files()->begin(), partition.mutable_files()->end(),
                     [](const pb::DataFile& left, const pb::DataFile& right) {
                       return left.replicas(0).disk_index() < right.replicas(0).disk_index();
                     });
  }
  std::set<std::pair<std::string, std::uint32_t>> source_disks;
  for (const auto& [worker, spec] : plan_copies(manifest, context_.workers, DrainPolicy::kKeep, {}).specs) {
    std::set<std::uint32_t> target_disks;
    for (const pb::CopyTask::File& file : spec.copy().files()) {
      const pb::Replica& source = file.source().replicas(0);
      if (target_disks.insert(file.disk_index()).second) source_disks.emplace(source.worker(), source.disk_index());
    }
  }
  EXPECT_EQ(source_disks.size(), 4 * FakeJobContext::kDiskCount);
}

TEST_F(PreCommitTest, ReplacesHolderThatIsLostAfterItConfirmed) {
  context_.generate_dataset(kRecordCount, 2);
  start(2);
  context_.run_next_task();
  context_.workers["w0"].is_live = false;
  expect_success(2);
}

TEST_F(PreCommitTest, ReconfirmsHolderThatRestartsWithEmptyDisksAfterItConfirmed) {
  context_.generate_dataset(kRecordCount, 2);
  start(2);
  context_.run_next_task();
  ++context_.workers["w0"].incarnation;
  std::erase_if(context_.stored_replicas, [](const auto& replica) { return replica.first == "w0"; });
  expect_success(2);
}

TEST_F(PreCommitTest, ReplacesLiveHolderWhoseConfirmationsKeepFailing) {
  context_.generate_dataset(kRecordCount, 2);
  context_.failing_workers = {"w1"};
  start(2);
  expect_success(2);
  EXPECT_FALSE(plan_confirmations(result_.manifest, context_.workers, /*scrub=*/false).contains("w1"));
}

TEST_F(PreCommitTest, KeepsReplicasOfHolderWhoseConfirmationFailsOnce) {
  context_.generate_dataset(kRecordCount, 2);
  context_.failing_workers = {"w0"};
  start(2);
  context_.run_next_task();
  context_.failing_workers.clear();
  expect_success(2);
  EXPECT_THAT(context_.executed_task_counts, testing::ElementsAre(testing::Pair(pb::DatasetTaskSpec::kConfirm, 8)));
}

TEST_F(PreCommitTest, FailsIfTheOnlyHolderOfAFileCannotConfirmIt) {
  context_.generate_dataset(kRecordCount, 1);
  context_.failing_workers = {"w1"};
  start(1);
  EXPECT_THAT([&] { context_.run_all_tasks(); }, throws_error(ErrorCode::kFailed, "worker w1: no thread"));
}

TEST_F(PreCommitTest, EvictsTheOnlyHolderOfAFileIfItCannotConfirmIt) {
  const int file_count = context_.generate_dataset(kRecordCount, 1).partitions(1).files_size();
  context_.failing_workers = {"w1"};
  pre_commit_.enable_eviction({}, {});
  start(1);
  context_.run_all_tasks();
  EXPECT_THAT(result_.isolated_workers, testing::ElementsAre("w1"));
  EXPECT_THAT(result_.lost_file_ids, testing::SizeIs(file_count));
}

TEST_F(PreCommitTest, AvoidsWorkerWhoseCopiesFail) {
  context_.generate_dataset(kRecordCount, 1);
  context_.full_workers = {"w1"};
  start(2);
  expect_success(2);
}

TEST_F(PreCommitTest, AcceptsFewerReplicasIfTheOnlyTargetFailsEveryTask) {
  context_.workers.at("w1").is_live = false;
  context_.generate_dataset(kRecordCount, 3);
  context_.workers.at("w1").is_live = true;
  context_.failing_workers = {"w1"};
  start(4);
  expect_success(3);
  EXPECT_EQ(context_.event_counts["dataset_degraded"], 1);
}

TEST_F(PreCommitTest, FailsIfNoWorkerCanTakeTheCopies) {
  context_.generate_dataset(kRecordCount, 1);
  context_.full_workers = {"w0", "w1", "w2", "w3"};
  start(2);
  EXPECT_THAT([&] { context_.run_all_tasks(); }, throws_error(ErrorCode::kFailed, "no space"));
}

TEST_F(PreCommitTest, ReportsFilesWithoutReplica) {
  const std::uint64_t file_id = context_.generate_dataset(kRecordCount, 1).partitions(2).files(1).id();
  context_.stored_replicas.erase({"w2", file_id});
  start(1);
  context_.run_all_tasks();
  EXPECT_THAT(result_.lost_file_ids, testing::ElementsAre(file_id));
  EXPECT_THAT([&] { publish_or_fail(context_, result_); }, throws_error(ErrorCode::kFailed, "worker w2: missing"));
}

TEST_F(PreCommitTest, AcceptsFewerReplicasOnlyForLackOfFailureDomains) {
  context_.generate_dataset(kRecordCount, 4);
  context_.workers["w3"].is_live = false;
  start(4);
  expect_success(3);
  EXPECT_EQ(context_.event_counts["dataset_degraded"], 1);
}

TEST_F(PreCommitTest, DestructionReleasesTasks) {
  PreCommit(context_).start(context_.generate_dataset(kRecordCount, 2), [](const PreCommitResult&) { FAIL(); });
  EXPECT_EQ(context_.get_pending_task_count(), 0);
}

}  // namespace
}  // namespace pipesort::coordinator
