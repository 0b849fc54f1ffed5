#include "net/transport/event_loop.h"

#include <future>
#include <latch>

#include "net/transport/timer.h"
#include "network_fixture.h"

namespace pipesort::net {
namespace {

constexpr std::size_t kShardCount = 4;

// A transport closes its connections after its loop has stopped, which may destroy a channel.
TEST(EventLoopTest, RunAndWaitRunsAtOnceAfterStop) {
  EventLoop loop(kShardCount);
  loop.stop();
  bool has_run = false;
  loop.run_and_wait([&] { has_run = true; });
  EXPECT_TRUE(has_run);
}

TEST(EventLoopTest, HandlersOfAllShardsRunOneAtATime) {
  constexpr std::size_t kHandlerCount = 2000;
  std::size_t finished_count = 0;
  std::latch latch(kHandlerCount);
  EventLoop loop(kShardCount);
  for (std::size_t index = 0; index < kHandlerCount; ++index) {
    const auto increment_count = [&] {
      const std::size_t previous_count = finished_count;
      std::this_thread::yield();
      finished_count = previous_count + 1;
      latch.count_down();
    };
    loop.post(increment_count, index % kShardCount);
  }
  latch.wait();
  EXPECT_EQ(finished_count, kHandlerCount);
}

TEST(EventLoopTest, UnlockedFunctionsOfAllShardsRunInParallel) {
  std::array<std::mutex, kShardCount> guards;
  std::atomic<std::size_t> running_count = 0;
  std::array<std::promise<bool>, kShardCount> results;
  const auto wait_for_other_shards = [&] {
    ++running_count;
    return poll_until([&] { return running_count == kShardCount; });
  };
  EventLoop loop(kShardCount);
  for (std::size_t index = 0; index < kShardCount; ++index) {
    loop.post([&, index] { results[index].set_value(loop.run_unlocked(guards[index], wait_for_other_shards)); }, index);
  }
  for (std::promise<bool>& result : results) EXPECT_TRUE(result.get_future().get());
}

TEST(EventLoopTest, HandlerOfAnyShardMayCallRunAndWait) {
  std::promise<bool> ran_on_caller_shard;
  EventLoop loop(kShardCount);
  loop.post([&] { loop.run_and_wait([&] { ran_on_caller_shard.set_value(loop.is_current_shard(2)); }); }, 2);
  EXPECT_TRUE(ran_on_caller_shard.get_future().get());
}

TEST(EventLoopTest, TimerThatIsDestroyedAfterItsExpiryDoesNotRun) {
  bool has_run = false;
  std::promise<void> later_timer_ran;
  EventLoop loop(kShardCount);
  Timer later_timer(loop);
  const auto start_timers = [&] {
    Timer timer(loop);
    timer.start(Clock::now(), [&] { has_run = true; });
    // Shard 0 dequeues the expired wait meanwhile, and waits for the lock.
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    later_timer.start(Clock::now(), [&] { later_timer_ran.set_value(); });
  };
  loop.post(start_timers, 1);
  later_timer_ran.get_future().wait();
  loop.stop();
  EXPECT_FALSE(has_run);
}

}  // namespace
}  // namespace pipesort::net
