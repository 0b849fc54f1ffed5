#include "coordinator/jobs/fake_job_context.h"

namespace pipesort::coordinator {
namespace {

class PutJobTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kRecordCount = 9'600'000;

  PutJobTest() {
    pb::JobRequest request;
    request.mutable_put()->set_expected_bytes(kRecordCount * 100);
    job_ = create_job(request, context_);
    job_->start();
  }

  // Does what a client does before it commits.
  pb::PutCommitRequest upload_files() {
    pb::PutAllocationRequest request;
    const std::uint64_t file_record_count = job_->allocate_put_files(request).preferred_record_count();
    for (std::uint64_t count = 0; count < kRecordCount; count += file_record_count) {
      request.add_record_counts(std::min(file_record_count, kRecordCount - count));
    }
    pb::PutCommitRequest commit;
    *commit.mutable_files() = job_->allocate_put_files(request).files();
    commit.mutable_tally()->set_record_count(kRecordCount);
    store_files(commit);
    return commit;
  }

  // Replaces the job by one whose file sizes are confirmed before its parity is planned.
  pb::PutCommitRequest upload_large_put_with_parity() {
    constexpr int kFileCount = 70;
    constexpr std::uint64_t kFileRecordCount = kGiB / 100;
    for (auto& [name, worker] : context_.workers) worker.hardware.set_memory_bytes(16 * kGiB);
    pb::JobRequest request;
    request.mutable_put()->set_parity(true);
    job_ = create_job(request, context_);
    job_->start();
    pb::PutAllocationRequest allocation_request;
    allocation_request.mutable_record_counts()->Resize(kFileCount, kFileRecordCount);
    pb::PutCommitRequest commit;
    *commit.mutable_files() = job_->allocate_put_files(allocation_request).files();
    commit.mutable_tally()->set_record_count(kFileCount * kFileRecordCount);
    store_files(commit);
    return commit;
  }

  void store_files(const pb::PutCommitRequest& commit) {
    for (const pb::DataFile& file : commit.files()) {
      for (const pb::Replica& replica : file.replicas()) context_.stored_replicas.emplace(replica.worker(), file.id());
    }
  }

  void expect_encoding(const pb::PutCommitRequest& commit) {
    bool is_encoding = false;
    context_.answer_task = [&](const std::string&, const pb::DatasetTaskSpec& spec, pb::TaskReport&) {
      is_encoding = spec.has_open_parity();
    };
    job_->commit_put(commit);
    while (!is_encoding && context_.get_pending_task_count() > 0) context_.run_next_task();
    EXPECT_TRUE(is_encoding);
  }

  void expect_rejected(const pb::PutCommitRequest& commit, const std::string& text) {
    EXPECT_THAT([&] { job_->commit_put(commit); }, throws_error(ErrorCode::kInvalidInput, text));
  }

  FakeJobContext context_{5};
  std::unique_ptr<Job> job_;
};

TEST_F(PutJobTest, SpreadsRecordsEvenlyOverAllDisks) {
  std::map<std::pair<std::string, std::uint32_t>, std::uint64_t> record_counts;
  const pb::PutCommitRequest commit = upload_files();
  for (const pb::DataFile& file : commit.files()) {
    for (const pb::Replica& replica : file.replicas()) {
      record_counts[{replica.worker(), replica.disk_index()}] += file.record_count();
    }
  }
  EXPECT_THAT(record_counts, testing::Each(testing::Pair(testing::_, 2 * kRecordCount / 20)));
}

TEST_F(PutJobTest, EachRowOfFilesLoadsAllDisksEqually) {
  constexpr int kDiskCount = 20;
  pb::PutAllocationRequest request;
  request.mutable_record_counts()->Resize(kDiskCount, 1);
  for (int row = 0; row < 5; ++row) {
    std::map<std::pair<std::string, std::uint32_t>, int> replica_counts;
    const pb::PutAllocation allocation = job_->allocate_put_files(request);
    for (const pb::DataFile& file : allocation.files()) {
      for (const pb::Replica& replica : file.replicas()) ++replica_counts[{replica.worker(), replica.disk_index()}];
    }
    EXPECT_THAT(replica_counts, testing::Each(testing::Pair(testing::_, 2)));
  }
}

TEST_F(PutJobTest, FilesOfAStreamGrowButLeaveSeveralDisksBusy) {
  pb::JobRequest stream_request;
  stream_request.mutable_put();
  job_ = create_job(stream_request, context_);
  job_->start();
  const auto get_file_bytes_after = [&](std::uint64_t further_bytes) {
    pb::PutAllocationRequest request;
    request.add_record_counts(further_bytes / 100);
    return static_cast<double>(job_->allocate_put_files(request).preferred_record_count() * 100);
  };
  EXPECT_NEAR(get_file_bytes_after(kMiB), 4 * kMiB, 100);
  // The 20 disks share the client's buffers.
  EXPECT_NEAR(get_file_bytes_after(100 * kGiB), 384.0 * kMiB / 20, 100);
  EXPECT_NEAR(get_file_bytes_after(10'000 * kGiB), 256 * kMiB, 100);
}

TEST_F(PutJobTest, RepeatedCommitRestoresReplicaThatTheClientDropped) {
  pb::PutCommitRequest commit = upload_files();
  commit.mutable_files(3)->mutable_replicas()->RemoveLast();
  job_->commit_put(commit);
  job_->commit_put(commit);
  context_.run_all_tasks();
  ASSERT_TRUE(context_.has_succeeded);
  expect_replicated(context_, context_.dataset, 2);
  EXPECT_EQ(context_.executed_task_counts[pb::DatasetTaskSpec::kCopy], 1);
}

TEST_F(PutJobTest, LargePutWithParityUsesTheSecondReplicaOfAMissingFile) {
  const pb::PutCommitRequest commit = upload_large_put_with_parity();
  context_.stored_replicas.erase({commit.files(3).replicas(0).worker(), commit.files(3).id()});
  expect_encoding(commit);
}

TEST_F(PutJobTest, LargePutWithParityUsesTheSecondReplicasOfAHolderWhoseTasksFail) {
  const pb::PutCommitRequest commit = upload_large_put_with_parity();
  context_.failing_workers = {"w1"};
  expect_encoding(commit);
}

TEST_F(PutJobTest, FailsOnlyWhenKeepAlivesStop) {
  const double timeout_seconds = context_.get_options().lease_ttl_seconds;
  context_.seconds = timeout_seconds - 1;
  job_->allocate_put_files({});
  context_.seconds = timeout_seconds + 1;
  job_->handle_tick();
  context_.seconds = 2 * timeout_seconds;
  EXPECT_THAT([&] { job_->handle_tick(); }, throws_error(ErrorCode::kFailed, "sent no request"));
}

TEST_F(PutJobTest, RejectsInconsistentCommits) {
  const pb::PutCommitRequest valid = upload_files();
  pb::PutCommitRequest commit = valid;
  commit.mutable_files()->RemoveLast();
  expect_rejected(commit, "the tally has record_count=9600000");
  *commit.add_files() = commit.files(0);
  expect_rejected(commit, "twice");
  commit = valid;
  commit.mutable_files(0)->mutable_replicas(0)->mutable_imported()->set_path("/input");
  expect_rejected(commit, "managed replicas");
}

}  // namespace
}  // namespace pipesort::coordinator
