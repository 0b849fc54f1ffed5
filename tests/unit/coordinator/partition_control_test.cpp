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
  EXPECT_THAT(status.error().message(), AllOf(HasSubstr("has about record_count="), HasSubstr("has room for"),
                                              HasSubstr("partition_like does not allow")));

  request.set_job_id("unconstrained");
  request.mutable_sort()->clear_partition_like();
  EXPECT_EQ(cluster_.run_job(request).state(), pb::JobStatus::succeeded);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
