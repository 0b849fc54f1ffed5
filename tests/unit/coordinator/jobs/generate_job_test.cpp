#include "coordinator/jobs/fake_job_context.h"

namespace pipesort::coordinator {
namespace {

pb::JobRequest make_request(std::uint64_t record_count, std::uint32_t replica_count) {
  pb::JobRequest request;
  request.mutable_generate()->set_record_count(record_count);
  request.mutable_generate()->set_replica_count(replica_count);
  return request;
}

// The fake workers' checksums add up to this value only if each ordinal was generated exactly once.
void expect_all_records(const FakeJobContext& context, std::uint64_t record_count) {
  ASSERT_TRUE(context.has_succeeded);
  EXPECT_EQ(context.dataset.header().tally().record_count(), record_count);
  EXPECT_EQ(context.dataset.header().tally().checksum_low(), record::get_ordinal_coverage(0, record_count));
}

TEST(GenerateJobTest, GeneratesEveryRecordOnceWithoutCopies) {
  for (const std::uint64_t record_count : {0, 1, 7, 1'000'003, 2'000'000'000}) {
    FakeJobContext context(8);
    context.run_job(make_request(record_count, 0));
    expect_all_records(context, record_count);
    expect_replicated(context, context.dataset, 2);
    EXPECT_EQ(context.executed_task_counts[pb::DatasetTaskSpec::kCopy], 0);
  }
}

TEST(GenerateJobTest, SurvivesWorkerLossAtEveryStep) {
  for (const std::uint32_t replica_count : {1, 2}) {
    for (int step_count = 0; step_count < 8; ++step_count) {
      FakeJobContext context(4);
      const auto job = create_job(make_request(1'000'000, replica_count), context);
      job->start();
      for (int step = 0; step < step_count; ++step) context.run_next_task();
      context.workers["w1"].is_live = false;
      context.run_all_tasks();
      expect_all_records(context, 1'000'000);
      expect_replicated(context, context.dataset, static_cast<int>(replica_count));
    }
  }
}

TEST(GenerateJobTest, AvoidsWorkerWhoseWritesFail) {
  FakeJobContext context(3);
  context.full_workers = {"w0"};
  context.run_job(make_request(1'000'000, 1));
  expect_all_records(context, 1'000'000);
}

TEST(GenerateJobTest, GivesNothingToDrainingWorker) {
  FakeJobContext context(3);
  context.workers["w0"].is_draining = true;
  context.run_job(make_request(1'000'000, 2));
  EXPECT_EQ(context.stored_replicas.begin()->first, "w1");
}

TEST(GenerateJobTest, RejectsInvalidRequests) {
  FakeJobContext context(2);
  EXPECT_THAT([&] { context.run_job(make_request(1, 3)); }, throws_error(ErrorCode::kInvalidInput, "replica_count=3"));
  pb::JobRequest request = make_request(1, 1);
  request.mutable_generate()->set_distribution("unheard-of");
  EXPECT_THAT([&] { create_job(request, context); }, throws_error(ErrorCode::kInvalidInput, "unheard-of"));
}

}  // namespace
}  // namespace pipesort::coordinator
