#include "coordinator/health/uplink_rate_corrector.h"

#include <gtest/gtest.h>

namespace pipesort::coordinator {
namespace {

class UplinkRateCorrectorTest : public testing::Test {
 protected:
  static constexpr double kMeasuredRate = 100;

  UplinkRateCorrectorTest() {
    for (const std::string name : {"a0", "a1", "b0"}) {
      workers_[name] = {.name = name, .incarnation = 1, .rack = name.substr(0, 1), .is_live = true};
      workers_[name].hardware.set_uplink_bytes_per_second(kMeasuredRate);
    }
    // Traffic before the first report has an unknown duration.
    report_traffic(4, 1'000'000, 1'000'000);
  }

  // Every worker reports these further bytes after `seconds`. Its previous report had a delay of `delay_seconds`.
  void report_traffic(double seconds, std::uint64_t bytes_sent, std::uint64_t bytes_received,
                      double delay_seconds = 0) {
    now_ += seconds;
    for (auto& [name, worker] : workers_) {
      worker.usage.set_uplink_bytes_sent(worker.usage.uplink_bytes_sent() + bytes_sent);
      worker.usage.set_uplink_bytes_received(worker.usage.uplink_bytes_received() + bytes_received);
      worker.usage_seconds = now_;
      pb::NodeLoad load;
      load.set_seconds(worker.load.get_report_seconds() + seconds + delay_seconds);
      worker.load.add_report(load, worker.usage);
    }
    corrector_.raise_rates(workers_, now_);
  }

  double get_rate(const std::string& name) const { return workers_.at(name).hardware.uplink_bytes_per_second(); }

  WorkerMap workers_;
  UplinkRateCorrector corrector_;
  double now_ = 0;
};

TEST_F(UplinkRateCorrectorTest, RaisesTheRateToTheSumOverTheRackAndNeverLowersIt) {
  report_traffic(4, 1000, 1000);
  report_traffic(4, 0, 0);
  EXPECT_EQ(get_rate("a0"), 500);
  EXPECT_EQ(get_rate("a1"), 500);
  EXPECT_EQ(get_rate("b0"), 250);
}

TEST_F(UplinkRateCorrectorTest, IgnoresBurstsDelayedReportsAndTrafficInOneDirection) {
  report_traffic(0.5, 150, 150);
  report_traffic(3.5, 0, 0);
  EXPECT_EQ(get_rate("a0"), kMeasuredRate);
  report_traffic(4, 1000, 1000, /*delay_seconds=*/16);
  EXPECT_EQ(get_rate("a0"), kMeasuredRate);
  report_traffic(4, 1000, 10);
  report_traffic(4, 10, 1000);
  EXPECT_EQ(get_rate("a0"), kMeasuredRate);
}

TEST_F(UplinkRateCorrectorTest, RestartedWorkerAddsNoTrafficAndStaysUnmeasured) {
  workers_.at("a1").incarnation = 2;
  workers_.at("a1").hardware.Clear();
  report_traffic(4, 1000, 1000);
  EXPECT_EQ(get_rate("a0"), 250);
  EXPECT_EQ(get_rate("a1"), 0);
}

}  // namespace
}  // namespace pipesort::coordinator
