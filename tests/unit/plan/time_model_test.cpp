#include "plan/time_model.h"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

#include "plan/load/read_balance.h"

namespace pipesort::plan {
namespace {

// Returns costs in multiples of the time to read the input.
pb::RoundCosts make_costs(double link_cost, bool has_duplex_disks = false) {
  const auto set_writes = has_duplex_disks ? &pb::ResourceUse::set_duplex_writes : &pb::ResourceUse::set_disks;
  pb::RoundCosts costs;
  costs.mutable_first_read()->set_disks(1);
  costs.mutable_second_read()->set_disks(1);
  costs.mutable_exchange()->set_link(link_cost);
  (costs.mutable_spill()->*set_writes)(1.03);
  costs.mutable_run_read()->set_disks(1.03);
  (costs.mutable_output()->*set_writes)(1);
  return costs;
}

sort::RereadSchedule choose_schedule(const pb::RoundCosts& costs, double retained_fraction) {
  return choose_fastest_schedule(costs, {.retained_fraction = retained_fraction}, /*is_forced=*/false);
}

double predict_round_seconds(const pb::RoundCosts& costs, double retained_fraction) {
  const RoundWork work({.retained_fraction = retained_fraction}, choose_schedule(costs, retained_fraction));
  return predict_time(costs, work.exchange).seconds + predict_time(costs, work.merge).seconds;
}

TEST(TimeModelTest, WorkTakesAsLongAsItsBusiestResource) {
  const Work work{.first_read = 1, .exchange = 1, .spill = 0.5};
  EXPECT_DOUBLE_EQ(predict_time(make_costs(1), work).seconds, 1.515);
  EXPECT_EQ(predict_time(make_costs(1), work).bottleneck, "disk");
  EXPECT_DOUBLE_EQ(predict_time(make_costs(2), work).seconds, 2);
  EXPECT_EQ(predict_time(make_costs(2), work).bottleneck, "link");
  EXPECT_DOUBLE_EQ(predict_time(make_costs(2), work, /*disk_time_factor=*/2).seconds, 3.03);
}

TEST(TimeModelTest, PassesExchangeAndOutputEveryRecordOnce) {
  const RoundWork work({.retained_fraction = 0.1, .presorted_fraction = 0.4, .streamed_fraction = 0.35},
                       choose_schedule(make_costs(0), 0.2));
  Work sum = work.exchange;
  for (const Work& part : work.merge) {
    sum.first_read += part.first_read;
    sum.exchange += part.exchange;
    sum.run_read += part.run_read;
    sum.output += part.output;
  }
  EXPECT_DOUBLE_EQ(sum.first_read, 1);
  EXPECT_DOUBLE_EQ(sum.exchange, 1);
  EXPECT_DOUBLE_EQ(sum.output, 1);
  EXPECT_GT(sum.spill, 0);
  EXPECT_DOUBLE_EQ(sum.run_read, sum.spill);
}

TEST(TimeModelTest, RebuiltRecordsAreSpilledInsteadOfWithheld) {
  const sort::RereadSchedule schedule = choose_schedule(make_costs(0), 0.4);
  const RoundWork healthy({.retained_fraction = 0.4}, schedule);
  const RoundWork rebuilding({.retained_fraction = 0.4, .rebuilt_fraction = 0.25}, schedule);
  EXPECT_NEAR(rebuilding.exchange.spill - healthy.exchange.spill, 0.25 * schedule.get_withheld_fraction(), 1e-9);
  EXPECT_DOUBLE_EQ(rebuilding.merge[0].second_read, 0.75 * healthy.merge[0].second_read);
}

TEST(TimeModelTest, CompressibleRecordsAreSpilled) {
  EXPECT_GT(choose_schedule(make_costs(0), 0.8).get_step_count(), 0);
  EXPECT_EQ(choose_schedule(compress_runs(make_costs(0), 2.5), 0.8).get_step_count(), 0);
}

TEST(TimeModelTest, DataThatFitsIsWithheldOnlyForASlowLink) {
  EXPECT_EQ(choose_schedule(make_costs(0.9), 1.1).get_step_count(), 0);
  EXPECT_GT(choose_schedule(make_costs(3), 1.1).get_step_count(), 0);
  EXPECT_LT(predict_round_seconds(make_costs(3), 1.1), 3.6);
}

TEST(TimeModelTest, DuplexDisksLetASlowLinkWorkLonger) {
  EXPECT_GT(choose_schedule(make_costs(2, /*has_duplex_disks=*/true), 0.45).merged_fraction,
            choose_schedule(make_costs(2), 0.45).merged_fraction + 0.1);
}

TEST(TimeModelTest, DuplexDisksOnlySpillIfTheLinkIsFastUnlessForced) {
  const pb::RoundCosts costs = make_costs(0.3, /*has_duplex_disks=*/true);
  EXPECT_EQ(choose_schedule(costs, 0.6).get_step_count(), 0);
  EXPECT_DOUBLE_EQ(predict_round_seconds(costs, 0.6), 2);
  EXPECT_NEAR(choose_fastest_schedule(costs, {.retained_fraction = 2}, /*is_forced=*/true).get_withheld_fraction(), 0.4,
              0.01);
}

TEST(ReadBalanceTest, SpareTimeOfTheOtherDisksPaysForTheMovedBytes) {
  std::vector<DiskLoad> disks(101, {.bytes = 100, .bytes_per_second = 1});
  disks[7].bytes_per_second = 0.1;
  EXPECT_DOUBLE_EQ(predict_read_seconds(disks, HUGE_VAL), 1000);
  for (const double reads_per_byte : {1, 14}) {
    const double seconds = predict_read_seconds(disks, reads_per_byte);
    EXPECT_NEAR(reads_per_byte * (100 - 0.1 * seconds), 100 * (seconds - 100), 1e-6);
  }
}

}  // namespace
}  // namespace pipesort::plan
