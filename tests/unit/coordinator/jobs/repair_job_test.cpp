#include "coordinator/jobs/fake_job_context.h"

namespace pipesort::coordinator {
namespace {

void run_repair(FakeJobContext& context) {
  pb::JobRequest request;
  request.mutable_repair();
  context.run_job(request);
}

TEST(RepairJobTest, LeavesHealthyDatasetUnchanged) {
  FakeJobContext context(4);
  const std::string expected_manifest = context.generate_dataset(1'000'000, 2).DebugString();
  run_repair(context);
  EXPECT_TRUE(context.has_succeeded);
  EXPECT_EQ(context.dataset.DebugString(), expected_manifest);
}

TEST(RepairJobTest, ReplacesReplicasOfLostWorkerAndFailedDisk) {
  FakeJobContext context(5);
  context.generate_dataset(1'000'000, 3);
  context.workers["w1"].is_live = false;
  context.workers["w2"].disks[0].set_failure("EIO");
  run_repair(context);
  EXPECT_TRUE(context.has_succeeded);
  expect_replicated(context, context.dataset, 3);
}

TEST(RepairJobTest, RewritesMissingReplicaOnTheSameWorkerIfThereIsNoOther) {
  FakeJobContext context(2);
  context.generate_dataset(1'000'000, 2);
  context.stored_replicas.erase(context.stored_replicas.begin());
  run_repair(context);
  EXPECT_TRUE(context.has_succeeded);
  expect_replicated(context, context.dataset, 2);
}

TEST(RepairJobTest, MovesOnlyReplicasOffDrainingWorker) {
  FakeJobContext context(3);
  context.generate_dataset(1'000'000, 1);
  context.workers["w0"].is_draining = true;
  run_repair(context);
  context.workers["w0"].is_live = false;
  expect_replicated(context, context.dataset, 1);
}

TEST(RepairJobTest, KeepsReferencesToUnreachableReplicasThatItCannotReplace) {
  for (const int replica_count : {1, 2}) {
    FakeJobContext context(2);
    context.generate_dataset(1'000'000, replica_count);
    context.workers["w1"].is_live = false;
    EXPECT_THAT([&] { run_repair(context); },
                throws_error(ErrorCode::kFailed, replica_count == 1 ? "on w1 has no usable" : "failure domains"));
    context.workers["w1"].is_live = true;
    expect_replicated(context, context.dataset, replica_count);
  }
}

TEST(RepairJobTest, EndsIfEveryCopyFails) {
  FakeJobContext context(3);
  context.generate_dataset(1'000'000, 2);
  context.workers["w0"].is_live = false;
  context.full_workers = {"w1", "w2"};
  EXPECT_THAT([&] { run_repair(context); }, throws_error(ErrorCode::kFailed, "no space"));
}

}  // namespace
}  // namespace pipesort::coordinator
