#include "net/transport/window_controller.h"

#include <gtest/gtest.h>

namespace pipesort::net {
namespace {

constexpr std::size_t kMinWindowBytes = 100'000;
constexpr Seconds kTargetDelay{0.1};

class WindowControllerTest : public testing::Test {
 protected:
  // The path delivers at most one window in each round trip.
  void run_path(double bytes_per_second, Seconds duration) {
    constexpr std::chrono::milliseconds kRoundTripTime{2};
    for (const auto end = now_ + duration; now_ < end;) {
      const auto byte_count = static_cast<std::size_t>(bytes_per_second * Seconds(kRoundTripTime).count());
      controller_.add_acknowledged_bytes(std::min(controller_.get_size(), byte_count), now_ += kRoundTripTime);
    }
  }

  Clock::time_point now_;
  WindowController controller_{kMinWindowBytes, kTargetDelay, now_};
};

TEST_F(WindowControllerTest, FastPathIsNotLimitedAfterAFewRoundTrips) {
  run_path(/*bytes_per_second=*/1e9, Seconds(0.03));
  EXPECT_GT(controller_.get_size(), 2'000'000);
}

TEST_F(WindowControllerTest, WindowFollowsTheRateInBothDirections) {
  for (const double rate : {5e6, 50e6, 2e6}) {
    run_path(rate, Seconds(3));
    EXPECT_NEAR(controller_.get_size(), rate * kTargetDelay.count(), 0.05 * rate * kTargetDelay.count());
  }
}

TEST_F(WindowControllerTest, IdleWindowReturnsToItsMinimum) {
  run_path(/*bytes_per_second=*/50e6, Seconds(1));
  now_ += std::chrono::seconds(10);
  controller_.add_acknowledged_bytes(0, now_);
  EXPECT_EQ(controller_.get_size(), kMinWindowBytes);
}

}  // namespace
}  // namespace pipesort::net
