#include "coordinator/protection/parity_tasks.h"

#include "coordinator/health/protection.h"
#include "coordinator/jobs/fake_job_context.h"
#include "coordinator/jobs/sections.h"
#include "coordinator/protection/pre_commit.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::coordinator {
namespace {

constexpr int kMemberCount = 16;
constexpr int kFilesPerMember = 4;
constexpr std::uint32_t kUnitsPerFile = kMemberCount - 2;
constexpr std::uint64_t kUnitRecordCount = 1000;

// Workers w0 to w15 have one partition each, whose units are in the groups of all but the worker and its predecessor.
class ParityTasksTest : public testing::Test {
 protected:
  void create_dataset(std::size_t worker_count) {
    workers_ = FakeJobContext(worker_count).workers;
    manifest_.mutable_header()->set_record_size(100);
    manifest_.mutable_header()->set_replica_count(1);
    manifest_.mutable_header()->set_parity_count(2);
    manifest_.mutable_header()->set_parity_unit_record_count(kUnitRecordCount);
    for (int member = 0; member < kMemberCount; ++member) {
      pb::Partition& partition = *manifest_.add_partitions();
      for (int disk = 0; disk < kFilesPerMember; ++disk) *partition.add_files() = make_file(member, disk);
    }
    for (int holder = 0; holder < kMemberCount; ++holder) {
      pb::ParityGroup& group = *manifest_.add_parity_groups();
      for (const int offset : {0, 1}) *group.add_files() = make_file((holder + offset) % kMemberCount, offset);
      for (std::uint32_t index = 0; index < kUnitsPerFile; ++index) {
        pb::ParityColumn& column = *group.add_columns();
        for (const pb::DataFile& file :
             manifest_.partitions((holder + 2 + static_cast<int>(index)) % kMemberCount).files()) {
          column.add_file_ids(file.id());
          column.add_file_numbers(column.file_ids_size());
          column.add_unit_indexes(index);
        }
      }
    }
  }

  pb::DataFile make_file(int worker_index, int disk_index) {
    pb::DataFile file;
    file.set_id(++last_file_id_);
    file.set_record_count(kUnitsPerFile * kUnitRecordCount);
    file.add_replicas()->set_worker(fmt::format("w{}", worker_index));
    file.mutable_replicas(0)->set_disk_index(disk_index);
    return file;
  }

  storage::ParityIndex make_index() const { return storage::ParityIndex(std::make_shared<pb::Manifest>(manifest_)); }

  // Returns the names of the workers and disks that a plan writes each partition's files to.
  std::map<int, std::multiset<std::string>> list_targets(const CopyPlan& plan) const {
    std::map<int, std::multiset<std::string>> targets;
    for (const auto& [worker, spec] : plan.specs) {
      for (const pb::CopyTask::File& copy : spec.copy().files()) {
        targets[static_cast<int>(copy.source().id() - 1) / kFilesPerMember].insert(
            fmt::format("{}/{}", copy.target_worker().empty() ? worker : copy.target_worker(), copy.disk_index()));
      }
    }
    return targets;
  }

  WorkerMap workers_;
  pb::Manifest manifest_;
  std::uint64_t last_file_id_ = 0;
};

TEST_F(ParityTasksTest, FilesOfTwoLostWorkersGoToTwoDomainsOutsideTheirGroups) {
  create_dataset(kMemberCount + 2);
  workers_.at("w3").is_live = workers_.at("w9").is_live = false;
  const CopyPlan plan = plan_rebuilds(make_index(), workers_, {});
  EXPECT_THAT(list_targets(plan),
              testing::ElementsAre(testing::Pair(3, testing::ElementsAre("w16/0", "w16/1", "w16/2", "w16/3")),
                                   testing::Pair(9, testing::ElementsAre("w17/0", "w17/1", "w17/2", "w17/3"))));
  EXPECT_EQ(plan.specs.size(), 2 * kFilesPerMember);
}

TEST_F(ParityTasksTest, RebuildIsPlannedByTheStoredSize) {
  constexpr std::uint64_t kStoredSize = kUnitsPerFile * kUnitRecordCount * 100 - 12'345;
  create_dataset(kMemberCount + 2);
  for (pb::DataFile& file : *manifest_.mutable_partitions(3)->mutable_files()) {
    file.set_record_count(3 * file.record_count());
    file.mutable_frames()->set_stored_size(kStoredSize);
  }
  workers_.at("w3").is_live = false;
  EXPECT_EQ(plan_rebuilds(make_index(), workers_, {}).byte_count, kFilesPerMember * kStoredSize);
}

TEST_F(ParityTasksTest, CorruptFileIsRebuiltOnTheWorkerOfItsPartition) {
  create_dataset(kMemberCount + 2);
  workers_.at("w3").bad_file_ids = {manifest_.partitions(3).files(0).id()};
  EXPECT_THAT(list_targets(plan_rebuilds(make_index(), workers_, {})),
              testing::ElementsAre(testing::Pair(3, testing::ElementsAre("w3/0"))));
}

TEST_F(ParityTasksTest, FilesThatTheWorkerOfTheirPartitionCannotWriteInTimeGoToFreeDomains) {
  create_dataset(kMemberCount + 2);
  WorkerInfo& home = workers_.at("w3");
  // Together the disks write one file per second.
  for (int index = 0; index < kFilesPerMember; ++index)
    home.hardware.add_disks()->set_write_bytes_per_second(100.0 * kUnitsPerFile * kUnitRecordCount / kFilesPerMember);
  for (const int index : {0, 1, 2}) home.bad_file_ids.insert(manifest_.partitions(3).files(index).id());
  const auto count_home_files = [this](double max_home_seconds) {
    const CopyPlan plan = plan_rebuilds(make_index(), workers_, {}, DrainPolicy::kKeep, {}, {}, {}, max_home_seconds);
    EXPECT_FALSE(plan.has_target_in_own_group);
    return std::ranges::count_if(list_targets(plan).at(3), [](const auto& disk) { return disk.starts_with("w3/"); });
  };
  EXPECT_EQ(count_home_files(HUGE_VAL), 3);
  EXPECT_EQ(count_home_files(1.5), 1);
}

TEST_F(ParityTasksTest, SlowDiskIsNoRebuildTarget) {
  create_dataset(kMemberCount + 2);
  for (auto& [name, worker] : workers_) {
    for (pb::DiskStatus& disk : worker.disks) disk.set_current_bytes_per_second(100e6);
  }
  workers_.at("w3").disks[0].set_current_bytes_per_second(10e6);
  workers_.at("w3").bad_file_ids = {manifest_.partitions(3).files(0).id()};
  EXPECT_THAT(list_targets(plan_rebuilds(make_index(), workers_, {})),
              testing::ElementsAre(testing::Pair(3, testing::ElementsAre(testing::Ne("w3/0")))));
}

TEST_F(ParityTasksTest, WithoutAFreeDomainFilesAreSpread) {
  create_dataset(kMemberCount);
  workers_.at("w3").is_live = false;
  EXPECT_EQ(plan_rebuilds(make_index(), workers_, {}).space.size(), kFilesPerMember);
}

TEST_F(ParityTasksTest, NothingIsRebuiltAfterThreeLossesOrWithoutSpace) {
  create_dataset(kMemberCount);
  workers_.at("w1").is_live = false;
  for (auto& [name, worker] : workers_) {
    for (pb::DiskStatus& disk : worker.disks) disk.set_available_bytes(1000);
  }
  const CopyPlan plan = plan_rebuilds(make_index(), workers_, {});
  EXPECT_TRUE(plan.specs.empty());
  EXPECT_THAT(plan.space_shortage, testing::HasSubstr("available_bytes=1000"));
  workers_.at("w5").is_live = workers_.at("w9").is_live = false;
  EXPECT_EQ(Protection(make_index(), workers_).get_dataset_tolerance(), -1);
  EXPECT_EQ(plan_rebuilds(make_index(), workers_, {}).space_shortage, "");
}

TEST_F(ParityTasksTest, SingleFileIsRebuiltInPartsAndCountsOnlyIfAllSucceed) {
  create_dataset(18);
  manifest_.mutable_header()->set_record_size(2048);
  manifest_.mutable_partitions(3)->mutable_files(0)->clear_replicas();
  TaskOutcomes outcomes;
  for (const auto& [worker, spec] :
       plan_rebuilds(make_index(), workers_, {}, DrainPolicy::kKeep, [] { return 7; }).specs) {
    outcomes[worker].spec = spec;
    outcomes[worker].report.mutable_dataset_result()->add_files()->set_file_id(spec.copy().files(0).source().id());
  }
  ASSERT_EQ(outcomes.size(), 4);
  EXPECT_FALSE(outcomes.contains("w3"));
  TaskOutcomes incomplete_outcomes = outcomes;
  incomplete_outcomes.begin()->second.report.clear_dataset_result();
  EXPECT_THAT(apply_copies(manifest_, incomplete_outcomes).new_replicas, testing::IsEmpty());
  EXPECT_THAT(apply_copies(manifest_, outcomes).new_replicas, testing::ElementsAre(testing::Key("w3")));
}

// The workers carry out confirmations and rebuilds, but no encoding yields a group.
class ParityPreCommitTest : public ParityTasksTest {
 protected:
  ParityPreCommitTest() {
    create_dataset(context_.workers.size());
    for (const pb::DataFile* file : storage::list_files(manifest_)) {
      context_.stored_replicas.emplace(file->replicas(0).worker(), file->id());
    }
    for (auto& [name, worker] : context_.workers) worker.hardware.set_memory_bytes(kGiB);
    context_.answer_task = [](const std::string&, const pb::DatasetTaskSpec&, pb::TaskReport&) {};
  }

  PreCommitResult run_pre_commit() {
    PreCommitResult result;
    PreCommit pre_commit(context_);
    pre_commit.start(manifest_, [&](PreCommitResult outcome) { result = std::move(outcome); });
    context_.run_all_tasks();
    return result;
  }

  // Removes one file of w3 that is large enough for four parts, and returns its replica.
  FakeJobContext::ReplicaId remove_large_file() {
    manifest_.mutable_header()->set_record_size(2048);
    pb::DataFile& file = *manifest_.mutable_partitions(3)->mutable_files(0);
    file.clear_replicas();
    context_.stored_replicas.erase({"w3", file.id()});
    return {"w3", file.id()};
  }

  // The target of the first `restart_count` rebuilds has no file, although all parts succeed.
  PreCommitResult run_pre_commit_with_restarts(int restart_count) {
    const FakeJobContext::ReplicaId replica = remove_large_file();
    PreCommitResult result;
    PreCommit pre_commit(context_);
    pre_commit.start(manifest_, [&](PreCommitResult outcome) { result = std::move(outcome); });
    while (context_.get_pending_task_count() > 0) {
      const bool should_restart = context_.event_counts["output_rebuilt"] < restart_count;
      context_.run_next_task();
      if (should_restart) context_.stored_replicas.erase(replica);
    }
    return result;
  }

  FakeJobContext context_{20};
};

TEST_F(ParityPreCommitTest, RebuildsTheOutputOfALostWorker) {
  context_.workers.at("w3").is_live = false;
  const PreCommitResult result = run_pre_commit();
  EXPECT_THAT(result.lost_file_ids, testing::IsEmpty());
  EXPECT_EQ(context_.event_counts["output_rebuilt"], 1);
  expect_replicated(context_, result.manifest, 1);
}

TEST_F(ParityPreCommitTest, RebuildsAFileAgainWhoseTargetHasRestartedBetweenItsParts) {
  const PreCommitResult result = run_pre_commit_with_restarts(1);
  EXPECT_EQ(context_.executed_task_counts[pb::DatasetTaskSpec::kCopy], 2 * 4);
  ASSERT_EQ(result.manifest.partitions_size(), kMemberCount);
  expect_replicated(context_, result.manifest, 1);
}

TEST_F(ParityPreCommitTest, FailsIfTheTargetRestartsBetweenThePartsOfEveryAttempt) {
  EXPECT_THAT([&] { run_pre_commit_with_restarts(100); }, throws_error(ErrorCode::kFailed, "missing"));
}

// No confirmation follows the last attempt of a repair, so the success of a copy must prove that its file is complete.
TEST_F(ParityPreCommitTest, RepairDoesNotRebuildAFileInParts) {
  remove_large_file();
  context_.dataset = manifest_;
  pb::JobRequest request;
  request.mutable_repair();
  context_.run_job(request);
  EXPECT_EQ(context_.executed_task_counts[pb::DatasetTaskSpec::kCopy], 1);
  expect_replicated(context_, context_.dataset, 1);
}

TEST_F(ParityPreCommitTest, MovesFilesOffAnUnresponsiveDiskWithinTheirWorker) {
  context_.workers.at("w3").disks[2].set_is_stalled(true);
  context_.workers.at("w3").disks[2].set_is_unresponsive(true);
  const pb::Replica replica = run_pre_commit().manifest.partitions(3).files(2).replicas(0);
  EXPECT_EQ(replica.worker(), "w3");
  EXPECT_NE(replica.disk_index(), 2);
}

TEST_F(ParityPreCommitTest, ReportsFilesThatCannotBeRebuiltOrStored) {
  context_.workers.at("w3").is_live = false;
  for (const auto& [name, worker] : context_.workers) context_.full_workers.insert(name);
  EXPECT_THAT(run_pre_commit().lost_file_ids, testing::SizeIs(kFilesPerMember));
  context_.full_workers.clear();
  for (const char* name : {"w7", "w11"}) context_.workers.at(name).is_live = false;
  EXPECT_THAT(run_pre_commit().lost_file_ids, testing::SizeIs(3 * kFilesPerMember));
}

TEST_F(ParityPreCommitTest, DoesNotAcceptUnitsWithoutParityWhileEnoughDomainsAreUp) {
  manifest_.mutable_parity_groups()->RemoveLast();
  EXPECT_THAT([&] { run_pre_commit(); }, throws_error(ErrorCode::kFailed, "some units have no parity"));
}

TEST_F(ParityPreCommitTest, DoesNotReplaceADatasetThatHasMoreProtection) {
  const ManifestPointer complete_dataset = std::make_shared<pb::Manifest>(manifest_);
  manifest_.mutable_parity_groups(0)->mutable_files(1)->clear_replicas();
  run_pre_commit();
  EXPECT_EQ(context_.event_counts["parity_reduced"], 1);
  EXPECT_GT(context_.event_counts["parity_encoded"], 0);
  context_.replaced_dataset = complete_dataset;
  EXPECT_THAT([&] { run_pre_commit(); }, throws_error(ErrorCode::kFailed, "tolerated_loss_count=1"));
}

TEST_F(ParityPreCommitTest, RepeatableJobFailsWithoutSpaceForItsSecondParity) {
  manifest_.mutable_parity_groups(0)->mutable_files(1)->clear_replicas();
  context_.refuses_reservations = true;
  run_pre_commit();
  EXPECT_EQ(context_.event_counts["parity_reduced"], 1);
  PreCommit pre_commit(context_);
  pre_commit.require_space_for_parity();
  pre_commit.start(manifest_, [](const PreCommitResult& /*result*/) { ADD_FAILURE() << "the output was accepted"; });
  EXPECT_THAT([&] { context_.run_all_tasks(); }, throws_error(ErrorCode::kRefused, "not enough disk space"));
}

TEST_F(ParityTasksTest, WorkersShareTheLostSectionsOfAScan) {
  create_dataset(kMemberCount);
  workers_.at("w3").is_live = false;
  std::set<std::string> readers;
  for (const WorkerInfo* worker : list_writable_workers(workers_)) readers.insert(worker->name);
  const auto manifest = std::make_shared<pb::Manifest>(manifest_);
  for (const auto& [reader, sections] :
       assign_sections(manifest, list_sections(manifest_, workers_), workers_, readers)) {
    const auto rebuilt_count = std::ranges::count_if(sections, &pb::Section::has_parity_sources);
    EXPECT_THAT(rebuilt_count, testing::AnyOf(3, 4)) << reader;
  }
}

}  // namespace
}  // namespace pipesort::coordinator
