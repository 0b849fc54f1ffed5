#include <gmock/gmock.h>

#include "exchange_fixture.h"

namespace pipesort::exchange {
namespace {

TEST_F(ExchangeTest, StepCompletesWithTheSlowestSenderAndEndsABatch) {
  add_members(3);
  start_round();
  send_pages(1, 0, 3);
  exchanges[0]->send_marker(4);
  exchanges[1]->send_marker(3);
  ASSERT_TRUE(net::poll_until([&] { return exchanges[1]->get_status().delivered_marker == 3; }));
  EXPECT_EQ(exchanges[0]->get_status().completed_step_count, 0);

  exchanges[2]->send_marker(2);
  EXPECT_EQ(exchanges[0]->receive(10, {}).size(), 3);
  const ExchangeStatus status = exchanges[0]->get_status();
  EXPECT_EQ(status.completed_step_count, 2);
  EXPECT_EQ(status.completed_page_count, 3);
  EXPECT_FALSE(status.is_sealed());
}

TEST_F(ExchangeTest, LaterMarkerDoesNotHideAnEarlierOneWhosePagesHaveArrived) {
  options.receive_page_count = 4;
  add_members(2);
  start_round();
  exchanges[0]->send_marker(2);
  send_pages(1, 0, 6);
  exchanges[1]->send_marker(1);
  transports[1]->wait_for_event_loop();
  ASSERT_TRUE(net::poll_until([&] { return exchanges[0]->get_status().delivered_marker == 2; }));
  std::vector<Buffer> pages = exchanges[0]->receive(4, {});
  send_pages(1, 0, 20);
  exchanges[1]->send_marker(2);
  transports[1]->wait_for_event_loop();
  pages.clear();
  ASSERT_TRUE(net::poll_until([&] { return exchanges[0]->get_status().completed_step_count > 0; }));
  EXPECT_EQ(exchanges[0]->get_status().completed_step_count, 1);
}

TEST_F(ExchangeTest, SendersLearnTheLowestCurrentCapacity) {
  add_members(3);
  start_round();
  const auto wait_for_factor = [&](double factor) {
    return net::poll_until([&] { return exchanges[0]->get_status().min_capacity_factor == factor; });
  };
  exchanges[1]->announce_capacity(2);
  exchanges[2]->announce_capacity(1.5);
  EXPECT_TRUE(wait_for_factor(1.5));
  exchanges[2]->announce_capacity(3);
  EXPECT_TRUE(wait_for_factor(2));
}

}  // namespace
}  // namespace pipesort::exchange
