#include "net/transport/delay_monitor.h"

#include <future>

#include "net/transport/failure_timer.h"
#include "net/transport/transport_core.h"
#include "network_fixture.h"
#include "util/overload.h"

namespace pipesort::net {
namespace {

TEST(RecentPeakTest, PeakLastsOneToTwoPeriodsOfSamples) {
  RecentPeak peak;
  const Clock::time_point start = Clock::now();
  peak.add_sample(Seconds(3), start);
  peak.add_sample(Seconds(1), start + RecentPeak::kPeriod / 2);
  peak.add_sample(Seconds(2), start + 100 * RecentPeak::kPeriod);
  EXPECT_EQ(peak.get_peak(), Seconds(3));
  peak.add_sample(Seconds(0), start + 101 * RecentPeak::kPeriod);
  EXPECT_EQ(peak.get_peak(), Seconds(2));
}

class DelayMonitorTest : public NetworkTest {
 protected:
  const std::unique_ptr<Transport> transport = create_transport();
  EventLoop& loop = transport->get_core().loop;
  DelayMonitor& monitor = transport->get_delay_monitor();
};

TEST_F(DelayMonitorTest, BlockedLoopCountsAtOnceAndAfterwards) {
  const Seconds delay(0.1);
  loop.run_and_wait([&] { EXPECT_TRUE(poll_until([&] { return monitor.get_local_delay() > delay; })); });
  transport->wait_for_event_loop();
  EXPECT_GT(monitor.get_local_delay(), delay);
}

TEST_F(DelayMonitorTest, TimerExpiresAfterTheMaximumExtension) {
  const Seconds timeout(0.02);
  std::promise<double> elapsed_seconds;
  std::optional<FailureTimer> timer;
  const Stopwatch stopwatch;
  loop.run_and_wait([&] {
    timer.emplace(loop, monitor, timeout, [&] {
      timer.reset();
      elapsed_seconds.set_value(stopwatch.get_seconds());
    });
    monitor.record_remote_delay(Seconds(1e6));
  });
  EXPECT_GE(elapsed_seconds.get_future().get(), kMaxTimeoutFactor * timeout.count());
  transport->wait_for_event_loop();
}

}  // namespace
}  // namespace pipesort::net
