#include "coordinator/simulation/cluster_test.h"
#include "util/job_reference.h"

namespace pipesort::coordinator::simulation {
namespace {

class JobIdentityTest : public ClusterTest {
 protected:
  JobIdentityTest() { generate_input(/*replica_count=*/1); }

  pb::JobStatus run_sort(const std::string& client_name, const std::string& output, bool retries = true) {
    pb::JobRequest request = make_sort_request("night", "input", output);
    request.set_retry_failed(retries);
    return cluster_.wait_for_job(format_job_reference(get_leader().submit_job(request, client_name)));
  }

  // Submits a job that replaces "input", and returns its ID.
  std::string submit_input_writer() {
    pb::JobRequest request = make_generate_request("input", /*record_count=*/4, /*replica_count=*/1);
    request.clear_job_id();
    request.mutable_generate()->set_replace(true);
    return get_leader().submit_job(request).job_id();
  }
};

TEST_F(JobIdentityTest, EachClientHasItsOwnJobUnderOneId) {
  EXPECT_EQ(format_job_reference(run_sort("a", "first", /*retries=*/false)), "a~night~1");
  EXPECT_EQ(format_job_reference(run_sort("b", "second", /*retries=*/false)), "b~night~1");
  get_leader().remove_dataset("second");
  cluster_.stop_leader(0);
  cluster_.run_until("a leader is elected", [this] { return cluster_.has_leader(); });
  EXPECT_EQ(format_job_reference(run_sort("a", "first")), "a~night~1");
  EXPECT_EQ(format_job_reference(run_sort("b", "second")), "b~night~2");

  EXPECT_EQ(get_leader().resolve_job("night", "a"), "a~night~1");
  EXPECT_EQ(get_leader().resolve_job("b~night", "a"), "b~night~2");
  EXPECT_EQ(get_leader().resolve_job("b~night~1", "a"), "b~night~1");
  EXPECT_THROW(get_leader().resolve_job("night", "c"), InvalidInputError);
  for (const char* reference : {"c~night", "a~night~2", "~"})
    EXPECT_THROW(get_leader().resolve_job(reference, "a"), NotFoundError) << reference;
  for (const char* reference : {"a~night~", "a~night~0", "a~night~-1", "a~night~1~1", "a~night~4294967296"})
    EXPECT_THROW(get_leader().resolve_job(reference, "a"), InvalidInputError) << reference;
}

TEST_F(JobIdentityTest, SameCommandOfAnotherClientContinuesTheJob) {
  run_sort("scheduler", "output");
  EXPECT_EQ(format_job_reference(run_sort("operator", "output")), "scheduler~night~1");
  get_leader().remove_dataset("output");
  EXPECT_EQ(run_sort("operator", "output").submitted_by(), "operator");
  EXPECT_EQ(format_job_reference(run_sort("scheduler", "output")), "scheduler~night~2");
  EXPECT_EQ(get_leader().resolve_job("night", "operator"), "scheduler~night~2");
}

TEST_F(JobIdentityTest, RepetitionBehindAWriterOfItsInputRunsOnlyWithRetryFailed) {
  run_sort("a", "output");
  submit_input_writer();
  const pb::JobStatus refused = run_sort("a", "output", /*retries=*/false);
  EXPECT_THAT(refused.error().message(), testing::HasSubstr("its input input has been replaced"));
  EXPECT_EQ(run_sort("a", "output").state(), pb::JobStatus::succeeded);
  submit_input_writer();
  const pb::JobStatus repeated = run_sort("a", "output");
  EXPECT_EQ(repeated.state(), pb::JobStatus::succeeded);
  EXPECT_FALSE(repeated.is_unchanged());
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
