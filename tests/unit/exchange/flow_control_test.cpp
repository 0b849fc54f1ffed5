#include <gmock/gmock.h>

#include <random>

#include "exchange/grant_scheduler.h"
#include "exchange/silence_detector.h"
#include "util/error.h"

namespace pipesort::exchange {
namespace {

TEST(GrantSchedulerTest, BoundsPagesAndGranteesAndServesEverySender) {
  constexpr GrantLimits kLimits{.window_page_count = 32, .sender_page_count = 8, .max_grantee_count = 6};
  constexpr std::uint32_t kSenderCount = 400;
  GrantScheduler scheduler(kSenderCount, kLimits);
  std::mt19937 random(1);
  for (std::uint32_t index = 0; index < kSenderCount; ++index) scheduler.announce(index, random() % 20);

  while (true) {
    const std::size_t free_page_count = 1000;
    while (scheduler.issue_grant(free_page_count)) continue;
    std::vector<std::uint32_t> grantees;
    std::uint64_t granted_page_count = 0;
    for (std::uint32_t index = 0; index < kSenderCount; ++index) {
      ASSERT_LE(scheduler.get_granted_count(index), scheduler.get_announced_count(index));
      const std::uint64_t page_count = scheduler.get_granted_count(index) - scheduler.get_received_count(index);
      ASSERT_LE(page_count, kLimits.sender_page_count);
      granted_page_count += page_count;
      if (page_count != 0) grantees.push_back(index);
    }
    ASSERT_LE(granted_page_count, kLimits.window_page_count);
    ASSERT_LE(grantees.size(), kLimits.max_grantee_count);
    if (grantees.empty()) break;
    const std::uint32_t sender = grantees[random() % grantees.size()];
    ASSERT_TRUE(scheduler.try_start_frame(sender, 1, free_page_count));
    scheduler.finish_frame(sender, 1);
  }
  for (std::uint32_t index = 0; index < kSenderCount; ++index) {
    EXPECT_EQ(scheduler.get_received_count(index), scheduler.get_announced_count(index));
  }
}

TEST(GrantSchedulerTest, WindowShrinksToTheLinkShareOnlyWhileOtherJobsReceive) {
  GrantScheduler scheduler(1, {.window_page_count = 32, .sender_page_count = 32, .max_grantee_count = 1});
  scheduler.announce(0, 100);
  for (const auto& [link_share, expected_count] : {std::pair(0.001, 1U), {0.25, 8U}, {1, 32U}}) {
    while (scheduler.issue_grant(/*free_page_count=*/100, link_share)) continue;
    EXPECT_EQ(scheduler.get_in_flight_count(), expected_count);
  }
}

TEST(GrantSchedulerTest, ExpiredGrantFreesItsPagesAndStaysUsable) {
  GrantScheduler scheduler(2, {.window_page_count = 8, .sender_page_count = 4, .max_grantee_count = 2});
  scheduler.announce(0, 10);
  scheduler.announce(1, 10);
  EXPECT_EQ(scheduler.issue_grant(/*free_page_count=*/4), 0);
  EXPECT_EQ(scheduler.issue_grant(4), std::nullopt);
  scheduler.expire_grant(0);
  EXPECT_EQ(scheduler.issue_grant(4), 1);
  EXPECT_EQ(scheduler.issue_grant(100), std::nullopt);
  EXPECT_FALSE(scheduler.try_start_frame(0, 4, /*free_page_count=*/7));
  EXPECT_TRUE(scheduler.try_start_frame(0, 4, 8));
  scheduler.finish_frame(0, 4);
  EXPECT_EQ(scheduler.issue_grant(100), 0);
}

TEST(GrantSchedulerTest, ReceiverThatGetsNoPagesStopsGranting) {
  constexpr std::uint32_t kSenderCount = 100;
  GrantScheduler scheduler(
      kSenderCount,
      {.window_page_count = 4, .sender_page_count = 4, .max_grantee_count = 1, .max_expired_page_count = 8});
  for (std::uint32_t index = 0; index < kSenderCount; ++index) scheduler.announce(index, 4);
  for (std::uint32_t index = 0; index < 3; ++index) {
    EXPECT_EQ(scheduler.issue_grant(/*free_page_count=*/1000), index);
    scheduler.expire_grant(index);
  }
  EXPECT_EQ(scheduler.issue_grant(1000), std::nullopt);

  ASSERT_TRUE(scheduler.try_start_frame(0, 4, 1000));
  scheduler.finish_frame(0, 4);
  scheduler.expire_grant(2);
  EXPECT_EQ(scheduler.issue_grant(1000), 3);
  scheduler.reset_sender(1);
  scheduler.expire_grant(3);
  EXPECT_EQ(scheduler.issue_grant(1000), 4);
}

TEST(GrantSchedulerTest, LinkCreditAdmitsFurtherGranteesUpToTheLargerWindow) {
  GrantScheduler scheduler(
      100, {.window_page_count = 8, .sender_page_count = 4, .max_grantee_count = 2, .credit_window_page_count = 12});
  for (std::uint32_t index = 0; index < 100; ++index) scheduler.announce(index, 1);
  const auto issue_grants = [&](double credit) {
    scheduler.add_link_credit(credit);
    while (scheduler.issue_grant(/*free_page_count=*/100)) continue;
    return scheduler.get_in_flight_count();
  };
  EXPECT_EQ(issue_grants(0), 2);
  // The first two grants have used two pages of credit.
  EXPECT_EQ(issue_grants(2), 2);
  EXPECT_EQ(issue_grants(1), 3);
  // An idle link saves credit for at most sender_page_count pages.
  EXPECT_EQ(issue_grants(1000), 7);
  EXPECT_EQ(issue_grants(1000), 11);
  EXPECT_EQ(issue_grants(1000), 12);
  // Without credit, the smaller limits apply to what is in flight.
  scheduler.add_link_credit(-1000);
  ASSERT_TRUE(scheduler.try_start_frame(0, 1, 100));
  scheduler.finish_frame(0, 1);
  scheduler.announce(1, 4);
  EXPECT_EQ(issue_grants(0), 11);
}

TEST(GrantSchedulerTest, SmallGrantsExceedTheGranteeLimit) {
  GrantScheduler scheduler(10, {.window_page_count = 32, .max_grantee_count = 2, .min_in_flight_page_count = 5});
  for (std::uint32_t index = 0; index < 10; ++index) scheduler.announce(index, 1);
  while (scheduler.issue_grant(/*free_page_count=*/100)) continue;
  EXPECT_EQ(scheduler.get_in_flight_count(), 5);
}

// Issues grants until none is possible, and returns their senders. Unless `keeps_in_flight`, each page arrives at once.
std::vector<std::uint32_t> list_grantees(GrantScheduler& scheduler, bool keeps_in_flight = false) {
  std::vector<std::uint32_t> indexes;
  while (const std::optional<std::uint32_t> index = scheduler.issue_grant(/*free_page_count=*/100)) {
    indexes.push_back(*index);
    if (!keeps_in_flight && scheduler.try_start_frame(*index, 1, 100)) scheduler.finish_frame(*index, 1);
  }
  return indexes;
}

TEST(GrantSchedulerTest, SendersThatTieTakeTurns) {
  GrantScheduler scheduler(3, {});
  for (const std::uint32_t index : {2, 0, 1}) scheduler.announce(index, 2);
  EXPECT_THAT(list_grantees(scheduler), testing::ElementsAre(2, 0, 1, 2, 0, 1));
}

TEST(GrantSchedulerTest, ServesTheEarliestStepAndThenTheMostRemainingBytes) {
  GrantScheduler scheduler(4, {});
  for (std::uint32_t index = 0; index < 4; ++index) {
    scheduler.announce(index, 2);
    scheduler.set_remaining_bytes(index, 1000 * index);
  }
  scheduler.set_finished_step_count(3, 1);
  EXPECT_THAT(list_grantees(scheduler), testing::ElementsAre(2, 2, 1, 1, 0, 0, 3, 3));
}

TEST(GrantSchedulerTest, RackThatIsBehindDoesNotTakeTheWholeWindow) {
  GrantScheduler scheduler(8, {.window_page_count = 4, .max_grantee_count = 4});
  for (std::uint32_t index = 0; index < 8; ++index) {
    scheduler.announce(index, 1);
    scheduler.set_remaining_bytes(index, 1000 * index);
    scheduler.set_rack(index, 1 + index / 4);
  }
  EXPECT_THAT(list_grantees(scheduler, /*keeps_in_flight=*/true), testing::ElementsAre(7, 3, 6, 2));
  // The pages of a rack whose uplink is idle arrive first, and that rack gets their part of the window again.
  ASSERT_TRUE(scheduler.try_start_frame(3, 1, 100));
  scheduler.finish_frame(3, 1);
  EXPECT_THAT(list_grantees(scheduler, /*keeps_in_flight=*/true), testing::ElementsAre(1));
}

TEST(GrantSchedulerTest, RejectsPagesThatWereNotGranted) {
  GrantScheduler scheduler(1, {});
  scheduler.announce(0, 2);
  scheduler.issue_grant(1);
  EXPECT_THROW(scheduler.try_start_frame(0, 2, 100), CorruptionError);
}

TEST(SilenceDetectorTest, ReportsOnlyThePeerThatIgnoresProbesAndBoundsTheProbeRate) {
  constexpr std::uint32_t kPeerCount = 1000;
  constexpr std::uint32_t kDeadIndex = 777;
  SilenceDetector detector(kPeerCount);
  for (int tick = 0; tick < 300; ++tick) {
    for (std::uint32_t index = 0; index < kPeerCount; ++index) detector.record_tick(index, /*is_silent=*/true);
    const std::vector<std::uint32_t> probes = detector.choose_probes();
    ASSERT_LE(probes.size(), SilenceDetector::kMaxProbesPerTick);
    for (const std::uint32_t index : probes) {
      if (index != kDeadIndex) detector.record_tick(index, /*is_silent=*/false);
    }
    for (std::uint32_t index = 0; index < kPeerCount; ++index) {
      ASSERT_TRUE(index == kDeadIndex || !detector.is_unreachable(index));
    }
  }
  EXPECT_TRUE(detector.is_unreachable(kDeadIndex));
}

TEST(SilenceDetectorTest, ReportsAfterExactlyOneTimeout) {
  SilenceDetector detector(1);
  for (std::uint32_t tick = 0; tick < SilenceDetector::kTicksPerTimeout; ++tick) {
    EXPECT_FALSE(detector.is_unreachable(0));
    detector.record_tick(0, /*is_silent=*/true);
    detector.choose_probes();
  }
  EXPECT_TRUE(detector.is_unreachable(0));
}

}  // namespace
}  // namespace pipesort::exchange
