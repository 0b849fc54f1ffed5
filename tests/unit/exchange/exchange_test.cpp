#include "exchange_fixture.h"
#include "util/error.h"

namespace pipesort::exchange {
namespace {

TEST_F(ExchangeTest, DeliversEveryPageOnce) {
  add_members(5);
  start_round();
  check_all_to_all(/*page_count=*/60);
}

TEST_F(ExchangeTest, DeliversEveryPageOverTls) {
  add_members(3, {.force_tls = true});
  options.receive_page_count = 128;
  start_round();
  check_all_to_all(/*page_count=*/200);
}

TEST_F(ExchangeTest, DeliversEveryPageOverEmulatedLinks) {
  add_members(3, {.force_tls = true, .link_bytes_per_second = 10e6});
  start_round();
  check_all_to_all(/*page_count=*/60);
}

TEST_F(ExchangeTest, ReceiverOfAFrameThatOutlastsTheFailureTimeoutIsNotReported) {
  add_members(2, {.link_bytes_per_second = 50e3});
  options.page_size = 128 * kKiB;
  options.receive_page_count = 1;
  options.failure_timeout = std::chrono::milliseconds(1500);
  start_round();
  exchanges[1]->send(0, create_random_buffer(options.page_size, /*seed=*/1));
  finish_sending();
  const std::future<Pages> pages = start_receiving(0);
  while (pages.wait_for(std::chrono::milliseconds(100)) == std::future_status::timeout) {
    EXPECT_TRUE(exchanges[1]->get_status().unreachable_member_indexes.empty());
  }
}

TEST_F(ExchangeTest, SingleMemberSendsToItself) {
  add_members(1);
  start_round();
  check_all_to_all(/*page_count=*/100);
}

TEST_F(ExchangeTest, OwnPagesArriveWithoutACopyAndDoNotDrainTheSendPool) {
  add_members(1);
  start_round();
  std::shared_ptr<BufferPool> pool = exchanges[0]->create_send_pool(/*page_count=*/1);
  std::vector<const std::byte*> expected_addresses;
  for (std::size_t index = 0; index < options.receive_page_count; ++index) {
    Buffer page = pool->acquire();
    page.resize(index + 1);
    expected_addresses.push_back(page.data());
    exchanges[0]->send(0, std::move(page));
  }
  pool.reset();
  finish_sending();
  std::vector<Buffer> pages = exchanges[0]->receive(options.receive_page_count, {});
  ASSERT_EQ(pages.size(), expected_addresses.size());
  for (std::size_t index = 0; index < pages.size(); ++index) {
    EXPECT_EQ(pages[index].data(), expected_addresses[index]);
    EXPECT_EQ(pages[index].size(), index + 1);
  }
  // The first page lies in the memory of the destroyed pool.
  EXPECT_EQ(arena->get_capacity() - arena->get_free_bytes(), (options.receive_page_count + 1) * kPageSize);
  pages.clear();
  EXPECT_TRUE(net::poll_until([&] { return arena->get_free_bytes() == arena->get_capacity(); }));
}

TEST_F(ExchangeTest, CarriesPagesLargerThanTheGrantWindow) {
  add_members(2);
  options.page_size = kMiB + 6;
  options.receive_page_count = 1;
  options.max_granted_bytes = kKiB;
  start_round();
  check_all_to_all(/*page_count=*/3);
}

TEST_F(ExchangeTest, ConsecutiveRoundsWorkWithAndWithoutPages) {
  add_members(20);
  for (const std::size_t page_count : {0, 2, 0, 1}) {
    start_round();
    check_all_to_all(page_count);
  }
}

TEST_F(ExchangeTest, AbandonedRoundDoesNotAffectTheNext) {
  add_members(3, {.link_bytes_per_second = 10e6});
  start_round();
  for (std::uint32_t sender = 0; sender < 3; ++sender) send_pages(sender, (sender + 1) % 3, 100);
  exchanges[0]->receive(1, {});
  start_round();
  check_all_to_all(/*page_count=*/10);
}

TEST_F(ExchangeTest, BatchesLargerThanThePoolDoNotDeadlock) {
  add_members(2);
  start_round();
  std::vector<std::future<Pages>> consumers;
  for (const std::size_t batch_page_count : {12, 12, 100}) consumers.push_back(start_receiving(0, batch_page_count));
  Pages expected_pages = send_pages(1, 0, 300);
  expected_pages.merge(send_pages(0, 0, 300));
  finish_sending();
  Pages pages;
  for (std::future<Pages>& consumer : consumers) pages.merge(consumer.get());
  EXPECT_TRUE(pages == expected_pages);
}

TEST_F(ExchangeTest, ReturnsFullBatchesWhileThePoolHasRoom) {
  add_members(2);
  start_round();
  send_pages(1, 0, 12);
  finish_sending();
  for (const std::size_t expected_count : {5, 5, 2, 0}) EXPECT_EQ(exchanges[0]->receive(5, {}).size(), expected_count);
}

TEST_F(ExchangeTest, SenderWithMoreRemainingBytesIsServedFirst) {
  constexpr std::size_t kPageCount = 20;
  add_members(3);
  options.receive_page_count = 1;
  start_round();
  send_pages(0, 0, 1);
  std::vector<Buffer> blocking_pages = exchanges[0]->receive(1, {});
  Pages expected_pages;
  for (const std::uint32_t sender : {1, 2}) {
    exchanges[sender]->set_remaining_bytes(sender * kMiB);
    expected_pages = send_pages(sender, 0, kPageCount);
    // Headers are not acknowledged, but this one follows the announcements.
    exchanges[sender]->announce_capacity(1.0 / sender);
    ASSERT_TRUE(net::poll_until([&] { return exchanges[0]->get_status().min_capacity_factor == 1.0 / sender; }));
  }
  blocking_pages.clear();
  Pages pages;
  while (pages.size() < kPageCount) pages.insert(net::convert_to_string(exchanges[0]->receive(1, {}).at(0)));
  EXPECT_TRUE(pages == expected_pages);
}

TEST_F(ExchangeTest, SealedAndDrainedExchangeHoldsNoMemory) {
  add_members(2);
  start_round();
  check_all_to_all(/*page_count=*/20);
  EXPECT_TRUE(net::poll_until([&] { return arena->get_free_bytes() == arena->get_capacity(); }));
}

TEST_F(ExchangeTest, ReportsSealAndDelivery) {
  add_members(1);
  std::atomic<int> change_count = 0;
  options.on_change = [&](const ExchangeStatus& /*status*/) { ++change_count; };
  start_round();
  EXPECT_FALSE(exchanges[0]->get_status().is_sealed());
  EXPECT_FALSE(exchanges[0]->get_status().is_delivered());
  finish_sending();
  EXPECT_TRUE(net::poll_until([&] { return change_count != 0; }));
  EXPECT_TRUE(exchanges[0]->get_status().is_sealed());
  EXPECT_TRUE(exchanges[0]->get_status().is_delivered());
  exchanges.clear();
}

TEST_F(ExchangeTest, StopRequestCancelsWaiting) {
  add_members(1);
  start_round();
  const std::stop_source stop_source;
  auto receiver = std::async(std::launch::async, [&] { exchanges[0]->receive(1, stop_source.get_token()); });
  stop_source.request_stop();
  EXPECT_THROW(receiver.get(), CancelledError);
  EXPECT_THROW(exchanges[0]->wait_until_delivered(stop_source.get_token()), CancelledError);
}

TEST_F(ExchangeTest, RejectsInvalidArguments) {
  add_members(2);
  start_round();
  EXPECT_THROW(exchanges[0]->send(2, arena->allocate(1)), InvalidInputError);
  EXPECT_THROW(exchanges[0]->send(1, arena->allocate(kPageSize + 1)), InvalidInputError);
  EXPECT_THROW(create_exchange(0), InvalidInputError);
  ++options.round_id;
  options.members[1].incarnation = options.members[0].incarnation;
  EXPECT_THROW(create_exchange(0), InvalidInputError);
}

}  // namespace
}  // namespace pipesort::exchange
