#include "plan/load/disk_spread.h"

#include <gmock/gmock.h>

#include "plan/profiles.h"
#include "plan/range_sizes.h"
#include "plan/ranges/splitters.h"
#include "plan/reread_plan.h"

namespace pipesort::plan {
namespace {

constexpr std::size_t kSpreadMemberCount = 8;
constexpr std::size_t kSpreadDiskCount = 4;
constexpr double kSpreadInputBytes = 420e6;
constexpr double kSpreadDiskRate = 5e6;
constexpr SortShape kSpreadShape{.record_count = kSpreadMemberCount * 4'200'000};

// The disk rates of `ratio` nodes cover +-`spread_fraction`. The members' sums ascend, and differ by half as much.
std::vector<pb::MemberCapacity> make_spread_capacities(double spread_fraction, double noise_factor = 1.02) {
  std::vector<pb::MemberCapacity> members(kSpreadMemberCount);
  for (std::size_t index = 0; index < members.size(); ++index) {
    members[index].set_disk_bytes_per_second(kSpreadDiskCount * kSpreadDiskRate);
    members[index].set_scan_bytes(kSpreadInputBytes);
    members[index].set_scan_seconds(kSpreadInputBytes / members[index].disk_bytes_per_second());
    members[index].set_retained_bytes(0.43 * kSpreadInputBytes);
    for (std::size_t disk_index = 0; disk_index < kSpreadDiskCount; ++disk_index) {
      const double position = 1.0 * index / (kSpreadMemberCount - 1) + 1.0 * disk_index / (kSpreadDiskCount - 1) - 1;
      pb::DiskScan& disk = *members[index].add_disk_scans();
      disk.set_bytes(kSpreadInputBytes / kSpreadDiskCount);
      disk.set_noise_factor(noise_factor);
      disk.set_bytes_per_second(kSpreadDiskRate * (1 + spread_fraction * position));
    }
  }
  return members;
}

// Returns the range sizes as multiples of their mean.
std::vector<double> choose_size_factors(double spread_fraction, const pb::NodeHardware& hardware, double max_factor = 2,
                                        const SortShape& shape = kSpreadShape) {
  RangeReceivers receivers;
  for (const pb::MemberCapacity& capacity : make_spread_capacities(spread_fraction))
    receivers.add_member(hardware, capacity);
  std::vector<double> sizes = choose_range_sizes(receivers, shape, {}, pb::ExchangeRoute::deferred,
                                                 kSpreadShape.get_bytes(), max_factor * kSpreadInputBytes);
  for (double& size : sizes) size /= kSpreadInputBytes;
  return sizes;
}

// Returns the plan for equal ranges of uniform keys.
pb::RereadPlan plan_spread_round(const std::vector<pb::MemberCapacity>& capacities, const SortShape& shape) {
  constexpr int kQuantileCount = 256;
  std::vector<pb::SampleSummary> summaries;
  for (const pb::MemberCapacity& capacity : capacities) {
    pb::SampleSummary& summary = summaries.emplace_back();
    summary.set_quantile_size(2);
    summary.set_quantile_weight(kSpreadInputBytes / shape.record_size / kQuantileCount);
    for (int index = 0; index < kQuantileCount; ++index)
      summary.mutable_quantiles()->append({static_cast<char>(index), static_cast<char>(summaries.size())});
    *summary.mutable_capacity() = capacity;
  }
  const std::vector nodes(kSpreadMemberCount, find_profile("ratio").to_hardware());
  return plan_rereading(summaries, select_ranges(summaries, std::vector<pb::KeyRange>(1)), shape,
                        plan_sort(nodes, shape, {}).costs);
}

TEST(DiskSpreadTest, NoiseAndOutliersAreNoSpread) {
  EXPECT_TRUE(has_spread_disk_rates(make_spread_capacities(0.25)));
  EXPECT_FALSE(has_spread_disk_rates(make_spread_capacities(0.25, /*noise_factor=*/1.15)));
  std::vector<pb::MemberCapacity> members = make_spread_capacities(0.1);
  for (pb::DiskScan& disk : *members.front().mutable_disk_scans()) disk.set_bytes_per_second(kSpreadDiskRate / 10);
  EXPECT_FALSE(has_spread_disk_rates(members));
}

TEST(DiskSpreadTest, SpreadIsIgnoredIfSomeDiskWillProbablyBecomeSlow) {
  std::vector<pb::MemberCapacity> members;
  for (const pb::MemberCapacity& member : make_spread_capacities(0.25))
    members.insert(members.end(), 400 / kSpreadMemberCount, member);
  EXPECT_FALSE(has_spread_disk_rates(members));
}

TEST(DiskSpreadTest, SpareBytesLastUntilTheLastDiskThatIsNotSlow) {
  std::vector<pb::MemberCapacity> members = make_spread_capacities(0);
  members[0].mutable_disk_scans(0)->set_bytes_per_second(kSpreadDiskRate / 10);
  members[1].mutable_disk_scans(0)->set_bytes_per_second(kSpreadDiskRate / 1.25);
  const double disk_spare_bytes = 0.25 * kSpreadInputBytes / kSpreadDiskCount;
  const std::vector<double> spare_bytes = list_spare_disk_bytes(members);
  EXPECT_NEAR(spare_bytes[0], 3 * disk_spare_bytes, 1);
  EXPECT_NEAR(spare_bytes[1], 3 * disk_spare_bytes, 1);
  EXPECT_NEAR(spare_bytes[2], 4 * disk_spare_bytes, 1);
}

TEST(DiskSpreadTest, RangesFollowSpreadRates) {
  const std::vector<double> factors = choose_size_factors(0.25, find_profile("ratio").to_hardware());
  EXPECT_TRUE(std::ranges::is_sorted(factors));
  EXPECT_NEAR(factors.front(), 0.9, 0.01);
  EXPECT_NEAR(factors.back(), 1.1, 0.01);
}

TEST(DiskSpreadTest, RangesStayEqualWithNoiseReplicasSlowLinksHardDisksOrLittleSpace) {
  const auto are_equal = testing::Each(testing::DoubleNear(1, 1e-6));
  const pb::NodeHardware hardware = find_profile("ratio").to_hardware();
  EXPECT_THAT(choose_size_factors(0.1, hardware), are_equal);
  EXPECT_THAT(choose_size_factors(0.25, hardware, /*max_factor=*/1.05), are_equal);
  SortShape replicated_shape = kSpreadShape;
  replicated_shape.input_replica_count = 2;
  EXPECT_THAT(choose_size_factors(0.25, hardware, /*max_factor=*/2, replicated_shape), are_equal);
  pb::NodeHardware slow_link_hardware = hardware;
  slow_link_hardware.set_link_bytes_per_second(kSpreadDiskRate / 2);
  EXPECT_THAT(choose_size_factors(0.25, slow_link_hardware), are_equal);
  pb::NodeHardware hard_disk_hardware = hardware;
  for (pb::DiskRates& disk : *hard_disk_hardware.mutable_disks()) disk.set_is_hard_disk(true);
  EXPECT_THAT(choose_size_factors(0.25, hard_disk_hardware), are_equal);
}

TEST(DiskSpreadTest, SendersWithholdLessByWhatTheSlowestMemberCanSpill) {
  const pb::RereadPlan plan = plan_spread_round(make_spread_capacities(0.25), kSpreadShape);
  // The slowest member's disks could read 0.875 / 0.75 times its input.
  EXPECT_NEAR(plan.early_spill_fraction(), 0.85 * (0.875 / 0.75 - 1), 0.01);
  const sort::RereadSchedule schedule = choose_reread_schedule(plan, /*capacity_factor=*/1);
  EXPECT_NEAR(schedule.get_withheld_fraction(), 1 - plan.retained_fraction() - plan.early_spill_fraction(), 0.005);
  EXPECT_NEAR(schedule.resend_ratio, 1, 0.01);
}

TEST(DiskSpreadTest, NoEarlySpillWithNoiseReplicasOrLittleToGain) {
  EXPECT_EQ(plan_spread_round(make_spread_capacities(0.1), kSpreadShape).early_spill_fraction(), 0);
  std::vector<pb::MemberCapacity> members = make_spread_capacities(0.25);
  SortShape replicated_shape = kSpreadShape;
  replicated_shape.input_replica_count = 2;
  EXPECT_EQ(plan_spread_round(members, replicated_shape).early_spill_fraction(), 0);
  for (pb::MemberCapacity& member : members) member.set_retained_bytes(0.8 * kSpreadInputBytes);
  const pb::RereadPlan plan = plan_spread_round(members, kSpreadShape);
  EXPECT_GT(plan.step_count(), 0);
  EXPECT_EQ(plan.early_spill_fraction(), 0);
}

}  // namespace
}  // namespace pipesort::plan
