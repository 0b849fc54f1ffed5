#include "coordinator/sort/control/offload.h"

#include <gmock/gmock.h>

namespace pipesort::coordinator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each pair is a member's merged fraction and disk seconds, after `elapsed_seconds` of the merge. The current rates are
// the mean ones.
std::vector<MergeProgress> make_merges(double elapsed_seconds, const std::vector<std::pair<double, double>>& members) {
  std::vector<MergeProgress> merges;
  merges.reserve(members.size());
  for (const auto& [fraction, disk_seconds] : members) {
    merges.push_back({static_cast<std::uint32_t>(merges.size()), fraction, elapsed_seconds, disk_seconds});
    merges.back().remaining_seconds = disk_seconds / fraction - disk_seconds;
    merges.back().total_seconds = merges.back().output_seconds = disk_seconds / fraction;
  }
  return merges;
}

std::vector<std::uint32_t> list_lagging_indexes(double elapsed_seconds,
                                                const std::vector<std::pair<double, double>>& members) {
  std::vector<std::uint32_t> indexes;
  for (const LaggingMember& member : find_lagging_members(make_merges(elapsed_seconds, members)))
    indexes.push_back(member.member_index);
  return indexes;
}

TEST(OffloadTest, MemberThatIsBehindLags) {
  EXPECT_THAT(list_lagging_indexes(15, {{0.1, 15}, {0.3, 15}, {0.001, 15}, {0.31, 15}, {0.3, 15}}), ElementsAre(0, 2));
}

TEST(OffloadTest, MemberThatTheOthersWaitForLagsAtEqualProgress) {
  EXPECT_THAT(list_lagging_indexes(10, {{0.2, 4}, {0.2, 10}, {0.2, 4.5}}), ElementsAre(1));
}

TEST(OffloadTest, MemberThatIsBehindBecauseItWaitsForInputDoesNotLag) {
  EXPECT_THAT(list_lagging_indexes(20, {{0.3, 15}, {0.4, 20}, {0.4, 20}}), IsEmpty());
}

TEST(OffloadTest, MemberWithIdleDisksDoesNotLag) {
  EXPECT_THAT(list_lagging_indexes(10, {{0.2, 4.9}, {0.2, 1}, {0.2, 1}}), IsEmpty());
}

TEST(OffloadTest, MemberWithTheLoadOfItsPeersDoesNotLag) {
  std::vector<MergeProgress> members = make_merges(10, {{0.2, 10}, {0.2, 5}, {0.2, 5}});
  members[0].total_seconds = 1.01 * members[1].total_seconds;
  EXPECT_THAT(find_lagging_members(members), IsEmpty());
}

TEST(OffloadTest, MemberWhoseDisksHaveRecoveredDoesNotLag) {
  std::vector<MergeProgress> members = make_merges(10, {{0.2, 10}, {0.2, 5}, {0.2, 5}});
  EXPECT_EQ(find_lagging_members(members).size(), 1);
  members[0].remaining_seconds = members[1].remaining_seconds;
  EXPECT_THAT(find_lagging_members(members), IsEmpty());
}

TEST(OffloadTest, OnlyASlowDiskMakesRatesAloneCount) {
  std::vector<MergeProgress> members = make_merges(1, {{0.025, 1}, {0.025, 1}, {0.025, 1}});
  members[0].remaining_seconds += 5;
  members[0].total_seconds += 5;
  EXPECT_THAT(find_lagging_members(members), IsEmpty());
  members[0].has_slow_disk = true;
  EXPECT_EQ(find_lagging_members(members).size(), 1);
  // A smaller range makes up for the disk.
  members[0].remaining_seconds -= 5;
  EXPECT_THAT(find_lagging_members(members), IsEmpty());
}

TEST(OffloadTest, OffloadMakesUpForTheLag) {
  const auto get_fraction = [](double median_disk_seconds) {
    return find_lagging_members(make_merges(12, {{0.5, 12}, {0.5, median_disk_seconds}})).at(0).offload_fraction;
  };
  EXPECT_DOUBLE_EQ(get_fraction(9), 0.25);
  EXPECT_DOUBLE_EQ(get_fraction(6), 0.5);
  EXPECT_DOUBLE_EQ(get_fraction(0.1), 1);
}

TEST(OffloadTest, SlowerDisksThatKeepUpWithTheUplinksDoNotLag) {
  EXPECT_THAT(list_lagging_indexes(100, {{0.5, 85}, {0.5, 75}, {0.5, 75}}), IsEmpty());
}

TEST(OffloadTest, OffloadDoesNotMakeTheLinkTheBottleneck) {
  std::vector<MergeProgress> members = make_merges(12, {{0.5, 12}, {0.5, 0.1}});
  members[0].link_seconds = 8;
  members[0].copy_count = 1;
  // Disks and link then both need 12 s for a whole range.
  EXPECT_DOUBLE_EQ(find_lagging_members(members).at(0).offload_fraction, 0.5);
  members[0].link_seconds = 30;
  EXPECT_EQ(find_lagging_members(members).at(0).offload_fraction, 0);
}

TEST(OffloadTest, OffloadEndsWhenTheDiskRecovers) {
  std::vector<MergeProgress> members = make_merges(10, {{0.25, 10}, {0.25, 10}, {0.25, 10}});
  members[0].is_offloading = true;
  EXPECT_THAT(find_lagging_members(members), ElementsAre(testing::Field(&LaggingMember::offload_fraction, 0)));
}

TEST(OffloadTest, MemberWhoseCutsLieLowerDoesNotLag) {
  std::vector<MergeProgress> members = make_merges(19, {{0.3, 17}, {0.4, 19}, {0.4, 19}});
  for (MergeProgress& member : members) member.reread_fraction = 0.55;
  EXPECT_THAT(find_lagging_members(members), IsEmpty());
}

TEST(OffloadTest, SmallOrEarlyDifferencesAreNoLag) {
  EXPECT_THAT(list_lagging_indexes(30, {{0.59, 30}, {0.6, 30}, {0.6, 30}}), IsEmpty());
  EXPECT_THAT(list_lagging_indexes(1, {{0.002, 1}, {0.02, 1}, {0.02, 1}}), IsEmpty());
  EXPECT_THAT(list_lagging_indexes(5, {{0, 5}, {0, 5}, {0, 5}}), IsEmpty());
}

TEST(OffloadTest, MemberThatIsAboutToFinishDoesNotLag) {
  EXPECT_THAT(list_lagging_indexes(60, {{0.99, 60}, {1, 50}, {1, 50}}), IsEmpty());
}

}  // namespace
}  // namespace pipesort::coordinator
