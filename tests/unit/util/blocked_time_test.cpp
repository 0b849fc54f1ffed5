#include "util/concurrency/blocked_time.h"

#include <gtest/gtest.h>

#include <thread>

#include "util/clock.h"

namespace pipesort {
namespace {

constexpr Seconds kBlockedInterval{0.02};

TEST(BlockedTimeTest, OverlappingWaitsCountOnceAndWhileTheyLast) {
  const double initial_seconds = get_blocked_seconds(Blocker::kGrants);
  const double other_seconds = get_blocked_seconds(Blocker::kOutput);
  const Stopwatch stopwatch;
  {
    const ScopedBlock first(Blocker::kGrants);
    const ScopedBlock second(Blocker::kGrants);
    std::this_thread::sleep_for(kBlockedInterval);
    EXPECT_GE(get_blocked_seconds(Blocker::kGrants) - initial_seconds, kBlockedInterval.count());
  }
  const double final_seconds = get_blocked_seconds(Blocker::kGrants);
  EXPECT_LE(final_seconds - initial_seconds, stopwatch.get_seconds());

  std::this_thread::sleep_for(kBlockedInterval);
  EXPECT_EQ(get_blocked_seconds(Blocker::kGrants), final_seconds);
  EXPECT_EQ(get_blocked_seconds(Blocker::kOutput), other_seconds);
}

}  // namespace
}  // namespace pipesort
