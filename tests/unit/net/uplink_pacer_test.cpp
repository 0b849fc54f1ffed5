#include "net/transport/uplink_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace pipesort::net {
namespace {

// A process that offers 12 MB/s to an uplink, which drops what exceeds the process's share.
class UplinkPacerTest : public testing::Test {
 protected:
  static constexpr double kOfferedRate = 12e6;

  // Returns the mean of the rates at which the process sent.
  double run_intervals(int interval_count, double share_rate, std::size_t connection_count = 30) {
    double rate_sum = 0;
    for (int index = 0; index < interval_count; ++index) {
      const double rate = limit_ > 0 ? std::min(limit_, kOfferedRate) : kOfferedRate;
      rate_sum += rate;
      limit_ = pacer_.update_rate({.seconds = 1,
                                   .sent_bytes = static_cast<std::uint64_t>(rate),
                                   .retransmitted_bytes = static_cast<std::uint64_t>(std::max(0.0, rate - share_rate)),
                                   .retransmitting_connection_count = rate > share_rate ? connection_count : 0});
    }
    return rate_sum / interval_count;
  }

  UplinkPacer pacer_;
  double limit_ = 0;
};

TEST_F(UplinkPacerTest, ConvergesToTheShareAndRemovesTheLimitAfterTheCongestion) {
  run_intervals(10, 8e6);
  EXPECT_NEAR(run_intervals(100, 8e6), 8e6, 0.4e6);
  run_intervals(20, 100e6);
  EXPECT_EQ(limit_, 0);
}

TEST_F(UplinkPacerTest, IgnoresRareLossesAndThoseOfFewConnections) {
  EXPECT_EQ(run_intervals(30, 0.98 * kOfferedRate), kOfferedRate);
  EXPECT_EQ(run_intervals(30, 6e6, /*connection_count=*/3), kOfferedRate);
}

TEST_F(UplinkPacerTest, KeepsHalfOfTheRateUnderLossesThatItCannotEnd) {
  run_intervals(100, 0);
  EXPECT_EQ(limit_, kOfferedRate / 2);
}

}  // namespace
}  // namespace pipesort::net
