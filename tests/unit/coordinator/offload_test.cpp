#include "coordinator/sort/offload.h"

#include <gmock/gmock.h>

namespace pipesort::coordinator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each pair is a member's merged fraction and disk seconds, after `elapsed_seconds` of the merge.
std::vector<std::uint32_t> list_lagging_indexes(double elapsed_seconds,
                                                const std::vector<std::pair<double, double>>& members) {
  std::vector<MergeProgress> merges;
  merges.reserve(members.size());
  for (const auto& [fraction, disk_seconds] : members) {
    merges.push_back({static_cast<std::uint32_t>(merges.size()), fraction, elapsed_seconds, disk_seconds});
  }
  std::vector<std::uint32_t> indexes;
  for (const LaggingMember& member : find_lagging_members(merges)) indexes.push_back(member.member_index);
  return indexes;
}

TEST(OffloadTest, MemberThatIsBehindLags) {
  EXPECT_THAT(list_lagging_indexes(10, {{0.1, 10}, {0.2, 10}, {0, 10}, {0.21, 10}, {0.19, 10}}), ElementsAre(0, 2));
}

TEST(OffloadTest, MemberThatTheOthersWaitForLagsAtEqualProgress) {
  EXPECT_THAT(list_lagging_indexes(10, {{0.2, 4}, {0.2, 10}, {0.2, 4.5}}), ElementsAre(1));
}

TEST(OffloadTest, MemberThatIsBehindBecauseItWaitsForInputDoesNotLag) {
  EXPECT_THAT(list_lagging_indexes(10, {{0.1, 5}, {0.2, 10}, {0.2, 10}}), IsEmpty());
}

TEST(OffloadTest, MemberWithIdleDisksDoesNotLag) {
  EXPECT_THAT(list_lagging_indexes(10, {{0.2, 4.9}, {0.2, 1}, {0.2, 1}}), IsEmpty());
}

TEST(OffloadTest, MemberWithTheLoadOfItsPeersDoesNotLag) {
  std::vector<MergeProgress> members = {{0, 0.2, 10, 10, 0, 1.01}, {1, 0.2, 10, 5, 0, 1}, {2, 0.2, 10, 5, 0, 1}};
  EXPECT_THAT(find_lagging_members(members), IsEmpty());
  members[0].load = 1.2;
  EXPECT_EQ(find_lagging_members(members).size(), 1);
}

TEST(OffloadTest, SlowDisksHalveTheMinimumLag) {
  std::vector<MergeProgress> members = {
      {0, 0.2, 10, 10, 0, 1.1, 0.95}, {1, 0.2, 10, 8.5, 0, 1, 1}, {2, 0.2, 10, 8.5, 0, 1, 1}};
  EXPECT_THAT(find_lagging_members(members), IsEmpty());
  members[0].disk_bytes_per_second = 0.83;
  EXPECT_EQ(find_lagging_members(members).size(), 1);
}

TEST(OffloadTest, OffloadGrowsWithTheLag) {
  const auto get_fraction = [](double median_disk_seconds) {
    const std::vector<MergeProgress> members = {{0, 0.2, 10, 10}, {1, 0.2, 10, median_disk_seconds}};
    return find_lagging_members(members).at(0).offload_fraction;
  };
  EXPECT_DOUBLE_EQ(get_fraction(7.9), 1.0 / 6);
  EXPECT_DOUBLE_EQ(get_fraction(7), 0.5);
  EXPECT_DOUBLE_EQ(get_fraction(1), 1);
}

TEST(OffloadTest, MemberWhoseCutsLieLowerDoesNotLag) {
  const std::vector<MergeProgress> members = {{0, 0.3, 19, 17, 0.55}, {1, 0.4, 19, 19, 0.55}, {2, 0.4, 19, 19, 0.55}};
  EXPECT_THAT(find_lagging_members(members), IsEmpty());
}

TEST(OffloadTest, SmallOrEarlyDifferencesAreNoLag) {
  EXPECT_THAT(list_lagging_indexes(30, {{0.57, 30}, {0.6, 30}, {0.6, 30}}), IsEmpty());
  EXPECT_THAT(list_lagging_indexes(1, {{0.002, 1}, {0.02, 1}, {0.02, 1}}), IsEmpty());
  EXPECT_THAT(list_lagging_indexes(5, {{0, 5}, {0, 5}, {0, 5}}), IsEmpty());
}

TEST(OffloadTest, MemberThatIsAboutToFinishDoesNotLag) {
  EXPECT_THAT(list_lagging_indexes(60, {{0.99, 60}, {1, 50}, {1, 50}}), IsEmpty());
}

}  // namespace
}  // namespace pipesort::coordinator
