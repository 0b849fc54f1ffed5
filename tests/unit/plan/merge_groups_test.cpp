#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>

#include "plan/cost_model.h"
#include "plan/groups/disk_shares.h"
#include "plan/groups/group_layout.h"
#include "plan/groups/merge_schedule.h"
#include "sort/partition/cut_ranges.h"
#include "sort/partition/slice_map.h"

namespace pipesort::plan {
namespace {

TEST(GroupLayoutTest, RacksAreGroupsUnlessTheyAreTooSmallOrTooLarge) {
  const auto count_members = [](const std::vector<std::string>& racks) {
    return count_group_members(assign_merge_groups(racks));
  };
  using Sizes = std::vector<std::uint32_t>;
  EXPECT_EQ(assign_merge_groups(std::vector<std::string>{"a", "b", "a", "b"}), (Sizes{0, 1, 0, 1}));
  EXPECT_EQ(count_members({"a", "b", "c", "d", "d"}), (Sizes{3, 2}));
  EXPECT_EQ(count_members({"a", "a", "b"}), Sizes{3});
  EXPECT_EQ(count_members({"a"}), Sizes{1});
  EXPECT_EQ(count_members(std::vector<std::string>(130)), (Sizes{44, 43, 43}));
}

TEST(GroupLayoutTest, NightOf100TerabytesHasAbout800SlicesPerWorker) {
  const pb::SliceLayout layout = choose_slice_layout({.record_count = 1'000'000'000'000,
                                                      .record_size = 100,
                                                      .member_count = 400,
                                                      .max_group_size = 50,
                                                      .seek_bytes = 1.6e6});
  EXPECT_NEAR(sort::SliceMap(layout).get_slice_count(), 320'000, 100);
  EXPECT_GT(layout.slice_record_count() * 100, 100e6);
}

TEST(DiskSharesTest, DisksFinishTogether) {
  const std::vector<MemberDisks> members{{.disks = {{100, 10}, {100, 10}}},
                                         {.disks = {{100, 10}, {100, 1}}},
                                         {.disks = {{100, 11}, {100, 11}}, .free_bytes = 20}};
  const std::vector<double> shares = divide_by_disk_time(members, 560, HUGE_VAL);
  // After 20 s. The slow disk gets nothing.
  EXPECT_NEAR(shares[0], 200, 0.1);
  EXPECT_NEAR(shares[1], 100, 0.1);
  EXPECT_NEAR(shares[2], 260, 0.1);
}

TEST(DiskSharesTest, MemberWithAnEmptyStoreDoesNotGetEverything) {
  std::vector<MemberDisks> members(10, {.disks = {{0, 10}}});
  members[0].free_bytes = 1e6;
  const std::vector<double> shares = divide_by_disk_time(members, 1000, HUGE_VAL);
  EXPECT_NEAR(shares[0], 130, 0.1);
  EXPECT_NEAR(std::reduce(shares.begin(), shares.end()), 1000, 1e-6);
}

TEST(DiskSharesTest, NoiseMovesNoWork) {
  const auto list_rates = [](double noise_factor) {
    std::vector<pb::MemberCapacity> capacities;
    for (const double rate : {90, 100, 110, 30}) {
      pb::DiskScan& disk = *capacities.emplace_back().add_disk_scans();
      disk.set_bytes_per_second(rate);
      disk.set_noise_factor(noise_factor);
    }
    std::vector<double> rates;
    for (const MemberDisks& member : list_member_disks(capacities, 1e6)) rates.push_back(member.get_bytes_per_second());
    return rates;
  };
  EXPECT_EQ(list_rates(1.001), (std::vector<double>{90, 100, 110, 30}));
  const std::vector<double> rates = list_rates(1.15);
  EXPECT_EQ(std::ranges::count(rates, rates.front()), 3);
  EXPECT_EQ(rates.back(), 30);
}

TEST(DiskSharesTest, DisksThatAreFarFasterThanTheLinksGetEqualShares) {
  std::vector<pb::MemberCapacity> capacities;
  for (const double rate : {1000, 1000, 50, 10}) {
    capacities.emplace_back().add_disk_scans()->set_bytes_per_second(rate);
    capacities.back().set_link_bytes_per_second(5);
  }
  const std::vector<MemberDisks> members = list_member_disks(capacities, 1000);
  EXPECT_EQ(members[2].get_bytes_per_second(), members[0].get_bytes_per_second());
  EXPECT_EQ(members[3].get_bytes_per_second(), 10);
}

TEST(DiskSharesTest, OneFastRequestEarnsNoLargerShare) {
  std::vector<pb::MemberCapacity> capacities(5);
  for (pb::MemberCapacity& capacity : capacities) {
    capacity.add_disk_scans()->set_bytes_per_second(100);
    capacity.mutable_disk_scans(0)->set_noise_factor(1);
  }
  capacities[0].mutable_disk_scans(0)->set_bytes_per_second(150);
  capacities[0].mutable_disk_scans(0)->set_noise_factor(1.5);
  EXPECT_EQ(list_member_disks(capacities, 1e6)[0].get_bytes_per_second(), 100);
}

class MergeScheduleTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kMemberCount = 50;
  static constexpr std::uint32_t kStepCount = 96;
  static constexpr double kSplitFraction = 0.015;

  static std::string make_bound(std::uint32_t bucket_index) {
    return bucket_index % (kMemberCount * kStepCount) == 0 ? "" : fmt::format("{:05}", bucket_index);
  }

  // Each member continues at `first_step`, except for `lost_index`, of whose range nothing is finished.
  static std::vector<BucketPart> make_parts(std::uint32_t first_step,
                                            std::optional<std::uint32_t> lost_index = std::nullopt) {
    std::vector<BucketPart> parts;
    for (std::uint32_t index = 0; index < kMemberCount * kStepCount; ++index) {
      const bool is_lost = index / kStepCount == lost_index;
      if (!is_lost && index % kStepCount < first_step) continue;
      parts.push_back({.range = sort::make_key_range(make_bound(index), make_bound(index + 1)),
                       .record_count = 1000,
                       .stored_step = index % kStepCount,
                       .preferred_index = is_lost ? std::nullopt : std::optional(index / kStepCount),
                       .is_continuation = !is_lost && first_step > 0});
    }
    return parts;
  }

  static std::vector<int> count_parts(const std::vector<BucketPart>& parts) {
    std::vector<int> counts(kMemberCount);
    for (const BucketPart& part : parts) ++counts[part.range.member_index()];
    return counts;
  }

  // Returns the most reads that a segment needs for the buckets which stay with their members.
  static int count_max_reads(const std::vector<BucketPart>& parts) {
    std::map<std::uint32_t, std::uint32_t> last_steps;
    std::vector<int> counts(kStepCount);
    for (const BucketPart& part : parts) {
      if (part.range.member_index() != part.preferred_index) continue;
      const auto [entry, is_first] = last_steps.emplace(part.stored_step, part.step);
      if (std::exchange(entry->second, part.step) != part.step || is_first) ++counts[part.stored_step];
    }
    return std::ranges::max(counts);
  }

  std::vector<double> shares_ = std::vector<double>(kMemberCount, 1);
};

TEST_F(MergeScheduleTest, HealthyMergeKeepsThePlannedRangesAndSteps) {
  std::vector<BucketPart> parts = make_parts(0);
  shares_[3] = 0.98;
  EXPECT_EQ(schedule_merge(parts, shares_, /*min_excess_count=*/0, kSplitFraction), kStepCount);
  for (const BucketPart& part : parts) {
    ASSERT_EQ(part.range.member_index(), part.preferred_index);
    ASSERT_EQ(part.step, part.stored_step);
  }
}

TEST_F(MergeScheduleTest, SurvivorsShareALostRangeAndStillReadTheirStepsTogether) {
  std::vector<BucketPart> parts = make_parts(80, 20);
  shares_[20] = 0;
  EXPECT_LE(schedule_merge(parts, shares_, /*min_excess_count=*/0, kSplitFraction), 16 + 6);
  std::vector<int> counts = count_parts(parts);
  counts.erase(counts.begin() + 20);
  EXPECT_LE(std::ranges::max(counts), 18);
  for (const BucketPart& part : parts)
    ASSERT_TRUE(!part.is_continuation || part.range.member_index() == part.preferred_index);
  // The members below the lost range merge their parts of it last, and the others first.
  EXPECT_LE(count_max_reads(parts), 2);
}

TEST_F(MergeScheduleTest, SmallSegmentsAreReadOnceAtTheCostOfFurtherSteps) {
  std::vector<BucketPart> parts = make_parts(80, 20);
  shares_[20] = 0;
  EXPECT_EQ(schedule_merge(parts, shares_, /*min_excess_count=*/0, /*split_read_fraction=*/0.2), 16 + 4);
  EXPECT_EQ(count_max_reads(parts), 1);
}

TEST_F(MergeScheduleTest, TwoRangesThatAreLostBeforeTheMergeSplitEachReadAtMostThreeTimes) {
  std::vector<BucketPart> parts = make_parts(0);
  for (BucketPart& part : parts) {
    if (const std::uint32_t index = part.preferred_index.value(); index == 15 || index == 30)
      part.preferred_index.reset();
  }
  shares_[15] = shares_[30] = 0;
  EXPECT_LE(schedule_merge(parts, shares_, /*min_excess_count=*/0, kSplitFraction), kStepCount + 4 + 3);
  EXPECT_LE(count_max_reads(parts), 4);
}

TEST_F(MergeScheduleTest, MembersThatWereInterruptedInDifferentStepsShareTheirReads) {
  std::mt19937_64 random(1);
  std::vector<std::uint32_t> first_steps(kMemberCount);
  for (std::uint32_t& step : first_steps) step = 30 + random() % 3;
  std::vector<BucketPart> parts = make_parts(30, 20);
  std::erase_if(parts, [&](const BucketPart& part) {
    return part.preferred_index && part.stored_step < first_steps[*part.preferred_index];
  });
  shares_[20] = 0;
  schedule_merge(parts, shares_, /*min_excess_count=*/0, kSplitFraction);
  EXPECT_LE(count_max_reads(parts), 2);
}

TEST_F(MergeScheduleTest, SlowMemberGetsFewerPartsEvenlyOverTheSteps) {
  std::vector<BucketPart> parts = make_parts(0);
  shares_[7] = 0.25;
  const std::uint32_t step_count = schedule_merge(parts, shares_, /*min_excess_count=*/0, kSplitFraction);
  EXPECT_NEAR(count_parts(parts)[7], 24, 2);
  const auto is_early = [&](const BucketPart& part) {
    return part.range.member_index() == 7 && part.step < step_count / 2;
  };
  EXPECT_NEAR(std::ranges::count_if(parts, is_early), 12, 2);
}

TEST_F(MergeScheduleTest, EachPartIsSentInExactlyOneStepToItsMember) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 10; ++trial) {
    std::vector<BucketPart> parts = make_parts(random() % kStepCount, random() % kMemberCount);
    for (double& share : shares_) share = random() % 4 == 0 ? static_cast<double>(random() % 20) / 10 : 1;
    pb::RereadPlan cuts;
    cuts.set_step_count(schedule_merge(parts, shares_, /*min_excess_count=*/0, kSplitFraction) - 1 + random() % 3);
    std::vector<std::uint32_t> member_indexes(kMemberCount);
    for (std::uint32_t index = 0; index < kMemberCount; ++index, cuts.add_ranges()) member_indexes[index] = index;
    std::vector<pb::KeyRange> ranges;
    add_merge_ranges(parts, member_indexes, ranges, cuts);
    std::vector<int> sent_counts(parts.size());
    for (std::uint32_t step = 0; step <= cuts.step_count(); ++step) {
      sort::KeyRangeMessages step_ranges = sort::get_step_ranges({ranges.begin(), ranges.end()}, cuts, step);
      step_ranges.erase(std::remove_if(step_ranges.begin(), step_ranges.end(), sort::is_empty_range),
                        step_ranges.end());
      for (std::size_t index = 0; index < parts.size(); ++index) {
        const std::vector<pb::KeyRange> sent = sort::intersect_ranges(parts[index].range, step_ranges);
        sent_counts[index] += static_cast<int>(sent.size());
        ASSERT_TRUE(sent.empty() || step == parts[index].step || parts[index].range.upper().empty()) << trial;
      }
    }
    ASSERT_EQ(std::ranges::count(sent_counts, 1), parts.size()) << trial;
  }
}

class ExchangeChoiceTest : public testing::Test {
 protected:
  // The machines of the nightly sort, in eight racks.
  static pb::Prediction predict_night(double bytes, std::size_t node_count, double uplink_fraction,
                                      bool has_stalled = false) {
    pb::NodeHardware node;
    node.set_memory_bytes(64'000'000'000);
    node.set_thread_count(16);
    node.set_link_bytes_per_second(1.25e9);
    for (int index = 0; index < 4; ++index) {
      pb::DiskRates& disk = *node.add_disks();
      disk.set_read_bytes_per_second(200e6);
      disk.set_write_bytes_per_second(200e6);
      disk.set_seek_seconds(0.008);
    }
    SortScenario scenario;
    for (std::size_t index = 0; index < node_count; ++index)
      scenario.uplinks.push_back(
          {std::to_string(index % 8), uplink_fraction * 1.25e9 * static_cast<double>(node_count) / 8});
    return predict_sort(std::vector(node_count, node),
                        {.record_count = static_cast<std::uint64_t>(bytes / 100),
                         .input_column_count = 14,
                         .input_unit_bytes = 32'000'000,
                         .has_output_parity = true,
                         .output_parity_fraction = 1.0 / 7,
                         .has_stalled = has_stalled},
                        scenario);
  }
};

TEST_F(ExchangeChoiceTest, NightsBehindSlowUplinksGetMergeGroups) {
  for (const double bytes : {40e12, 100e12}) {
    const pb::Prediction prediction = predict_night(bytes, 400, 1.0 / 3);
    EXPECT_EQ(prediction.exchange_route(), pb::ExchangeRoute::grouped) << prediction.DebugString();
    ASSERT_EQ(prediction.exchange_options_size(), 2);
    EXPECT_LT(prediction.exchange_options(1).seconds_with_loss(), prediction.exchange_options(0).seconds_with_loss());
  }
}

TEST_F(ExchangeChoiceTest, BucketsInMemoryReserveNoSpace) {
  // A node has 250 GB of input, 286 GB of output with its parity, and 210 GB of spilled buckets.
  EXPECT_NEAR(predict_night(100e12, 400, 1.0 / 3).reserved_bytes_per_node(), 570e9, 20e9);
}

TEST_F(ExchangeChoiceTest, SortOnAFastNetworkStaysDirectUntilItStalls) {
  EXPECT_EQ(predict_night(40e12, 400, 1).exchange_route(), pb::ExchangeRoute::deferred);
  EXPECT_EQ(predict_night(1.6e12, 16, 1).exchange_route(), pb::ExchangeRoute::deferred);
  EXPECT_EQ(predict_night(1.6e12, 16, 1, /*has_stalled=*/true).exchange_route(), pb::ExchangeRoute::grouped);
}

}  // namespace
}  // namespace pipesort::plan
