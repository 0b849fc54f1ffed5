#include "coordinator/health/replica_spread.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "coordinator/jobs/shared_readers.h"

namespace pipesort::coordinator {
namespace {

// Both replicas have the same inode number, and their ctimes are `ctime_step_ns` apart, or absent.
bool is_drain_of_mirror_detected(std::optional<std::int64_t> ctime_step_ns) {
  pb::Manifest manifest;
  pb::DataFile& file = *manifest.add_partitions()->add_files();
  WorkerMap workers;
  for (int index = 0; index < 2; ++index) {
    const std::string name = "worker-" + std::to_string(index);
    workers[name].failure_domain = name;
    workers[name].is_draining = index == 0;
    pb::Replica& replica = *file.add_replicas();
    replica.set_worker(name);
    replica.mutable_imported()->set_inode(12);
    if (ctime_step_ns) replica.mutable_imported()->set_ctime_ns((index + 1) * *ctime_step_ns);
  }
  return has_draining_mirror(manifest, workers);
}

TEST(ReplicaSpreadTest, CtimesDistinguishMirrorsWithEqualInodes) {
  EXPECT_TRUE(is_drain_of_mirror_detected(/*ctime_step_ns=*/1));
  EXPECT_FALSE(is_drain_of_mirror_detected(/*ctime_step_ns=*/0));
}

TEST(ReplicaSpreadTest, MirrorsOfRelease020WithEqualInodesAreDetected) {
  EXPECT_TRUE(is_drain_of_mirror_detected(/*ctime_step_ns=*/std::nullopt));
}

// An expected failure: release 0.4.1 has stored the same manifest for them as for a shared file.
TEST(ReplicaSpreadTest, ClonedMirrorsOfRelease041AreDetected) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_drain_of_mirror_detected(/*ctime_step_ns=*/0)), "Actual: false");
}

// A file has replicas on three of four workers, the first of which drains. Its dataset has replica_count=kMirrorCount.
TaskSpecs plan_readers_during_drain(const std::optional<pb::ImportedFile>& imported) {
  pb::Manifest manifest;
  manifest.mutable_header()->set_replica_count(kMirrorCount);
  pb::DataFile& file = *manifest.add_partitions()->add_files();
  WorkerMap workers;
  for (std::size_t index = 0; index <= kSharedReaderCount; ++index) {
    const std::string name = "worker-" + std::to_string(index);
    WorkerInfo& worker = workers[name];
    worker.name = worker.failure_domain = name;
    worker.is_live = true;
    worker.is_draining = index == 0;
    worker.disks.emplace_back();
    if (index == kSharedReaderCount) break;
    pb::Replica& replica = *file.add_replicas();
    replica.set_worker(name);
    if (imported) *replica.mutable_imported() = *imported;
  }
  return plan_shared_readers(manifest, workers, /*attempt_index=*/0);
}

TEST(ReplicaSpreadTest, DrainingReaderOfASharedFileOfRelease020IsReplaced) {
  pb::ImportedFile imported;
  imported.set_inode(12);
  EXPECT_TRUE(plan_readers_during_drain(imported).contains("worker-3"));
}

TEST(ReplicaSpreadTest, ReadersDoNotReplaceRequestedCopies) {
  pb::ImportedFile imported;
  imported.set_ctime_ns(1);
  EXPECT_TRUE(plan_readers_during_drain(imported).empty());
  EXPECT_TRUE(plan_readers_during_drain(std::nullopt).empty());
}

}  // namespace
}  // namespace pipesort::coordinator
