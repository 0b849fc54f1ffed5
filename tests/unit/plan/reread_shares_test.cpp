#include "plan/load/reread_shares.h"

#include <gmock/gmock.h>

namespace pipesort::plan {
namespace {

auto has_bytes(const std::vector<double>& expected_bytes) {
  return testing::Pointwise(testing::DoubleNear(0.1), expected_bytes);
}

TEST(RereadSharesTest, MembersFinishTogetherAndDisksShareByRate) {
  const std::vector<RereadingMember> members = {{{{1, 1000}, {3, 1000}}, 100}, {{{3, 1000}, {3, 1000}}, 100}};
  EXPECT_THAT(divide_second_reads(members, /*total_bytes=*/300, /*max_fraction=*/1),
              testing::ElementsAre(has_bytes({25, 75}), has_bytes({100, 100})));
}

TEST(RereadSharesTest, DiskWithoutInputLeavesItsNeighbourTimeToRead) {
  const std::vector<RereadingMember> members = {{{{1, 0}, {1, 1000}}, 120}, {{{1, 1000}, {1, 1000}}, 120}};
  EXPECT_THAT(divide_second_reads(members, /*total_bytes=*/160, /*max_fraction=*/1),
              testing::ElementsAre(has_bytes({0, 80}), has_bytes({40, 40})));
}

TEST(RereadSharesTest, OtherMembersTakeWhatExceedsTheInputOfAFastDisk) {
  const std::vector<RereadingMember> members = {{{{1.1, 100}}, 0}, {{{0.9, 100}}, 0}};
  EXPECT_THAT(divide_second_reads(members, /*total_bytes=*/170, /*max_fraction=*/0.9),
              testing::ElementsAre(has_bytes({90}), has_bytes({80})));
}

TEST(RereadSharesTest, OneDiskDoesNotTakeTheSecondReadsOfAll) {
  const std::vector<RereadingMember> members = {{{{1, 1000}, {1, 0}, {1, 0}, {1, 0}}, 0}};
  EXPECT_THAT(divide_second_reads(members, /*total_bytes=*/400, /*max_fraction=*/1),
              testing::ElementsAre(has_bytes({115, 0, 0, 0})));
}

}  // namespace
}  // namespace pipesort::plan
