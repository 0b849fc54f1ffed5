#include "util/slowness.h"

#include <gtest/gtest.h>

namespace pipesort {
namespace {

TEST(SlownessTest, OnlyRatesBeyondTheMarginAreSlow) {
  const double typical_rate = find_typical_rate({0, 0, 0, 100, 90, 110, 10});
  EXPECT_EQ(typical_rate, 100);
  EXPECT_TRUE(is_slow(0, typical_rate));
  EXPECT_TRUE(is_slow(60, typical_rate));
  EXPECT_FALSE(is_slow(70, typical_rate));
}

TEST(SlownessTest, NothingIsSlowWithoutATypicalRate) {
  EXPECT_FALSE(is_slow(0, find_typical_rate({0, 0})));
  EXPECT_FALSE(is_slow(7, 0));
}

TEST(RateMeterTest, ShortStallIsNotSlowButLastingSlowdownIs) {
  RateMeter meter;
  meter.add_sample(50, 0.5);
  EXPECT_FALSE(meter.has_evidence());
  for (int index = 0; index < 20; ++index) meter.add_sample(50, 0.5);
  EXPECT_TRUE(meter.has_evidence());
  EXPECT_DOUBLE_EQ(meter.get_rate(), 100);
  meter.add_sample(0, 0.3);
  EXPECT_FALSE(is_slow(meter.get_rate(), 100));
  for (int index = 0; index < 6; ++index) meter.add_sample(5, 0.5);
  EXPECT_NEAR(meter.get_rate(), 10, 5);
}

}  // namespace
}  // namespace pipesort
