#include "worker/round/disk_scan.h"

#include <gtest/gtest.h>

namespace pipesort::worker {
namespace {

double choose_rate(const DiskRateEvidence& evidence) { return describe_disk_scan(evidence, 0).bytes_per_second(); }

TEST(DiskScanTest, OnePausedRequestDoesNotLowerTheRate) {
  EXPECT_EQ(choose_rate({.estimate = 11, .recent_rates = {100, 10}}), 100);
}

TEST(DiskScanTest, OverdueRequestLowersTheRate) {
  EXPECT_EQ(choose_rate({.estimate = 10, .recent_rates = {100, 100}, .mean_rate = 100}), 10);
  EXPECT_EQ(choose_rate({.estimate = 10, .recent_rates = {0, 100}}), 10);
  EXPECT_EQ(choose_rate({.estimate = 10}), 10);
}

TEST(DiskScanTest, MeanOfEarlierRoundsCountsUnlessBothRequestsContradictIt) {
  EXPECT_EQ(choose_rate({.estimate = 70, .recent_rates = {130, 70}, .mean_rate = 100}), 100);
  EXPECT_EQ(choose_rate({.estimate = 10, .recent_rates = {12, 10}, .mean_rate = 100}), 12);
  EXPECT_EQ(choose_rate({.estimate = 200, .recent_rates = {210, 200}, .mean_rate = 100}), 210);
}

}  // namespace
}  // namespace pipesort::worker
