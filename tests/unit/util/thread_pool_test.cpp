#include "util/concurrency/thread_pool.h"

#include <gmock/gmock.h>

#include <latch>

#include "util/concurrency/wait.h"

namespace pipesort {
namespace {

TEST(ThreadPoolTest, OneThreadRunsFunctionsInOrderUntilTheShutdown) {
  std::vector<int> values;
  ThreadPool pool(1);
  pool.post([](const std::stop_token& stop) { sleep_unless_stopped(std::chrono::hours(1), stop); });
  for (const int value : {1, 2, 3}) pool.post([&values, value](const std::stop_token&) { values.push_back(value); });
  pool.shut_down();
  pool.post([&](const std::stop_token&) { values.push_back(4); });
  pool.shut_down();
  EXPECT_THAT(values, testing::ElementsAre(1, 2, 3));
}

TEST(ThreadPoolTest, FunctionsRunConcurrentlyUpToTheLimit) {
  std::latch all_started(3);
  ThreadPool pool(3);
  for (int index = 0; index < 3; ++index) pool.post([&](const std::stop_token&) { all_started.arrive_and_wait(); });
  pool.shut_down();
  EXPECT_TRUE(all_started.try_wait());
}

TEST(ThreadPoolTest, IdleThreadRunsLaterFunctionsAndEndsWithTheShutdown) {
  ThreadPool pool(1, /*idle_timeout=*/std::chrono::hours(1));
  for (const int expected_count : {1, 2, 3}) {
    const auto count = std::make_shared<std::promise<int>>();
    std::future<int> result = count->get_future();
    pool.post([count](const std::stop_token&) {
      thread_local int call_count = 0;
      count->set_value(++call_count);
    });
    EXPECT_EQ(result.get(), expected_count);
    sleep_for(Seconds(0.01), {});
  }
  pool.shut_down();
}

}  // namespace
}  // namespace pipesort
