#include "coordinator/jobs/fake_job_context.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/job_support.h"

namespace pipesort::coordinator {
namespace {

class ImportJobTest : public testing::Test {
 protected:
  ImportJobTest() {
    request_.set_glob("*");
    context_.answer_task = [this](const std::string& worker, const pb::DatasetTaskSpec&, pb::TaskReport& report) {
      *report.mutable_dataset_result() = listings_[worker];
    };
  }

  void add_file(const std::string& worker, const std::string& name, std::uint64_t record_count, std::uint64_t inode) {
    pb::ListedFile& listed = *listings_[worker].add_listed_files();
    listed.set_relative_path(name);
    listed.set_matched_path("/import/" + name);
    listed.set_record_count(record_count);
    listed.mutable_file()->set_path(listed.matched_path());
    listed.mutable_file()->set_offset(kHeaderBytes);
    listed.mutable_file()->set_size(kHeaderBytes + 100 * record_count);
    listed.mutable_file()->set_inode(inode);
  }

  void run_import() {
    pb::JobRequest request;
    *request.mutable_import() = request_;
    context_.run_job(request);
  }

  void expect_error(ErrorCode code, const std::string& text) {
    EXPECT_THAT([&] { run_import(); }, throws_error(code, text));
    EXPECT_FALSE(context_.has_succeeded);
  }

  // Expects that the files are consecutive pieces of one input file.
  void expect_pieces_tile(std::uint64_t record_count) const {
    std::uint64_t offset = kHeaderBytes;
    for (const pb::DataFile* file : list_files(context_.dataset)) {
      ASSERT_EQ(file->replicas(0).imported().offset(), offset);
      offset += 100 * file->record_count();
    }
    EXPECT_EQ(offset, kHeaderBytes + 100 * record_count);
  }

  static constexpr std::uint64_t kHeaderBytes = 7;
  FakeJobContext context_{11};
  pb::ImportRequest request_;
  std::map<std::string, pb::DatasetTaskResult> listings_;
};

TEST_F(ImportJobTest, OrdersWorkersNaturallyAndCountsEmptyFiles) {
  add_file("w10", "a", 3, 1);
  add_file("w2", "b", 5, 2);
  add_file("w2", "empty", 0, 3);
  request_.set_expected_file_count(3);
  request_.set_expected_record_count(8);
  run_import();
  ASSERT_EQ(list_files(context_.dataset).size(), 2);
  EXPECT_EQ(context_.dataset.partitions(0).files(0).replicas(0).worker(), "w2");
  EXPECT_FALSE(context_.dataset.header().has_checksum());
}

TEST_F(ImportJobTest, RepeatedCopiesStayOnTheOtherDisksOfWorkersOnWhichAWriteHasFailed) {
  for (auto& [name, worker] : context_.workers) {
    worker.hardware.set_memory_bytes(kGiB);
    add_file(name, name, 1'000'000, 1);
  }
  std::set<std::string> repeating_workers;
  context_.answer_task = [&](const std::string& worker, const pb::DatasetTaskSpec& spec, pb::TaskReport& report) {
    if (spec.has_list()) *report.mutable_dataset_result() = listings_[worker];
    if (spec.has_ingest() && !spec.ingest().has_parity()) repeating_workers.insert(worker);
    for (const pb::IngestTask::File& file : spec.ingest().files()) {
      pb::FileResult& result = *report.mutable_dataset_result()->add_files();
      result.set_file_id(file.file_id());
      if (worker == "w0" || file.disk_index() > 0) continue;
      EXPECT_TRUE(repeating_workers.empty());
      result.set_failure("no space");
    }
  };
  request_.set_parity(true);
  const std::unique_ptr<Job> job = create_import_job(request_, context_);
  job->start();
  while (repeating_workers.empty() && context_.get_pending_task_count() > 0) context_.run_next_task();
  for (std::size_t count = context_.get_pending_task_count(); count > 0; --count) context_.run_next_task();
  EXPECT_GE(repeating_workers.size(), context_.workers.size() - 1);
}

TEST_F(ImportJobTest, RejectsNoMatchWrongCountsAndBadPatterns) {
  expect_error(ErrorCode::kInvalidInput, "matches no file");
  add_file("w0", "a", 3, 1);
  request_.set_expected_record_count(4);
  expect_error(ErrorCode::kInvalidInput, "expected_record_count=4");
  request_.set_expected_file_count(0);
  expect_error(ErrorCode::kInvalidInput, "expected_file_count=0");
  request_.set_glob("a/../../*");
  expect_error(ErrorCode::kInvalidInput, "'..'");
}

TEST_F(ImportJobTest, NeedsEveryAddressedWorker) {
  add_file("w0", "a", 3, 1);
  context_.workers["w5"].is_live = false;
  expect_error(ErrorCode::kFailed, "worker w5 is down");
  request_.add_workers("w0");
  run_import();
  EXPECT_TRUE(context_.has_succeeded);
}

TEST_F(ImportJobTest, RefusesFileThatTwoWorkersSee) {
  add_file("w0", "a", 3, 1);
  add_file("w1", "a", 3, 1);
  expect_error(ErrorCode::kInvalidInput, "are the same file");
}

TEST_F(ImportJobTest, AcceptsEqualInodesOnDifferentDevicesOfOneHost) {
  add_file("w0", "a", 3, 1);
  add_file("w1", "a", 3, 1);
  context_.workers["w1"].host = "w0";
  listings_["w1"].mutable_listed_files(0)->set_device_id(2);
  run_import();
  EXPECT_EQ(context_.dataset.header().tally().record_count(), 6);
}

TEST_F(ImportJobTest, ReplicatesLargeFileInPiecesOverAllPeers) {
  add_file("w0", "a", 50'000'001, 1);
  request_.set_replica_count(2);
  run_import();
  expect_pieces_tile(50'000'001);
  expect_replicated(context_, context_.dataset, 2);
  EXPECT_EQ(context_.executed_task_counts[pb::DatasetTaskSpec::kCopy], 10);
}

TEST_F(ImportJobTest, DividesSharedFileEvenlyAmongWorkers) {
  for (const auto& [worker, info] : context_.workers) add_file(worker, "a", 44'000'000, 1);
  request_.set_mode(pb::ImportRequest::shared);
  run_import();
  expect_pieces_tile(44'000'000);
  expect_replicated(context_, context_.dataset, 3);
  std::map<std::string, std::uint64_t> record_counts;
  for (const pb::DataFile* file : list_files(context_.dataset)) {
    record_counts[file->replicas(0).worker()] += file->record_count();
  }
  EXPECT_THAT(record_counts, testing::Each(testing::Pair(testing::_, 4'000'000)));
}

TEST_F(ImportJobTest, RepairKeepsMirrorOfWorkerThatIsDown) {
  add_file("w0", "a", 3, 1);
  add_file("w1", "a", 3, 2);
  request_.set_mode(pb::ImportRequest::mirrored);
  run_import();
  context_.workers["w0"].is_live = false;
  pb::JobRequest repair;
  repair.mutable_repair();
  context_.run_job(repair);
  context_.workers["w0"].is_live = true;
  expect_replicated(context_, context_.dataset, 2);
}

TEST_F(ImportJobTest, RefusesSharedFileThatSomeWorkerDoesNotSee) {
  add_file("w0", "a", 3, 1);
  request_.set_mode(pb::ImportRequest::shared);
  expect_error(ErrorCode::kInvalidInput, "only 1 of worker_count=11");
}

TEST_F(ImportJobTest, RefusesSeparateFilesAtASharedPath) {
  for (const auto& [worker, info] : context_.workers) add_file(worker, "a", 3, 1);
  listings_["w3"].mutable_listed_files(0)->mutable_file()->set_ctime_ns(1);
  request_.set_mode(pb::ImportRequest::shared);
  expect_error(ErrorCode::kInvalidInput, "another mtime or ctime on worker w3");
}

TEST_F(ImportJobTest, MirrorsServeAsReplicasIfTheirSizesAgree) {
  add_file("w0", "a", 3, 1);
  add_file("w1", "a", 3, 2);
  request_.set_mode(pb::ImportRequest::mirrored);
  request_.set_replica_count(2);
  run_import();
  expect_replicated(context_, context_.dataset, 2);
  EXPECT_EQ(context_.executed_task_counts[pb::DatasetTaskSpec::kCopy], 0);

  context_.has_succeeded = false;
  add_file("w2", "a", 4, 3);
  expect_error(ErrorCode::kInvalidInput, "has size=407");
}

}  // namespace
}  // namespace pipesort::coordinator
