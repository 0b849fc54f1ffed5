#include "coordinator/tasks/worker_selection.h"

#include "coordinator/jobs/fake_job_context.h"

namespace pipesort::coordinator {
namespace {

TEST(ResolveReplicaCountTest, DefaultIsLimitedByFailureDomains) {
  WorkerMap workers = FakeJobContext(4).workers;
  EXPECT_EQ(resolve_replica_count(0, workers), 2);
  for (auto& [name, worker] : workers) worker.failure_domain = "rack";
  EXPECT_EQ(resolve_replica_count(0, workers), 1);
}

TEST(ResolveReplicaCountTest, CountThatNeedsDownWorkersIsRefusedAndLargerOneIsInvalid) {
  WorkerMap workers = FakeJobContext(3).workers;
  workers.at("w0").is_live = false;
  EXPECT_EQ(resolve_replica_count(2, workers), 2);
  EXPECT_THROW(resolve_replica_count(3, workers), RefusedError);
  EXPECT_THROW(resolve_replica_count(4, workers), InvalidInputError);
}

}  // namespace
}  // namespace pipesort::coordinator
