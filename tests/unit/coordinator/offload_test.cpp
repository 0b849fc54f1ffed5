#include "coordinator/sort/offload.h"

#include <gmock/gmock.h>

namespace pipesort::coordinator {
namespace {

// Returns the members whose disks member 0 may use, if members have equal ranges and the given disk rates.
std::vector<std::uint32_t> list_targets_of_first_member(const std::vector<double>& disk_rates,
                                                        double merge_seconds = 10) {
  std::vector<pb::OutputCandidate> candidates(disk_rates.size());
  std::vector<MergeBacklog> backlogs;
  for (std::uint32_t index = 0; index < disk_rates.size(); ++index) {
    candidates[index].add_targets()->set_member_index(index);
    backlogs.push_back(
        {index, 2e9 - merge_seconds * disk_rates[index] / 2, 2e9, disk_rates[index], {&candidates[index], 1}});
  }
  auto offloads = plan_offloads(backlogs);
  std::vector<std::uint32_t> target_indexes;
  for (const pb::OutputCandidate& candidate : offloads[0])
    target_indexes.push_back(candidate.targets(0).member_index());
  return target_indexes;
}

TEST(OffloadTest, LateMemberGetsOnlyDisksOfMembersThatAreNotLate) {
  EXPECT_THAT(list_targets_of_first_member({30e6, 80e6, 40e6, 80e6, 78e6}), testing::UnorderedElementsAre(1, 3, 4));
}

TEST(OffloadTest, LowRateEstimateAloneCausesNoOffload) {
  EXPECT_THAT(list_targets_of_first_member({30e6, 80e6, 80e6}, /*merge_seconds=*/0), testing::IsEmpty());
}

TEST(OffloadTest, SmallDifferencesCauseNoOffload) {
  EXPECT_THAT(list_targets_of_first_member({74e6, 80e6, 80e6}, /*merge_seconds=*/30), testing::IsEmpty());
}

}  // namespace
}  // namespace pipesort::coordinator
