#include "io/disk/stall_detector.h"

#include <gtest/gtest.h>

namespace pipesort::io {
namespace {

constexpr double kTypicalRate = 200e6;
constexpr DiskBacklog kHungDisk{.bytes_per_second = 2e6, .running_seconds = kStallSeconds};

bool is_stalled(const DiskBacklog& backlog, double typical_rate = kTypicalRate) {
  return StallDetector().detect_stall(backlog, typical_rate, {});
}

TEST(StallDetectorTest, HungDiskIsStalledOnlyBesideFasterOnes) {
  EXPECT_TRUE(is_stalled(kHungDisk));
  EXPECT_FALSE(is_stalled({.bytes_per_second = 2e6, .running_seconds = kStallSeconds / 2}));
  EXPECT_FALSE(is_stalled(kHungDisk, kHungDisk.bytes_per_second));
  EXPECT_FALSE(is_stalled(kHungDisk, /*typical_rate=*/0));
}

TEST(StallDetectorTest, SlowDiskIsStalledOnlyIfRebuildingIsFasterThanWaiting) {
  DiskBacklog backlog{.bytes_per_second = 2e6, .redundant_wait_seconds = kStallSeconds, .redundant_bytes = 20'000'000};
  EXPECT_TRUE(is_stalled(backlog));
  backlog.redundant_file_bytes = 1'000'000'000;
  EXPECT_FALSE(is_stalled(backlog));
}

TEST(StallDetectorTest, StallEndsWithAGoodRateOrAfterAMinuteWithoutEvidence) {
  StallDetector detector;
  const Clock::time_point start;
  const DiskBacklog idle_disk{.bytes_per_second = kHungDisk.bytes_per_second};
  detector.detect_stall(kHungDisk, kTypicalRate, start);
  EXPECT_TRUE(detector.detect_stall(idle_disk, kTypicalRate, start + std::chrono::seconds(59)));
  EXPECT_FALSE(StallDetector(detector).detect_stall({.bytes_per_second = kTypicalRate}, kTypicalRate, start));
  EXPECT_FALSE(detector.detect_stall(idle_disk, kTypicalRate, start + std::chrono::seconds(61)));
}

TEST(CorrelatedSlowdownDetectorTest, SlowdownLastsWhileDisksHang) {
  CorrelatedSlowdownDetector detector;
  EXPECT_FALSE(detector.detect_slowdown(kTypicalRate, 1));
  // A hung disk's rate is the size of its running request divided by the request's age.
  for (int seconds = 1; seconds <= 20; ++seconds) EXPECT_TRUE(detector.detect_slowdown(8e6 / seconds, 1)) << seconds;
  EXPECT_FALSE(detector.detect_slowdown(kTypicalRate, 1));
}

TEST(CorrelatedSlowdownDetectorTest, LastingOrUnknownRateIsNoSlowdown) {
  CorrelatedSlowdownDetector detector;
  detector.detect_slowdown(kTypicalRate, 1);
  EXPECT_FALSE(detector.detect_slowdown(0, 1));
  EXPECT_TRUE(detector.detect_slowdown(kTypicalRate / 3, 1));
  EXPECT_FALSE(detector.detect_slowdown(kTypicalRate / 3, kStallSeconds));
}

}  // namespace
}  // namespace pipesort::io
